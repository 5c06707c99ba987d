# The driver's packages

## Problem

47 of the driver's 54 files formed one dependency cycle through `Engine`, which gave every class access to every other. Six classes wrote the
27 fields of `WorkerState`, and five predicates described overlapping health states.

## Decision

There are six packages in one order, and `ArchitectureTest` checks the order, that no cycle has over 3 files, and that no package assigns another's fields.

| Cycle | Resolution |
|---|---|
| `WorkerState` held attempts, request flags and disk usage | `WorkerLoad`, `WorkerDisk` and private per-worker tables, each in the package that writes it |
| `Lineage` called the input's reloader, which schedules tasks | The interface `InputRecovery` |
| The allocator cancelled attempts | It returns null, and `AttemptTable` cancels |
| Each phase constructed the next | A phase constructs only later phases, from the shared `JobServices`; loading resets itself instead of creating a new phase |

Constructors name their dependencies, which gives two of them seven collaborators. A smaller locator per layer would have shortened them, and
hidden the same coupling again. `JobStorage` does group the parts of the block layer, since nearly every user needs several.

`WorkerHealth` is one ordered state. One distinction was lost: an overdue call to a worker that the leader finds healthy no longer counts toward the
limit on pending updates.

The driver grew from about 7,000 to 10,500 lines, imports included. That covers quotas, degraded workers and the new input checks; the old placement
had to stay for jobs near the cap (worker-quotas.md).
