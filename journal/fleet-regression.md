# Overloaded driver hosts at 1,000 workers

## Problem

With quotas (worker-quotas.md), the night on 1,000 workers of 256 MiB with TLS took 43 to 63 s, against 24 to 28 s at 8a89c63. The average machine was 45% busy.
The machines that hosted the driver of a 1B-edge job were saturated for most of the night, and some of those drivers were replaced.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| Every holder read its parts to compare them, 16 per part | Listing and comparing ended after 7 to 12 s. A warm night without the comparison took 31.6 s | One checksum per file (06c12bd0) |
| A writer reports its copies while it asks for a quota or reports the end of its attempt, so it opened a second connection. A host accepts 1,024, and closed idle ones that were needed again | One host counted 16,630 handshakes and 94 CPU-s. Typical workers counted about 4,400, mostly from their warm-up, and 55 CPU-s | A worker makes one call per core to the drivers of a host |
| A report timed out after 2 s and was repeated up to 30 times, each time on a new connection | That host's machine stayed saturated for 7 s after its driver had stopped | Calls to a driver time out after 10 s |
| Each load notification has 16 or 32 KiB of sketches, and waited for the driver's thread in a heap of 40 MiB | One host used a core for 10 s with almost no traffic, and later applied 498 notifications in a second. This suggests full collections; there is no collector log | Notifications and reports are queued without a waiting thread. Beyond 1/32 of the heap a notification is dropped, and the driver polls its attempt |
| A second call to one worker made the driver's full pool close the only connection to another | Read from the code | Surplus connections are closed first |

The last four changes landed together (2708d1d4, da6c522b), so their separate gains are unknown. fleet-scaling.md describes the same feedback between
timeouts and handshakes. The simulation did not show it, because it has no connections and its summaries are small.

## Wrong guesses

`ControlPlaneBenchmark` with 1,000 workers at fraction 0.02, one run each:

| Rows | Commit | Blocking requests | Stores that the driver orders | Remote writes | Retained heap |
|---|---|---|---|---|---|
| 1B | 8a89c63 | 9,915 | 16,583 | 248 | 14.2 MiB |
| | 4c96fb2a | 2,015 | 12,637 | 182 | 14.2 MiB |
| 25M | 8a89c63 | 9,192 | 11,339 | 335 | 7.9 MiB |
| | da6c522b | 1,837 | 5,758 | 351 | 7.9 MiB |

So small caps cause no more remote writes than before, and the driver's tables have not grown. The 4,400 handshakes of every worker were no sign of a fault either.

## Not adopted

The figures are the calls to and from the driver for quotas, reports and stores until acceptance, in a simulated load of 25M rows whose updates are delayed by 300 ms.

- **Granting an attempt's first quota when it is sent**, by which time the cap has grown, reduced them from 4,721 to 4,004. Quotas would then be granted in ring order,
  so that a worker's predecessors reserve its capacity before it does. That could slow smaller clusters, and was not measured on real machines.
- **Choosing the emptiest successor** for a quota above an eighth of the share saved a further 6%.
- **More accepted connections** do not fit the heap (fleet-scaling.md).

A driver with a task on every worker still needs two handshakes per worker. Only relays, or calls in both directions on one connection, would remove those.

## Result

On the same machines, three successive nights at 72404116 took 33.0, 27.9 and 23.1 s, and no driver was replaced in the first two, whose events I read. One machine
of 8 workers was lost during the first, which waited for it until 13 s. So the regression is mostly gone, but the night is no faster than at 8a89c63.

The logs of one night before the fix have two warnings that a TLS record is too long, whose cause is unknown.
