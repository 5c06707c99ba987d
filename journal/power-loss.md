# Restart after a power loss of every node

## Problem

A 1 GB night on 16 machines should lose under 12 s when every node loses power and restarts 4 s later. On real machines it loses 18 to 27 s
([dispatchers](dispatchers.md)). **The target is still missed.** The one change that was kept saves about 0.5 s, and has not run on real machines.

All figures here are local, from a shared 32-core machine at load average 25 to 117, where the same work varies by a factor of 1.8 in CPU time.
The cluster has TLS, 3 coordinators pinned to one core each with `taskset`, and 16 workers without a warm-up. The client uploads `generate night --scale 0.1`.
Every node gets SIGKILL, which unlike a power loss keeps writes that were not fsynced.

## Timeline

These are two runs at a3e11900. The first night took 17.5 and 17.0 s. The second was killed after 4 s and restarted 4 s later, and took 35.0 and 36.9 s.

| Seconds after the restart | Run 1 | Run 2 |
|---|---|---|
| The last coordinator listens | 5.3 | 3.7 |
| The last coordinator has passed the vote gate | 9.2 | 6.2 |
| The leader has replayed its log (410 entries in run 1) and serves | 12.0 | 8.6 |
| The last worker has registered | 14.2 | 9.6 |
| The client has every result | 26.8 | 28.7 |

I expected a fixed wait and found none: the leader's core is busy. In run 2 the leader had used 7.4 CPU-s when it began to serve.

| Threads | CPU-s |
|---|---|
| C1 and C2 | 2.9 |
| TLS and requests of the client and the workers | 1.2 |
| Main: start-up and the handshake warm-up | 1.1 |
| Ratis's start-up | 0.5 |
| Replay and replication | 0.5 |
| Others | 1.2 |

The launcher's JVM takes another 0.4 to 0.6 s. A coordinator loads 5,900 classes before it leads, 1,300 of them generated for lambdas and method handles.
The replay is slow because it shares the core with all of this. Its profile is flat: the largest part, a fifth, logs the replayed events.

## Options

Each restart began from the same copy of the coordinators' directories, while a batch was retrying, and the node variants alternated.
Figures are means, with ranges in parentheses.

| Series | Variant | Restarts | Leader's CPU-s until it serves | Leader serves, s | All workers registered, s |
|---|---|---|---|---|---|
| 1 | Unchanged nodes | 20 | 5.4 (4.1-7.0) | 6.2 (4.9-7.6) | 7.6 (5.7-9.6) |
| 1 | Compiler options | 20 | 5.4 (4.1-7.3) | 6.4 (4.7-10.0) | 8.2 (5.7-12.3) |
| 1 | Compiler options and delayed warm-up | 20 | 4.8 (3.2-6.9) | 5.6 (3.8-7.8) | 7.2 (4.6-9.9) |
| 1 | The same 60 restarts by client: unchanged | 30 | 5.2 | 6.1 | 7.7 |
| 1 | Client with a retry rate limit | 30 | 5.2 | 6.1 | 7.7 |
| 2 | Unchanged nodes | 14 | 5.0 (4.0-7.5) | 8.3 (5.2-19.2) | 10.4 (6.1-20.3) |
| 2 | **Delayed warm-up alone (chosen)** | 14 | 4.5 (3.8-5.8) | 7.3 (4.3-15.4) | 8.8 (5.3-16.0) |

Other processes shared the pinned cores during series 2, so only its CPU times are comparable.
One whole run with the chosen change had a leader after 5.1 s and every worker after 5.8 s. Its nights took 23.4 and 26.5 s, but the load
average changed between them, so their difference is not the time lost.

- **Delayed warm-up.** A restarted coordinator runs its 8 loopback HTTPS handshakes after 30 s instead of during the election. A first start is unchanged.
  The cost is that a client's first connection in those 30 s loads the JDK's TLS classes itself.
- **Compiler options.** C1 thresholds of 1,500 invocations instead of 100, and native reflection, took three coordinators without workers or a client from
  4.5-6.9 to 4.1-4.5 CPU-s, in 3 runs each. With workers and a client the gain was gone, perhaps because their handshakes are then interpreted.
- **Retry rate limit.** After 1 s of failures, all requests of a client shared 10 retries per second. It changed nothing.

The code of the last two is in the commit "Try fewer compilations and client retries after a restart".

## What remains

| Option | Evidence | Why it was not built |
|---|---|---|
| An AOT cache for coordinators | One pair without workers, so within the noise, both with the compiler options: 2.5 instead of 4.3 CPU-s, and 6 MiB more resident. The cache of 48 MiB was trained on that same restart | It needs a training run, a writable directory, protection against a partly written cache, and a new measurement of the peak at 2,000 workers |
| A linked class data archive, like the client's | 4.6 and 5.4 CPU-s against 4.5 to 6.9 | No measurable gain |
| Fsynced upload chunks | On real machines 5.7 s of uploads are repeated | It changes the durability and the cost of every upload |
| No driver for a worker process that has restarted | A new leader may assign drivers to old processes before their successors register. In run 1, 21 of 24 jobs were assigned twice, about 1 s apart | If only registered workers were candidates, the first one would get 16 drivers |
| Shorter election or probe timeouts | In two traced restarts the election began within 0.4 s of the vote gate, and its first entry committed 0.8 and 2.2 s later | Neither waited for an election timeout. Restarts in which the logs differ were not traced |

On real machines the downtime and the repeated uploads alone take 10 s of the 12. The target therefore needs both durable uploads and a faster start.
