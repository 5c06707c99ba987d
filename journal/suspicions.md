# Verdicts on suspected bugs

Model testers and reviewers of release 2.0.0 and of its fixes raised these suspicions. K numbers are the faults that its journal and manual recorded,
W numbers are its weakened promises, and a cause is one that several bugs shared. Other sources are named by the area of the tester's report.
"Run" means on real processes, unless the row names a test or the simulation. "Read" means that only the code was read.

| Source | Suspicion | Verdict | Evidence |
|---|---|---|---|
| journal of bug 7 | Catalogs from before 3.0.0 all have id 0 | shown and fixed as bug 164, also for a worker's first upgraded start. Open: the wrong catalog fills the disk, deletes a result with equal job and block ids, or was recovered | run: two real 2.0.0 catalogs with the same credentials and worker ids; the result survives and the workers return without a recovery. The open cases were only read |
| journal of bug 59 | A job that loaded during a cut fails after a failover | shown and fixed as bug 165 | run: 8 real workers, nftables; CutRackTest |
| cause 6 | `JobExpiry` restarts its timeout in every term | shown and fixed as bug 166 | run: real coordinator, LOADING after 291 s before, refused after 184 s now |
| durability leads | Repeated elections stop `--timeout`, retention and `cluster check` | the elections are fixed as bug 64; the stopped clock is shown and fixed as bug 166 while a timeout runs. Terms under a minute can still postpone retention | run: script of bug 64 (0 elections); MembershipTest with 7 s terms. The check was not tried |
| K23 | A DRAINED worker returns to DRAINING when a waiting job starts | shown and fixed as bug 167 | run on real processes |
| history leads | A DRAINED worker returns to DRAINING after a `worker://` submission | shown; left, because such a job needs the worker until it is removed | run: 3 samples of 20 ms in 1 of 10 jobs. That the listing task causes it was only read |
| cause 3 | `DataDirectory` and `LogDirectory` trust `Files.exists` | shown and fixed as bug 168 | run: real worker with EIO from access(); LogDirectory only read |
| durability leads; cause 3 (`JobDriver:156`) | Recovery deletes unreadable manifest replicas | shown and fixed as bug 10 | run: leads/recovery_deletes_manifest exits with 0 |
| durability leads; cause 2, 3 (`BlockTable:194`, `:197`) | A driver deletes an intact input replica that a reader misses at a reused address | refuted on the present code (bugs 3 and 10) | run: 9 address rotations of 3 real workers under a running driver, source deleted; same digest |
| cause 2 | `ResultRepair:392` and `IdentityGuard:55` identify workers by address | fixed as bug 3 | run: both address_reuse scripts, 0 of 24 results lost, all workers UP |
| durability leads; leads "Not shown" | A `PublishResult` over 1 MB is retried until DRIVER_FAILED | shown and fixed as bug 265 | Modelled manifests were encoded; no job of that size was run |
| durability leads | On over 120 workers a bad sector in a shuffle block fails the job without a drain | refuted on the present code (bug 60) | run: 126 real workers, no drain, 2 injected errors, 1 rerun, SUCCEEDED |
| durability leads; K1 | Random corruption of block files under load; a late report deletes the new copy | refuted | run: 65 new files corrupted on one real worker with 200 ms fsyncs while the others were paused at random; 24 of 24 jobs had the right digest and survived the loss of 2 of 4 workers. K1's exact order of messages was not confirmed |
| K10; durability leads | The leader can send to no worker | fixed as bug 57 | run: its script exits with 0 |
| history leads | An upload near the cap is accepted or refused by timing | not shown; unchanged | run: 24 of 24 uploads at 0.7 and 0.8 on 5 machines were refused (reason not recorded). By reading the race remains. Only uploads below the fraction of `UploadCap.findMinFraction` are affected, and none is refused after acceptance |
| history leads | `under_replicated_block_count` is 0 for a job without a driver's report | fixed with bugs 1 and 2 | only read: FleetView counts 1 for it; the three scripts of bug 2 were run |
| history leads; leads "Not shown" | A deposed leader answers `GetResult` | refuted | run: 20 pauses and 60 kills of a real leader; no worker gave 404 or 409 for a new result, or 200 for a deleted one |
| leads "Not shown" | `ManifestCache` serves ranges of a deleted result | shown; left, because the rows are right and docs/workers.md states it | run: for 0.09 to 0.15 s after DELETE, for a range after row 0 that had just been served |
| operations leads | Going back to 1.0.0 reuses job ids | shown and fixed as bug 24 | run: leads/rollback_reuses_ids exits with 0 |
| operations leads | An interrupted restore resumes unfinished jobs | shown and fixed as bug 24 | run: resumed_job_wrong_download --restore exits with 0 |
| operations leads | 20 restarts of a driver in one round fail the job | shown and fixed as bug 61 | run: its script, 59 restarts |
| operations leads | A repair drops silent holders, so the last holder is DRAINED | shown and fixed as bug 12 | run: its script exits with 0 |
| K17; leads "Not shown" | Loading exceeds its disk reservation and harms accepted jobs | no harm shown | run: load_exceeds_reservation; the load is refused with INSUFFICIENT_DISK, and the accepted job succeeds |
| K19 | A failover takes 35 s | not shown | run: 60 SIGKILLs of the leader on a loaded machine, at most 1.5 s to the next finished job; 10 pauses, at most 2.5 s |
| K30, W3 to W6 | Buffers, small uploads and vertex state are outside the cap | not tried; documented limits | only read; buffers cannot be counted from outside the process |
| K24 | Health detection takes longer than first documented | not tried; it concerns time only | |
| cause 1 | Ratis reports no zeroed header or overlong length | fixed with bug 9 | run: both scripts of bug 9, and LogDirectoryTest |
| cause 1 | Heartbeats bypass the guard | fixed with bug 7 | run in one process: CatalogHistoryTest.deletesAJobThatARollbackLostOnlyAfterARecovery, workerRestarted=false |
| cause 4 | `JobTransitions` keeps the holders from publication | fixed as bug 2 | run: its three scripts exit with 0 |
| leads "Not shown" | Reruns with 100,000 parts for other job types | not tried | |
| cause 1 | Fences of deleted jobs outlive their history | refuted for a new catalog; shown by a tester for a recovery, and fixed as bug 178 | run: running workers accept job 1 of a new catalog; the script of bug 178 exits with 0 |
| K14 | Disk snapshots resume finished jobs, which then serve other rows | fixed as bugs 24 and 112 | run: a copy of resumed_job_wrong_download that recovers; all workers are rejected first, and all 6 jobs end without a result |
| review | On a rolled-back catalog a job advances during failovers while a stale worker is up | not tried; no loss found beyond the limit in the journal of bug 112 | only read: a new leader has no evidence for up to 2 s, as at its first start. Every leader rejects the same workers, which serve no block request meanwhile. It can change only the blocks of workers that stored no later version |
| operations leads | Configuration errors exit with 1, or are accepted | shown and fixed as bug 222, except that missing credentials still exit with 1, because they may appear later | shown on real processes; the fix was run in MainTest and DataDirectoryTest |
| stress leads | On disks of 3 MiB a load that does not fit retries without a reported wait | shown and fixed as bug 220 | run: still LOADING after 100 s at `wait-timeout` 20 s before, refused after 23 s now |
| history leads | An absent input ends with INSUFFICIENT_WORKERS if the last untried worker is lost | shown and fixed as bug 221 | run: 3 of 48 jobs, with one of 6 workers killed; the fix was run in the simulation |
| K13 | Without conditional writes an export overwrites another writer | shown; open as bug 218 | run on real nodes with a mock S3 server: `S3OutputIT` |
| durability leads | The 6-hour scrub does not work | refuted | run by a tester on real processes, with an accelerated clock |
| K8, W1, W2 | The cap is exceeded during an export, a drain or a repair | shown as bugs 187, 196 and 197 | run: it held under kills and drains on 10 machines, but not with read errors, a read-only disk, or a stopped worker during an export |
| tester of the replica fixes | overlapping checks accept a repair that began before a reinstall | shown and fixed as bug 131 | run: ResultRepairTest.checkRepeatsARepairThatBeganBeforeIt failed first; no real cluster |
| K1 | a late report of corruption deletes the new, intact copy | refuted (fixed by 41250421) | read: such a deletion lists the block as irreplaceable, and the worker keeps any replica it has; the existing FileErrorTest.keepsAnIntactReplicaThatIsReportedLost passes. K1's own sequence was not run |
| tester of the replica fixes | the older of two files is deleted before the newer is verified | shown and fixed as bug 136 | run: FileErrorTest.keepsTheOlderFileOfABlockUntilTheNewerOneIsVerified failed without the fix |
| tester of the replica fixes | cluster check does not read input replicas | shown and fixed as bug 132 | run: InputReplicaTest.checkFindsAndRepairsACorruptReplica (simulation) failed first |
| cause 4 | FleetView ignores jobs submitted after a drain | shown and fixed as bug 133 | run: ResultRepairTest.drainWaitsForALaterJobThatStoredABlockOnTheWorker failed first; the block is planted, the stale driver view was only read |
| tester of the replica fixes | recordReplicas resets the driver attempts | shown and fixed as bug 135 | run: ExportLifeCycleTest.aChangeOfHoldersDoesNotResetTheDriverAttempts failed first |
| tester of the replica fixes | repeated checks starve newer repairs | shown and fixed as bug 134 | run: ResultRepairTest.repeatedChecksStarveNoRepair failed first |
| tester of the replica fixes | an export never deletes surplus replicas | not tried | read: true (ExportPhase.hasReplicaTargets is false). At a tight cap it can keep a replacement replica from fitting; the export does not wait for that, the check exits with 1, and the leader deletes the surplus afterwards. Unchanged |
| tester of the replica fixes | the test for "Too many open files" depends on the locale | shown and fixed as bug 138 | run by hand: a Java program under de_DE.UTF-8, with and without LANGUAGE=C; no automated test, no real worker |
| bug 187 | Successor drivers and repairs miss unreadable files | shown and fixed as bug 187 | RepairCapTest and BlockTableTest, run; no real cluster for these two paths |
| bug 197 | A repair of a finished result ignores a stopped worker's uncollected input after 30 s | fixed with bug 197, if the driver saw the worker stop | Run in the leader harness only: `RepairCapTest` |
| bug 196 | An aborted writer's incomplete file is not charged if its unlink fails | shown and fixed as bug 255 | Run in the storage tests only |
| bug 184 | A deleted last replica may block its worker's drain | shown and fixed as bug 223 | run |
| fix of 184 | A deleted last replica blocks a drain and is never RESULT_LOST | drain shown and fixed as bug 223; missing RESULT_LOST refuted | Run on real processes: DRAINING after 100 s if the worker holds another result; RESULT_LOST appeared after 30 s |
| fix of 188 | "absent or corrupt" for intact files after a coordinator restart | shown and fixed as bug 219 | Run on real processes; it also occurred without the restart |
| fix of 187 | A tight cap with transient read errors stalls a job | refuted for the case tried | Run on real processes, once each: 7 machines of 1 worker, fraction 0.86, 4 s of EIO on 3, 5 and 7 of them; SUCCEEDED in 11, 16 and 21 s (4 s without faults), equal digests |
| journal of bug 15 | the omission is forgotten if all five restart together | shown and fixed as bug 114 | run: DiskLossTest, AFTER_A_RESTART_OF_ALL, failed before the fix |
| bug 113 | a task of another catalog stores blocks on a remounted worker | fixed with bug 113 | run: a request of another catalog is refused (CatalogHistoryTest); the wrong answer itself was only read |
| bug 115 | a coordinator that misses step 5 accepts the revoked token too | shown and fixed as bug 115 | run: MissedPromotionTest |
| journal/test-review.md | Fault-free seed 1295 wastes an attempt | refuted | Run and trace read: the deliberate duplicate of a remote scan of 32 MiB or more on its writer |
| journal/test-review.md | InvariantChecker ignores the manifest of ChangeLimits | refuted as a product bug; check added | Run: the manifest is always inline, and the new check passes |
| review | A new algorithm version that refuses the stored limits fails the job | shown and fixed as bug 173 | Run in the simulation only: AlgorithmUpgradeTest |
| inputs, minor | A zstd file that starts with another skippable frame is refused | shown and fixed as bug 200 | run on a cluster, before and after |
| inputs, minor | gzip with trailing zero padding is refused | shown; unchanged | run: a clear INPUT_MALFORMED. Zeros may also be a lost last member, so accepting them could drop rows |
| inputs, minor | A Parquet page whose last bit-packed group is unpadded is refused | shown and fixed as bug 257 | run, on fastparquet with its padding removed; affected releases of fastparquet, Polars and parquet-go known only from their trackers |
| inputs, minor | `--header=true` drops the first row below `# x,y` | shown and fixed as bug 35 | run: inputs/guessed_layouts |
| inputs, minor | Parts with `# x,y` and `# y,x` are read by position | shown and fixed as bug 35 | run: same script |
| inputs, minor | A header in a later part becomes vertices | shown and fixed as bug 35 | run: same script |
| inputs, minor | A part's `weight` column loses to `weight=5` | shown and fixed as bug 35 | run: same script |
| inputs, minor | `% bip` merges both sides | shown and fixed as bug 35 | run: same script |
| inputs, minor; W42 | A shared text file cut within its last value is accepted | shown; no fix possible; in Known issues | run: its bytes are those of a valid CSV file without a last terminator |
| cause 3 | S3 takes status 403 for "no `_temporary`" | refuted within the input's directory; shown above a partition, where the documented policy need grant nothing; in Known issues | run with MinIO behind a proxy: `t/day=*/part-*.csv` is refused, `t/day=1` is read |
| K2a | A timestamp becomes the weight | shown and fixed as bug 35 | run on 2.0.0 and now |
| K2b | An identifier with an unknown name becomes a coordinate | fixed for ascending ids in text (bug 35) and Parquet (bug 205); shown for unordered ids, no fix possible (bug 206), in Known issues | run on a cluster with 2.0.0 and now. Parquet gives no sample if its first row group has under ten rows or a page needs over 9 MiB |
| K3a | A half-written export without `_temporary` is read | shown; no fix possible; in Known issues | run: the directory equals a complete export of fewer parts |
| K3b | An old `_SUCCESS` releases a job | shown and fixed as bugs 28, 139, 140, 179 and 181 | run: their scripts |
| K3c | Removing the only holder drops a part | the missing event is fixed as bug 28; the omission is the operator's documented choice | run: inputs/ambiguous_sources |
| review of bug 123 | A stale root `_SUCCESS` with `day=2/_temporary` refuses a waiting job | shown and fixed as bug 198 | run on a cluster, before and after |
| review of bug 123 | `day={1,2}` with own markers is refused beside a root `_temporary` | shown; kept and documented | run: 2.0.0 refuses too. The running export may add a directory that a glob matches |
| sibling of 181 | A worker that misses the leader's probe is listed with its old marker | shown and fixed with bug 181 | run: 200 of 300 rows on 2.0.0, all now |
| K16 | An accepted job fails for chosen ids or colliding names | not tried | read: a failure with a reason, not a wrong answer; it needs ids chosen against the seed, or about 10^9 names |
| bug 149 | An S3 batch manifest over 2 MiB reads as empty | shown and fixed as bug 207 | the truncation was run in a unit test; that 1,000 jobs with long keys exceed 2 MiB was only calculated |
| W45 | A worker's file with the client's size and mtime is read | shown and fixed as bug 128, including rewrites during a load or upload | run: both scripts of bug 128, unit tests |
| W41 | S3 KEY and KEY/ both exist | shown and fixed as bug 129 | run: S3ListingFaultTest only |
| cause 7 | Short S3 pages in single lookups | shown and fixed as bug 27 | run: script and S3ListingFaultTest |
| cause 7 | SubmissionChecks and CatalogBudget skip a repeated offer | shown and fixed as bug 256 | Run in the leader harness only |
| review of OfferLister | With --wait-for-input and no --upload, workers that have an older complete export at the client's path release the job on their files | shown and fixed as bugs 140 and 179 | run: their scripts |
| review of upload.py | Python leaves an input of over 50,000 files to the workers without any comparison | shown and fixed as bug 199 | run on clusters: 5 rows in place of 50,001 on 2.0.0; refused now, and 50,001 shared parts succeed |
| review of bug 72 | Centers written between the client's last poll and the marker are not offered | shown and fixed as bugs 142 and 163 | run: their scripts |
| W49 | Initial centers are matched by position | shown and fixed as bug 121 | run: InitialCentersTest failed first; the refusal was seen with `winnow run` |
| inputs lead | DOUBLE ids above 2^53 merge | shown and fixed as bug 100 (string ids only; integer ids were already refused) | run: ColumnMatchingTest failed first |
| sibling of 89 | Commented headers and initial centers fold `t,T` | shown and fixed with bugs 89 and 121 | run: unit tests |
| sibling of 94 | A UUID source beside a binary target in one file | shown and fixed with bug 94 | run: unit test |
| journal of bug 29 | Trailing rows of nulls are not counted | shown and fixed under --max-invalid-fraction; without it they are still skipped as padding | run: EmptyRowTest |
| journal of bug 34 | An invalid first row such as `error,timeout` is the header | partly fixed: failure words and recurring values are refused; other words remain a header | run: HeaderAmbiguityTest |
| review | An export deletes a 2.0.0 primary table named X.unmatched.csv | shown and fixed as bug 152 | run: real 2.0.0 and MinIO, CSV and Parquet, before and after |
| review | nightly.py lacks the guard of bug 26 | shown and fixed as bug 153 | run: real cluster; wrong centers with exit 0 before, refused after |
| review | .winnow-* probes are left in S3 | shown and fixed as bug 156 | run: workers killed after the probe's PUT on MinIO. A probe still stays if its key is never probed again |
| review | A batch to S3 with all workers dead | refuted | run: a repeat and --retry-failed exit with 0 and list the intact object (with reason RESULT_LOST); a new batch is refused after 120 s, its manifest lists no file, and the object stays |
| page 9 | The commands print U+202E | shown and fixed as bug 158 | run: real command, before and after |
| K13, W52 | A stale manifest stays beside new objects | fixed with bug 31 | run: its 3 scripts, and S3ReplacementIT.batchWithoutAccessLeavesNoManifestOfReplacedObjects |
| K13 | A failed job leaves the earlier object | true, and no loss | run: the manifest lists no file for that job |
| K20 | An EXPORTING job cannot be cancelled | true, as R10 promises; unchanged | run: S3OutputIT cancels one, which succeeds. Its bound by wait-timeout was only read |
| K20 | One worker with blocks of unknown jobs gives 503 | not tried | it belongs to cause 1 |
| W50 | batch deletes users' files and a failed job's last result | fixed with bugs 4 and 32 | run: 6 scripts of bug 4; LocalOutputTest (mock cluster) for the failed job and the user's file |
| W51 | A new extra table is beside an old primary table | fixed with bug 32, except for the README's known issue | run: its 5 scripts pass; the ExpectedToFail test for servers that ignore If-Match still fails |
| review | Python holds upload chunks in memory | shown and fixed as bug 158 | run: 31 MiB before and 1 MiB after for a 125 MiB file; a 64 MiB chunk in a unit test. No real 256 MiB chunk was produced |
| clients leads | 40 concurrent wide Parquet downloads are cut short | refuted as a loss or wrong answer | run: 40 of 40 Python downloads of 1,000 x 768 centers were whole and equal, but took 88 s. Retries were not counted |
| clients leads | run --json > /dev/full exits with 0 | shown and fixed as bug 158 | run, before and after |
| clients leads | A seed above 2^63 - 1 is clamped | shown and fixed as bug 158 | run, before and after |
| clients leads | Python's parameter= discards parameters= | shown and fixed as bug 154 | run: 49 edges instead of 0 before |
| clients leads | S3 400 throttling and 409 OperationAborted are not retried | shown and fixed as bug 155 | run: proxy before MinIO. A HEAD with 400 has no error code and is still not retried |
| clients leads | RESULT_LOST during an export may not abort its upload | shown and fixed as bug 264 | Run in the simulation |
| clients leads | An output inside an input directory | shown and fixed as bugs 97 and 151 | run: script of 151, LocalOutputTest |
| clients leads | A resumed upload cuts a grown file, or ignores new parts | refuted on the present code | run: Java and Python, grown file, new part and live change: all 6 REFUSED with INPUT_CHANGED |
| clients leads | .winnow-*.tmp files of killed clients stay | not tried | minor; read only: still so |
| clients leads; cause 8 sibling | A second failed rerun overwrites saved copies in _previous | fixed earlier | run with a mock cluster only: LocalOutputTest.keepsTheLastResultUntilItsJobSucceedsAgain, restoresInitialCentersAfterAFailedNight |
| clients leads | Read-back of ids that need CSV quoting | refuted | run: 10 such ids; the forest of the forest has the same bytes |
| clients leads | Exports with 3 coordinators | refuted | run: S3OutputIT, which kills the leader |
| clients leads | Exports under a tight cap; Object Lock | not tried | |
| page, end | TLS, rotation, proxy, S3 locations on the page | refuted; S3 locations not tried | run: eight TLS rotations behind nginx |
| security leads | An output equal to an output root is accepted, then fails | shown and fixed as bug 157 | run, before and after |
| security leads | Columns named center or point_count | fixed as bug 78 | run: its script |
| security leads | C1 controls reach the coordinator's log | shown and fixed as bug 158 | run, before and after; no test |
| security leads | Block files are world-readable; /openapi.json needs no token | not tried | minor. Seen: a local cluster's root is 700, and the unit has UMask=0077 |
| security leads | A Java client keeps a TLS session after step 6 | shown and fixed as bug 194 | run: real submit, before and after |
| security leads | credentials check exits with 0 for a paused node | shown; unchanged | run: it prints "worker-0 is down" and "3 of 4", exit 0. It cannot tell paused from dead, and failing would block a rotation while a machine is dead. See bug 177 for the consequence |
| review | A batch that loses the lock still declares its jobs; --retention=0 exits with 1 | the first not tried; the second shown and fixed as bug 228 | minor; the first is so by reading |
| cause 6 | A job that 2.0.0 accepted near its memory limit fails after the upgrade | refuted | Run: a forest with 85,974,784 of 85,983,232 bytes of task memory succeeded after the upgrade, without a new plan |
| sibling of 61 | 10 restarts of a task's worker fail the task (`RetryPolicy`) | not shown | Run in the simulation only: 15 immediate restarts did not fail the job. The code path exists (read) |
| sibling of 62 | A manifest's third replica on a full disk stalls a commit | covered by the fix of 62 | Run in the simulation: `publishesTwoReplicasWhileTheThirdDiskIsFull` with stored manifests |
| sibling of 61 | A job has no driver host once all workers drain | shown and fixed as bug 61 | Run in the simulation: `drainWaitsForAnAcceptedJobThatNeedsItsWorkers(8)` |
| review | `Replanner` counts draining workers that the job cannot use | refuted | Run in the simulation: `plansAgainWithoutAWorkerThatDrainedBeforeTheSubmission` passed without a change; `MemoryTiers` omits draining workers |
| review | A machine cut off from S3 stalls an export; a rack may fail jobs | shown and fixed as bug 212 | Run in the simulation only: `UnreachableStoreTest` |
| review | The lost result of a failed export is never reported | shown and fixed as bug 211 | Run in the leader harness only: `ExportLifeCycleTest` |
| review | A worker with one hung block file stays UP and exhausts its disk permits | shown and fixed as bug 210 | Run on real processes: it stayed UP and a third of the downloads hung. Exhaustion of the permits was not checked separately |
| cause 6 sibling | `TaskService:116`, `:144` interrupt under the monitor | shown and fixed as bug 55 | run: TaskServiceTest.cancelsAnAttemptWhoseChannelBlocksTheInterrupt; all cancellations share that path |
| cause 6 sibling | `PagePrefetcher:236` interrupts under a monitor | refuted for input mounts | read only: the monitor belongs to one task and its fetches read blocks, not input. A hung data disk was not tried |
| stress 4 | `PartLister` and `readPart` block carrier threads | shown and fixed as bug 55 | run for readPart (HungInputTest); PartLister uses the same executor |
| review | one hung input root blocks inputs under the other roots | fixed with bug 55 | the old behaviour was only read; the fix was run with a script |
| review | a job loaded during a cut of equal sides fails when its driver moves across | shown and fixed with bug 59 | run in the simulation (CutRackTest) with the new avoidance rule. Still possible after a leader failover in addition |
| K15 | clock skew disables the dispatchers' guard | shown and fixed as bug 137 | unit test only; no cluster with skewed clocks |
| K28 | mass suspicion rule from 2,048 workers on | shown and fixed as bug 130 | unit test only |
| bug 174 | Arrow or pandas metadata of 4 MiB in concurrent tasks | shown and fixed as bug 174 | run: 32 jobs crashed both workers before, and all succeed now |
| bug 174 | concurrent GET /v1/jobs | shown and fixed as bug 215 | run: 250 paused lists of 4,000 jobs crashed the leader; now 200 or 503 |
| bug 171 | loads with many parts block other jobs while S3 hangs | shown and fixed as bug 171 | run: Parquet loads held task memory; one delay of about 60 s remains |
| bug 171 | exports with many parts | not tried | read: the S3 thread limit covers them |
| fix of 174 | 16 recovering drivers read manifests with 1 MiB of names before they reserve | shown and fixed as bug 253 | Run on real processes |
| fix of 171 | a task with more splits than cores + 1 still waits for blocked S3 tasks | not tried | read: TaskScheduler.hasHeapFor |
| stress leads | 150,000 Parquet row groups are refused as malformed | shown and fixed as bug 48 | run: InputHeapTest.inspectsAFooterWithManyRowGroups failed before |
| stress leads; cause 5 (Catalog:120) | health events lose their shared strings in a snapshot | shown and fixed as bug 45 | run: CatalogHeapTest HEALTH_CHANGES failed before |
| security leads | options with many short `columns` take heap outside the limit | shown and fixed as bug 45 | run: CatalogHeapTest SELECTED_COLUMNS failed before |
| security 10 | two column names of 120,000 characters are retained | fixed with bug 45 | only read: such a list is packed and charged |
| cause 5 (DriverContext:253) | a driver retries an oversized log entry | fixed with bug 45 | run for the catalog's INPUT_LIMIT_EXCEEDED (FullCatalogTest); the log's own rejection has the same code, only read |
| security leads | A trickled body holds the only permit for large requests | shown and fixed as bug 254 | Run on real processes |
| K23 | A DRAINED worker briefly shows DRAINING during `worker://` jobs | shown; the status is correct, and the manual now lists the case | Run on real processes: 12 of 84 samples. The worker lists and loads its own parts then, and the input would be incomplete without them |
| stress leads | The Parquet footer of a wide result takes about 200 bytes per column and row group | shown and fixed as bug 49 | scripts of 49 and 50, run |
| answers 8 | Forests have the same problem of splits as matchings | covered by the fix of bug 51; not tried before it | copy of the script with msf passes, run |
| stress 7 | Only drivers hold per-column state | refuted: queued attempts hold as much; fixed with bug 52 | heap dump, run |
| K7 | A worker of 256 MiB exceeds its budget in an hour with TLS | not shown | run at d512d964: 55 minutes of bug 46's load, 13,336 jobs succeeded, peak 249,640 of 262,144 KiB |
| tester of the requests | Late duplicates of `cluster configure`, a drain or a submission act like bug 328 | shown and fixed for `configure`; the others are left | run: `ResubmissionIT`; [resubmission](resubmission.md). Only read: a late drain can be undone, and a late submission repeats a job only after its deletion |
| tester of the core | The output `e 1.csv` is refused beside the input `e [1].csv` | seen once; not analyzed | |
| last check of the promises | `cluster check` exits with 0 while three blocks have two replicas | seen once in 12 checks; one cause is [shown and fixed](block-checksums.md#two-suspicions) | the harness omits files that it has corrupted, and a power loss may have undone that corruption |
| last check of the promises | 29 uploads stay open after S3 faults; 18 block files stay after all jobs are deleted | seen; not analyzed | the files may be on a removed worker |
| tester of bug 357 | `verify` rejects saved assignments with quoted decimal commas, or with tabs and an id that starts with `#` | seen; unchanged | run: 2.0.0 rejects them too |
| K7 | S3 on a large fleet exceeds a worker's budget | not tried | |
| K18 | Driver hosts of 256 MiB have little heap at 1,000 workers | not tried | |
| bug 52 | The separate heap budgets (downloads, drivers, attempts, listings, tasks) can add up to more than 36 MiB if all are full at once | shown and fixed with bug 52 for wide jobs beside downloads; other combinations not tried | HeapLimitsIT and heap dumps, run |
| page 1 | `list` also shows a lost result as a plain success | fixed with bug 70 | read only; its totals line is run in WebPageIT |
| K6 | A result is published on 2 machines or in one rack | shown and fixed as bugs 172 (publication and repair beside a degraded machine) and 217 (no move to a second rack while a path is broken); a brief publication in one rack under a cap is shown and unchanged | Run on real processes before and after, and in `DegradedPublicationTest`, `DegradedRepairTest`, `RackSpreadTest`. On racks of 6 and 1, 10 of 10 capped jobs published in one rack and were moved within 0.3 s; 0 of 14 on racks of 4 and 4. journal/bug-217-rack-move-beside-cut.md |
| K23 | `InputMonitorTest` was weakened | shown and tightened | Run. The drain and the failover's deadline were not tried |
| K27 | Tests were weakened | shown; tightened except `LargeLoadTest` | Runs and mutations; journal/test-review.md |
| journal of bug 164 | The wrong catalog fills the disk, deletes equal ids, or is recovered | all three shown and fixed as bug 164 | run: real 2.0.0 catalogs; results were lost before, and are intact now |
| journal of bug 15 | The fifth coordinator returns silently with commits that no worker saw | shown and fixed as bug 15; until it returns, the loss cannot be detected | run: five real coordinators stop with the remedy, and the archive restores the job |
| review | With staggered late mounts the first coordinator stays down | shown and fixed as bug 267 | run: real processes under the restart rule of the systemd unit |
| review | A remount with another device number exits the node | not tried; left | only read: the exit is documented, and systemd restarts the node |
| review | A new leader has no rollback evidence for up to 2 s | shown and fixed as bug 272 | run: 53 submissions passed before, 0 in three runs now |
| sibling of 273 | the mean binding is too short for a matching | shown and fixed as bug 273 | unit test, run |
| sibling of 273 | a long component label exceeds the plan | shown, open (bug 273) | unit test, expected to fail |
| sibling of 274 | an acceptance and rounds exceed one entry | fixed as bug 274 | only read |
| sibling of 274 | incompressible column names fit the acceptance, but not the publication alone | not tried | |
| sibling of 282 | forests plan unpacked ids | shown and fixed as bug 282 | unit test, run |
| journal of bug 225 | A stall within a large footer holds the MetadataPermit | shown and fixed as bug 240 | run for S3; the hung mount only as a unit test |
| journal of bug 171 | Parquet loads hold task memory for about 60 s when S3 hangs | unchanged; a bounded delay, no entry of PROMISES.md found that it breaks | only read; stated in docs/workers.md |
| inputs tester | Shuffled DECIMAL(20,0) row numbers in Parquet become a coordinate | shown and fixed as bug 298 | run on a cluster before and after |
| inputs tester | Ascending ids after a first part of under ten rows become a coordinate | shown and fixed as bug 298, unless the largest part is that short too | run on a cluster before and after; the remainder only read |
| inputs tester | One 1e-200 coordinate fails a job with an initial center at 1e30 | shown and fixed as bug 299 | run on a cluster before and after |
| answers tester | A day-old empty worker:// part with its old marker ends --wait-for-input | shown and fixed as bug 266 | Run: 0 or 1,000 of 3,000 rows before, 3,000 after. Old parts with rows beside an old marker still end the wait (run; W46). So do empty parts on shared storage (read; W40, W46) |
| report of bug 247 | An old marker also refuses a waiting glob on S3 | shown and fixed as bug 247 | Run on MinIO: 2.0.0 refuses, the fix succeeds |
| review | A reload accepts an expired certificate | shown and fixed as bug 227 | run |
| promises tester | Frequent restarts postpone the scrub for ever | refuted | read: every start verifies all pages in the background |
| history tester | Java's `getJob` gives `JOB_NOT_FOUND` after another client detaches the job | shown and fixed as bug 329 | run with the Python client |
| outputs tester | `result` overwrites its job's former input once the input's link has been switched | shown and fixed | run: `ResubmissionIT`; [resubmission](resubmission.md) |
| tester of bug 264 | A stale driver opens an upload after `RESULT_LOST` | seen twice; eight targeted runs did not repeat it | run; billed parts only |
| tester of bug 260 | A restore of a backup from before an export cleans up nothing | not tried | read: that backup has no upload id |
| tester of bug 250 | With coordinator restarts every 10 s, a job without workers stays LOADING | seen for 240 s; not investigated | run twice |
| tester of bug 263 | An empty mount at `blocks` accepts new replicas | [shown and fixed](block-checksums.md#two-suspicions) | run: BlockMountTest |
| fix of bug 309 | First inspections of wide Parquet reserve no heap, so bursts of submissions beside a running load may exhaust it | not shown | run: eight bursts of 16 jobs on workers with 4 cores left up to 30 of 48 MiB live, without a crash |
| fix of bug 309 | Drivers on many hosts each send one wide attempt to the same small worker at once | not tried | read: the limit applies to each update |
| initial centers | A center of 1e140 or more ends a job as `REFUSED` or `FAILED`, depending on timing | shown and fixed as bug 323 | run: admission accepted it in a unit test; the race was only read |
| script of bug 260 | An empty multipart upload stays, in 1 of 7 runs | one cause shown; open | run: a lost response leaves one in the expected failure `ExportOwnershipTest.cleanupAbortsAnUploadWhoseCreationResponseWasLost`. That run's own cause is unknown. Read: a listing does not tell it from another writer's upload |
| fix of bug 286 | Another job's components stay beside an equal forest | shown; open, and the manual is corrected | run: the expected failure `ExportOwnershipTest.verificationDeletesTheTableOfAnotherResultWithAnEqualPrimaryTable`. The table belongs to an equal forest, so no deletion was attempted |
| fix of bug 260 | A cleanup without `s3:DeleteObject` retries for ever | true until the permission is granted or the job is deleted; kept and documented | read: one attempt per 5 minutes; giving up would leave the table. Run: `StaleExportTest.cleanupReportsARejectionAndThenDeletesTheUploadAndTheExtraTable` |
| tester of bug 285 | `cluster remove` forgets a worker's directory, so a foreign one is accepted | refuted | run: the script of bug 311 with a removal; the worker is rejected |
| tester of bug 285 | A restored backup of 2.0.0 knows no directory, so a foreign one is accepted | shown, and open as part of bug 229 | run: accepted and served if it is the worker's first after the restore, and otherwise rejected |
| review of bug 15 | `raft/probe` has no checksum, so damage can turn into a proven loss | shown in a unit test, and fixed | run: `LogDirectoryTest.ignoresAnAppliedEntryWithAFlippedBit` read a wrong term without the new CRC-32C; the stop itself was only read |
| review of bug 319 | One-way cuts make three of five coordinators archive their logs | not shown | run: in 45 random schedules, at most two archived before the fix of bug 319. In 46 after it, one did, once |
| tester of bug 317 | Beside an earlier marker, a job on slow S3 is refused long after its deadline | shown, and open | run by the tester: 70 to 141 s late. Only read: `MarkerChecker.requireParts` releases the job after 2 s, `SourceAccess` repeats a listing without parts on up to 8 workers in sequence, the driver ignores the deadline, and the last check can start one more such series. No fix was tried, because ending a listing early could refuse a complete export. `InputMonitorTest.refusesWithinOneCheckOfTheDeadlineDespiteSlowListings` is expected to fail |
