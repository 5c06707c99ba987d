# Journal

Each file records one design decision or investigation: the problem, the options with their measurements, and what failed.
Its figures and code names are those of the time of writing. The [manual](../README.md#documentation) describes the present product,
and [Benchmarks](../docs/benchmarks.md) has the current figures.

The bugs have their own [index by mechanism](bugs/README.md).

## The engine of release 4.0.0

| File | Subject |
|---|---|
| [engine](engine.md) | The design's overview, message budget and order of work |
| [engine-counters](engine-counters.md) | The counters and tests that gate the rebuild, and their baseline |
| [engine-streams](engine-streams.md) | The cost of a message by thread model; connections, streams and credits |
| [engine-cap](engine-cap.md) | Why holders enforce the input-fraction cap |
| [engine-stages](engine-stages.md) | Groups, batch listings, stage messages, widths and idle workers |
| [relay-tree](relay-tree.md) | When messages and calls use relays, the lister, and the busiest nodes of 2,000 and 10,000 workers |
| [message-counts](message-counts.md) | What a night on 200 workers sends, and how each large term was removed |
| [stage-messages](stage-messages.md) | One-way stages and reports, who repeats a lost one, and a night's messages by type |
| [engine-recovery](engine-recovery.md) | Task keys, adoption, resumed readers and priority |
| [adoption](adoption.md) | How a successor finds and trusts its predecessor's work, and what that saves |
| [fault-time](fault-time.md) | The waits after a fault, continuous failures, and the timeline of a production night with three faults |
| [atomic-batches](atomic-batches.md) | One request, log record and poll per batch; the clients' version check |
| [load-stages](load-stages.md) | Counting, small parts and task sizes before the first round, with the round trips of a small job |
| [work-stealing](work-stealing.md) | Queues per holder, tasks per core, and new plans for added workers |
| [engine-replicas](engine-replicas.md) | Loss probabilities of replica placements, and the costs of parity stripes |
| [engine-interfaces](engine-interfaces.md) | The signatures and messages that the parts share, and the files of each part |

## Measurements

| File | Subject |
|---|---|
| [baseline](baseline.md) | The first timed night, which later changes are compared with |
| [benchmark-method](benchmark-method.md) | How to compare with Spark and with earlier commits, and what distorts the timings |
| [cost-of-fixes](cost-of-fixes.md) | What the fixes of releases 3.0.0 and 5.0.0 cost on the 10 GB night |
| [cost-of-redesigns](cost-of-redesigns.md) | The same night after the redesigns of release 4.0.0, against 3.0.0 |
| [night-cold-code](night-cold-code.md) | The 10 GB night of release 4.0.0 on 16 and 200 workers: its profile, the AOT cache, thresholds, pinning and idle probes |
| [night-profile](night-profile.md) | Where the CPU time of the 10 GB night goes |
| [first-night](first-night.md) | JVM options and the warm-up, for the first night of a cluster |
| [production-night](production-night.md) | Measurements of the production night |
| [real-machines-4](real-machines-4.md) | Why the rebuilt engine was slower on separate machines, and what fixed it |
| [where-the-time-goes](where-the-time-goes.md) | Each phase's tail and the use of the cores in both nights at full size, against the hardware's limit |
| [night-tail](night-tail.md) | Release 5.0.0 against 4.0.0 at full size, and what stands in the way of the targets |
| [limits-under-faults](limits-under-faults.md) | Concurrent nights under faults on 1,000 workers |
| [slow-machines](slow-machines.md) | What the slowest machines do during the load and their copies |
| [interleaved-loads](interleaved-loads.md) | Load tasks that read all of a holder's parts, and the listing on 1,000 workers |
| [tight-cap-round-trips](tight-cap-round-trips.md) | The round trips of sparse graphs under a small input fraction |
| [night-cpu](night-cpu.md) | CPU time per task and message, and the compiler options that failed |
| [witness-fsyncs](witness-fsyncs.md) | The calls and fsyncs of the catalog's witnesses |
| [thousand-workers](thousand-workers.md) | Listings, the comparison of copies and overload on 1,000 workers |
| [driver-heap](driver-heap.md) | A driver's heap at 10,000 workers, and the limit on a job's width |
| [night-data-path](night-data-path.md) | The bytes, blocks and input calls of the night on 16 workers |
| [msf-pruned-reads](msf-pruned-reads.md) | The serial steps of the production forest, and the bound of each |
| [fleet-scaling](fleet-scaling.md) | Scaling from 16 workers on loopback to 1,000 on a network |
| [fleet-regression](fleet-regression.md) | Overloaded driver hosts at 1,000 workers, a regression that came with quotas |
| [deployment-trial](deployment-trial.md) | The first installation on separate machines |

## Testing and review

| File | Subject |
|---|---|
| [fault-harness](fault-harness.md) | The design of fault injection on real processes, and its findings |
| [simulation](simulation.md) | The seeded simulation of the control plane, and its findings |
| [node-runtime](node-runtime.md) | The runtime interface, and real nodes under seeds with power losses |
| [seeded-operations](seeded-operations.md) | Coordinators, HTTP and S3 under seeds, their coverage, and reverted fixes |
| [verification](verification.md) | Checking results of any size without the algorithms' code |
| [package-layout](package-layout.md) | The packages, their order, and what moving them cost |
| [code-review](code-review.md) | A model's independent review of the server and client code |
| [independent-check-2](independent-check-2.md) | The second independent check of the promises |
| [independent-check-3](independent-check-3.md) | A model's check of the promises under dispatchers, exports and the early digest |
| [independent-check-4](independent-check-4.md) | A model's check of the promises on the rebuilt engine, with zones, churn and the new job options |
| [independent-check-5](independent-check-5.md) | A model's check of the promises of release 5.0.0, with a second checker and power losses |
| [old-reproductions](old-reproductions.md) | The scripts of known bugs after the last fixes, and their adapted copies |
| [manual](manual.md) | The manual's structure, its generated references, and what was cut |
| [regressions-4](regressions-4.md) | The old reproductions on the designs of 4.0.0, and their adaptations |
| [suspicions](suspicions.md) | A verdict on each suspected bug |
| [engine-review](engine-review.md) | A model's independent review of the transport, the cap, replanning and publication |
| [test-review](test-review.md) | A model's review of weakened and changed tests |
| [review-answers](review-answers.md) | A model's check of forests, tables, conditions and side inputs against other solutions |
| [review-5](review-5.md) | A model's review of later test changes, read windows, deferred copies and direct I/O |

## Input

| File | Subject |
|---|---|
| [input-listing](input-listing.md) | Which files belong to an input: globs, links and unfinished exports |
| [input-detection](input-detection.md) | Detecting delimiters, headers and comments without dropping a record |
| [column-roles](column-roles.md) | Assigning a role to a column only on positive evidence |
| [tables-and-sentinels](tables-and-sentinels.md) | Obsolete files of tables, Spark vectors, negative latencies and unordered keys |
| [table-snapshots](table-snapshots.md) | Delta and Iceberg metadata on a worker; where `--where` is evaluated |
| [side-inputs](side-inputs.md) | Several named side inputs, declared by an algorithm |
| [reader-comparison](reader-comparison.md) | Sample files read by release 2.0.0 and by the stricter readers |
| [invalid-rows](invalid-rows.md) | Skipping invalid rows in one filter after the readers |
| [csv-scanner](csv-scanner.md) | The speed of the CSV scanner, with exact rounding |
| [load-kernels](load-kernels.md) | Shorter loops from text to pages, and the JVM options of small workers |
| [input-read-path](input-read-path.md) | Reading ahead of a mount that may hang; the Snappy decoder |
| [input-libraries](input-libraries.md) | Parquet, compression and S3 within a 256 MiB worker |
| [wide-parquet](wide-parquet.md) | Parquet files with many columns, on disks and on S3 |
| [s3-input](s3-input.md) | S3 and Parquet input under faults |
| [s3-requests](s3-requests.md) | Merged ranges and reading ahead; nights from Parquet and S3 |
| [s3-listing](s3-listing.md) | Parallel listings with pruning, 200,000 parts and expired tokens |
| [shared-inputs](shared-inputs.md) | Why jobs on one input still load it separately |
| [worker-parts](worker-parts.md) | Comparing copies of `worker://` parts, and when to skip a silent worker |
| [listing-failover](listing-failover.md) | Listing worker parts again after a driver failover |
| [changed-disks](changed-disks.md) | Worker parts that an empty disk or a missing mount has lost |
| [input-reload](input-reload.md) | Loading an accepted block again from its source |
| [input-paths](input-paths.md) | The time of each input format, of uploads and of both clients |

## Forests

| File | Subject |
|---|---|
| [msf-plans](msf-plans.md) | Merge tree, group pairs or sample-and-prune |
| [msf-kernels](msf-kernels.md) | Cache misses in the union-find kernels |
| [msf-contraction](msf-contraction.md) | Contracting a weight prefix, and splitting the last merge |
| [msf-parallel-merges](msf-parallel-merges.md) | Merges and the filter scan on all cores |
| [msf-billions](msf-billions.md) | More than 2^31 slots in 32-bit values, and digests in segments |
| [msf-range-tasks](msf-range-tasks.md) | Profiles of the range tasks and the filter scan on real machines |
| [msf-growing-prefixes](msf-growing-prefixes.md) | Extending the prefix from sorted runs, and ending once the forest spans |
| [msf-ascending-joins](msf-ascending-joins.md) | Join runs sorted by vertex, and the floor of the highest range |
| [msf-bitmap-joins](msf-bitmap-joins.md) | Joins in the giant component's bitmap, and the rejected designs of the prefix merge |

## Matchings

| File | Subject |
|---|---|
| [matching-rounds](matching-rounds.md) | Windows, scans and the serial greedy task |
| [matching-weight-windows](matching-weight-windows.md) | Exact greedy matching by weight, within the rounds of the random order |
| [pair-weights](pair-weights.md) | One round that combines the probes of each pair |
| [different-attributes](different-attributes.md) | Excluding edges by a vertex table, without a further round |
| [matching-maximize-pairs](matching-maximize-pairs.md) | One more round for fewer unmatched vertices |

## String vertex ids

| File | Subject |
|---|---|
| [vertex-names](vertex-names.md) | Mapping names to 64-bit ids without merging two |
| [string-ids-at-load](string-ids-at-load.md) | Converting IPv4 addresses and names to integers during loading |
| [string-id-kernels](string-id-kernels.md) | Decoding, caching and formatting string ids in batches |

## k-means

| File | Subject |
|---|---|
| [kmeans-schedule](kmeans-schedule.md) | The division of six rounds, and the reclustering method |
| [kmeans-skewed-seeding](kmeans-skewed-seeding.md) | A third seeding round for small and distant groups |
| [kmeans-search](kmeans-search.md) | Exact nearest-center search |
| [kmeans-fleet](kmeans-fleet.md) | Seeding output and shuffles that grew with the task count |
| [kmeans-threads](kmeans-threads.md) | One multithreaded task per worker |
| [kmeans-sites](kmeans-sites.md) | Choosing k candidates within their capacities |
| [previous-results](previous-results.md) | Stable forests, matchings and centers |
| [kmeans-scans](kmeans-scans.md) | Cheaper scans, and the comparison with native code |

## Drivers and scheduling

| File | Subject |
|---|---|
| [round-engine](round-engine.md) | The data model of the algorithms, and how output survives failures |
| [driver-packages](driver-packages.md) | Dividing the driver into packages without a dependency cycle |
| [write-grants](write-grants.md) | Holders enforce the cap; grants, write streams and the size of blocks |
| [worker-quotas](worker-quotas.md) | Workers write under quotas and order their own replication |
| [dispatchers](dispatchers.md) | Dispatchers between a driver and its workers, and the profile of a night on 1,000 workers |
| [power-loss](power-loss.md) | Where a restart of every node spends its time |
| [network-model](network-model.md) | One model of communication times for the planners and the driver |
| [job-parallelism](job-parallelism.md) | How many cores a job uses, and the order of jobs |
| [multithreaded-tasks](multithreaded-tasks.md) | Tasks that use several cores with deterministic output |
| [stragglers](stragglers.md) | The slowest tasks of wide stages |
| [fault-recovery](fault-recovery.md) | Why one lost worker restarted every long merge |
| [small-job-latency](small-job-latency.md) | The latency of small jobs during a night |
| [degraded-workers](degraded-workers.md) | Detecting slow or failing disks and links |
| [packet-loss](packet-loss.md) | Telling a lossy link from a busy one |
| [broken-paths](broken-paths.md) | Relaying calls between racks that cannot reach each other |

## Storage

| File | Subject |
|---|---|
| [page-codec](page-codec.md) | The integer encoding of pages |
| [sorted-input](sorted-input.md) | Runs sorted by weight instead of light bands and tiles |
| [block-storage](block-storage.md) | Block files, replication and fsync |
| [loading](loading.md) | Deferring the copies of a large input until cores are idle |
| [page-cache](page-cache.md) | The kernel's page cache cost during loading |
| [direct-io](direct-io.md) | Bypassing that cache for sources and copies |
| [storage-round-trips](storage-round-trips.md) | Round trips under a small input fraction |
| [read-streams](read-streams.md) | Credits for reads, the round trips of a job, and readers that wait for a rerun |
| [stopped-worker-cap](stopped-worker-cap.md) | The input-fraction cap of a machine with a stopped worker |
| [full-disks](full-disks.md) | Finishing accepted jobs on nearly full disks |

## Results

| File | Subject |
|---|---|
| [result-path](result-path.md) | Formatting, hashing and transferring a result |
| [parallel-results](parallel-results.md) | Hashing and downloading a large result in parallel |
| [early-digest](early-digest.md) | Hashing a result before its last round, and what limits its download |
| [s3-output](s3-output.md) | Writing results to S3 from the workers |
| [export-lease](export-lease.md) | Replacing an S3 result with one request |
| [extra-tables](extra-tables.md) | Components beside the last merge, row ids, and declared parameters |
| [download-cap](download-cap.md) | Concurrent downloads under the input-fraction cap |
| [slow-downloads](slow-downloads.md) | Preempting slow downloads so that they block no other client |
| [result-repair](result-repair.md) | Repairing published results from the leader |
| [block-checksums](block-checksums.md) | Checksums in the catalog instead of file times, their migration, and manifests above one log entry |

## Coordinators

| File | Subject |
|---|---|
| [replicated-log](replicated-log.md) | Raft on Ratis, with old, empty and slow disks |
| [restart-evidence](restart-evidence.md) | Restarts without timeouts, and `cluster resume` |
| [coordinator-scale](coordinator-scale.md) | One leader for 2,000 workers |
| [catalog-restore](catalog-restore.md) | Job ids, backups and replicated cluster settings |
| [wait-for-input](wait-for-input.md) | Waiting for a late export |
| [sealed-inputs](sealed-inputs.md) | Seals, strict input and consumed markers in place of file times |
| [resubmission](resubmission.md) | Repeated request ids after the input has changed; stale local results; delayed changes of the settings |
| [idle-workers](idle-workers.md) | Keepalives, witnesses of the catalog, and timeouts under overload |
| [worker-start](worker-start.md) | Compiler thresholds, class archives and a warm-up that ends on time |
| [preemption](preemption.md) | Yielding, fair shares and eviction |
| [explain](explain.md) | The critical path, from what a driver waits for |
| [finish-estimate](finish-estimate.md) | Estimating when a batch will finish |

## Processes and transport

| File | Subject |
|---|---|
| [worker-memory](worker-memory.md) | The division of a worker's memory budget |
| [heap-account](heap-account.md) | One account for a node's heap, whose levels cannot deadlock |
| [worker-overhead](worker-overhead.md) | A worker's CPU time outside tasks |
| [jit-warm-up](jit-warm-up.md) | The cost of JIT compilation, and the warm-up |
| [node-transport](node-transport.md) | Connections between nodes within a small heap |
| [multiplexed-transport](multiplexed-transport.md) | Event loops, shared connections and TLS records |
| [credential-rotation](credential-rotation.md) | Replacing credentials while jobs run |
| [tls-cost](tls-cost.md) | The CPU cost of TLS |

## Clients

| File | Subject |
|---|---|
| [cli-startup](cli-startup.md) | The start-up time of the command line |
| [manifest-entries](manifest-entries.md) | One manifest parser for the commands and the API |
