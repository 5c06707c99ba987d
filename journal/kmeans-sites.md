# k-means: centers from candidates

## Problem

On 5M generated viewers with k = 5,000, the busiest center has 16.7 times the mean load, and 27% of the viewers overflow a capacity of twice the mean.
Of the centers, 79% are over 10 km from any of 20,000 facilities, which are viewers' positions moved by about 2 km.

## Decisions

| Question | Options | Chosen |
|---|---|---|
| Summary of the rows | A uniform sample: 200,000 rows give a full site's load an error of 11%. One centroid per pair of nearest and second nearest candidates, as in the prototype: it needs a second search, and has no bound in high dimensions | The nearest candidate from the existing grid, and the nearest of its 8 nearest *open* neighbors. The cells are a dense array, so the order-independent sums work unchanged. With the open sites of the last survey, the same definition gives exact loads |
| Search | Closing by least added cost cannot undo a choice, and `--previous` needs swaps anyway | Closing, then swaps, with one evaluator. If too few sites are open, all are opened and closed again, so there is no greedy opening |
| Capacity | Skipping closings that overload a neighbor gets stuck, and never relieves a site that is overloaded from the start | A price per overflowing row, at the problem's largest squared distance |
| Reducers | Several, and a round for the search | One. `--previous` without candidates has no round to spare, and the planner limits the map tasks instead |

## Measured

Capacity 2,000, on four workers of 256 MiB. Quality is deterministic. "Moved" is the k-means result with each center at its nearest facility, which leaves 3,851 to 4,934 distinct sites.

| Facilities | Moved: mean distance; overflow | `--candidates`: mean distance; overflow | Ratio |
|---|---|---|---|
| 12,000 | 41.8 km; 27% | 38.9 km; 0.12% | 0.93 |
| 20,000 | 33.5 km; 27% | 31.7 km; 0.08% | 0.95 |
| 50,000 | 27.7 km; 27% | 27.4 km; 0.05% | 0.99 |

With 20,000 facilities, a capacity of 1,400 leaves 0.08% at 34.8 km, and one of 1,150 leaves 0.91% at 45.9 km. One of 900 leaves 11.4%, where 10% is the least possible.

| Surveys, 20,000 facilities | 1 | 2 | 3 |
|---|---|---|---|
| Overflow | 0.19% | 0.08% | 0.05% |
| Cost without capacities, 10^10 km^2 | 1.505 | 1.504 | 1.504 |

I expected later surveys to improve the cost, and first ran three always. They only correct loads, so they now run only where a capacity binds.

Seconds of computing, from single runs on four workers of 1 GiB that shared 3 cores of a machine with a load of 70 to 230. `verify` accepted the results of 50M viewers.

| Viewers | k-means | 20,000 facilities | 200,000 facilities |
|---|---|---|---|
| 5M | 1.2 | 4.9 | 21 (three workers, with a profiler) |
| 50M, capacity 20,000 | 2.8, 3.2 | 15.6; 0.09% overflow | 78; 0.03% |

The 50M runs precede the batched search for a row's cell. With it, 20,000 facilities took 11.8, 10.3 and 9.2 s, alternating with 3.3, 3.2 and 2.6 s for k-means. With 200,000 facilities, half of the time is list scans of the grid, which packs at most 32,768 centers and reads the
candidates in file order. Sorting them by position is the next step. The swap search takes 2 to 10 s on one core.

## Wrong guesses

- Proposing only sites with rows of their own missed the best single site between two groups. A sweep now tries all closed sites, as far as its budget goes.
- Storing the cells in the order of the k-d tree gave no gain that the noise let me see.
