# Idle workers, and timeouts under overload

Part of [the engine's design](engine.md).

## Problem

[The counters](engine-counters.md) showed 1.7 cores for 200 idle workers in shared JVMs. The catalog position caused half of a small night's fsyncs, and an overloaded night started 76 drivers for 40 jobs without a fault.
In its own JVM an idle worker of a cluster of 4 used 42 ms of CPU time per second, half of it for heartbeats, whose code is rarely compiled.

## Heartbeats

The design had one heartbeat per second from 200 workers on. That would have found a paused worker after 1.3 s instead of 0.7 s, so I kept the deadline instead.
It already allows two intervals plus 300 ms. An idle worker therefore omits every second heartbeat, and replaces most of the others with a one-way `Keepalive`. It asks for news about once a second.
A worker with a task, a driver or an abnormal measurement makes calls at the full rate, because it acts on the list of suspects.

I rejected one-way heartbeats throughout, without building them. The leader would need a connection to each worker for its news, and a worker would notice a paused leader later.

## Probes

| Probe | Change |
|---|---|
| Stalls | A sample every 100 to 300 ms, and every 20 ms after a late one. A fixed 100 ms would coincide with the period of a CPU quota and miss it. A stall now requests a heartbeat at once |
| Disk | The write is direct, so it reaches the device without an fsync. The probe adds one only after another fsync of the worker, after an abnormal probe, or without direct I/O |
| Pings | Unchanged in number, and without a thread of their own. Pinging one neighbor, and all only after a failure, would find a broken path a timeout later. By derivation they cost about 1 of 375 cores at 1,000 workers |
| Credential files | Read every 3 s instead of every second, until one has changed |

**One fault is found later:** a disk on which only fsync fails, while its worker is idle. It is found in the probe after the worker's next fsync.

## Witnesses

Five workers store each version of the catalog at once, and the others within 30 s. `RegistrationQuorum` also waits for most witnesses. Writing it showed three gaps in that rule.

- An older catalog may select other witnesses. So every worker stores the first change after the selection has changed, and the first one of each leader. Logged groups have since replaced this rule ([bug 536](bugs/catalog-identity/bug-536-submission-without-witnesses.md)).
- If three witnesses are down, the quorum could later consist of exactly those. So every worker stores each change while most witnesses cannot.
- The leader takes a registration with a lower version than the previous one for a restored disk. I first missed that: a worker that registered again and was killed within 30 s would have had its `worker://` parts refused. It now stores its version when it registers.

In a cluster of up to 16 workers all are witnesses, so it needs no more workers after a restart than before.

**Not built:** storing the assignment's version before a durable block is confirmed. A block's job id already shows a rollback to before the submission. The rule would add a rollback to between that and a later assignment,
if the witnesses are lost too. The assignment no longer carries that version.

## Overload

`Timeouts` has the timeouts of membership, drivers and attempts. The timeouts of single calls remain with their callers, and the simulation does not draw any of them.
The leader keeps each worker's longest heartbeat delay of the last 5 to 10 s. Probes, drivers and workers time out after at least 8 times the median of those delays, up to 6 worker timeouts.
Only heartbeats that arrive count, or the loss of half the fleet would postpone its own detection. The factor is a guess, which `OverloadTest` pins; **no overloaded cluster of 200 workers has confirmed it.**
A host that alone is silent still loses its drivers as before, and neighbors do not vouch for it.

## Measured

One run each, on 3 cores of a busy machine, with TLS and 256 MiB. The rows are an hour apart, and also differ in the transport and the compiler options.

| An idle worker, ms of CPU time per second | Workers | All | Heartbeat thread | Stall detector | Wake-ups per second |
|---|---|---|---|---|---|
| Before | 4 | 42 | 20 | 3.3 | 133 |
| After | 3 | 13 | 4.8 | 0.5 | 65 |

Under seeds, `IdleClusterTest` counts about 1 call and 4 keepalives per second and worker, where there were 10 calls. During a job, 5 of its 24 workers fsync the catalog position.
