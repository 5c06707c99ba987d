# One leader for 2,000 workers

The target is under half a core and 256 MiB. `bench.coordinator.CoordinatorBenchmark` runs three real
coordinators against simulated workers that all start at once. No run had exclusive cores: the load average on
32 cores is given with each, and times from different rows are not comparable. Each row is one run. Processor
use was sampled just after the start and includes JIT compilation.

| Step | Mode, load | Fleet start | Leader cores | Peak MiB | Observation |
|---|---|---|---|---|---|
| One entry per registration, 112 MiB heap | plaintext, 45 | 68 s | 0.37 | 263 | About 42,700 entries for 2,000 workers and 2,000 jobs: retries outran the log |
| Batched registrations; one request at a time waits for the catalog's monitor | TLS, 27 | never | | | OutOfMemoryError, twice in two runs |
| TLS buffers released before the handler runs; handshake permits per endpoint; growing client timeouts; 96 MiB heap | TLS, 34 | 64 s | 0.39 | 240 | Registration took 13 s and the views the rest |
| Deferred workers get scattered intervals | TLS, 36-130 | 29 s | 0.40 | 237 | 2,000 jobs did not finish within the 280 s limit |
| Same | plaintext, 90-125 | 14 s | 0.58 | 229 | 2,000 jobs, two failovers, no worker declared down |
| Same | TLS, 110-175 | over 90 s | | | 975 workers had a view at the limit |
| Same | TLS, 10-64 | 32 s | 0.55 | 232 | 10 live workers declared down during the start, none in the failover |
| 1,000 heartbeats per second instead of 2,000; timeout of at least 15 intervals | TLS, 175 | 61 s | 0.33 | 240 | 144 declared down during the start, none in the failover |

A waiting request held two 34 KiB TLS buffers, so 2,000 of them exceed the heap. The three transport changes
were measured together, so their separate gains are unknown.

Scaling the worker timeout with the fleet size was a wrong guess: during the first start the leader does not
know that size yet. The timeout is now six times as long while workers keep joining. That change has a unit
test, but its only benchmark run met a load average of 1,900 and gave no result.

The remaining start-up cost is that every worker receives every other worker's entry, 4 million entries in
all. Sending the view only to workers that host a driver or serve a download would remove it; that is not built.

## Other decisions

- Result manifests stay compressed in the catalog. With 2,000 workers and 2,000 results of 300 blocks, at most
  53 MiB of heap was live.
- Timeouts and retention use the sum of the leaders' monotonic time, because a forward clock jump would
  otherwise delete results.
- A failed repair leaves the job `SUCCEEDED`. Failing it would make returning workers delete the last replicas.
