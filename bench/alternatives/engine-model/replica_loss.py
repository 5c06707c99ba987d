"""Samples how often a simultaneous loss of machines destroys a block of a job that uses every machine.

Machines form a ring. See journal/engine-replicas.md.
"""

import itertools
import random
from collections.abc import Callable

MACHINE_COUNT = 2000
TRIAL_COUNT = 200_000
LOST_MACHINE_COUNTS = (2, 5, 20, 40)

# The sets of machines whose joint loss destroys a block that a given machine wrote.
Scheme = Callable[[int], list[tuple[int, ...]]]


def create_ring_scheme(successor_count: int, fatal_count: int) -> Scheme:
    """A block is lost with its writer and any fatal_count of the writer's successors."""
    return lambda writer: [
        (writer, *((writer + step) % MACHINE_COUNT for step in steps))
        for steps in itertools.combinations(range(1, successor_count + 1), fatal_count)
    ]


def create_cell_scheme(cell_size: int, fatal_count: int) -> Scheme:
    """The same for any fatal_count other members of the writer's cell. Cells are disjoint."""

    def list_fatal_sets(writer: int) -> list[tuple[int, ...]]:
        first = writer - writer % cell_size
        others = [index % MACHINE_COUNT for index in range(first, first + cell_size) if index != writer]
        return [(writer, *members) for members in itertools.combinations(others, fatal_count)]

    return list_fatal_sets


SCHEMES: dict[str, Scheme] = {
    "2 copies, 3 successors": create_ring_scheme(3, 1),
    "2 copies, cells of 4": create_cell_scheme(4, 1),
    "2 copies, cells of 2": create_cell_scheme(2, 1),
    "3 copies, 3 successors": create_ring_scheme(3, 2),
    "3 copies, cells of 4": create_cell_scheme(4, 2),
    "3 copies, cells of 3": create_cell_scheme(3, 2),
    "3 copies, cells of 8": create_cell_scheme(8, 2),
    "1 copy and 4 + 1 stripes, 5 successors": create_ring_scheme(5, 2),
    "1 copy and 4 + 1 stripes, cells of 6": create_cell_scheme(6, 2),
}


def sample_loss_probability(fatal_sets: list[list[frozenset[int]]], lost_count: int) -> float:
    generator = random.Random(lost_count)
    loss_count = 0
    for _ in range(TRIAL_COUNT):
        lost = set(generator.sample(range(MACHINE_COUNT), lost_count))
        loss_count += any(members <= lost for writer in lost for members in fatal_sets[writer])
    return loss_count / TRIAL_COUNT


def print_probabilities() -> None:
    for name, scheme in SCHEMES.items():
        fatal_sets = [[frozenset(members) for members in scheme(writer)] for writer in range(MACHINE_COUNT)]
        cells = [f"{100 * sample_loss_probability(fatal_sets, count):.3f}%" for count in LOST_MACHINE_COUNTS]
        print(f"| {name} | {len(set().union(*fatal_sets)):,} | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    print_probabilities()
