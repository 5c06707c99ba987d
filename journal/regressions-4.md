# The old reproductions on the designs of 4.0.0

Release 4.0.0 replaces the mechanisms of coordinator restarts, S3 output, block identity, waiting for input, repeated submissions, `worker://` listings
and the cap beside stopped workers. Each had been patched for earlier bugs, and many of its tests were deleted with it. A model that wrote none of the designs
therefore ran the 122 reproduction commands of bugs 1-39 and 55-76 on commit 61024759, as separate processes, 9 at a time on 9 cores. Bug 70 has no script.
The scripts of the other bugs, which concern security, memory and minor promises, were not run. The cores were overloaded, so no timing is a result.

No script showed a loss or a wrong answer. 115 exited with 0. One of those showed a regression in its output, and three had lost or not reached their trigger.

## The regression

`history/submit_returns_other_job` (bug 37) exited with 0, but 39 of its 7,276 submissions got status 404, against 0 of 16,381 on 3.0.0.
A repeated submission now compares the inputs before it answers, and then read the job again by its id. If another client had deleted the job meanwhile, as after a failure,
the answer was `JOB_NOT_FOUND`, which clients do not retry.

| Option | Outcome |
|---|---|
| Return the status from before the comparison | Rejected: the comparison is skipped for a deleted job, so this could report a success for a changed input |
| Submit again in the coordinator | Rejected: the request, with its upload offer, would have to stay on the heap during a listing |
| Answer 503, as 3.0.0 does after three deletions | Chosen. The client's retry creates a new job |

`ConcurrentDeletionTest` deletes the job while a worker lists its input. It gets 404 without the fix.
With the fix, the script's 26,794 submissions got no 404, and 307 got 503.

## Scripts that did not exit with 0

Each adapted copy keeps the trigger, and exits with 0.

| Bug | Script | On 3.0.0 | Cause | Adaptation |
|---|---|---|---|---|
| 24 | `pre_upgrade_copy_id_reuse` | Exits with 2 | Submissions wait for most listed workers | It removes the stopped workers, as the error suggests, then submits, starts them and recovers |
| 24 | `resumed_job_wrong_download` | Exits with 2 | Workers that show a loss are rejected | It runs `cluster recover` once the loss is reported |
| 32 | `concurrent_exports_mix_tables` | Exits with 2 | Job 2 waits for the export lease, so it cannot overtake job 1 | It allows either order, and requires both objects to belong to one job whatever the states |
| 68 | `client_error_removes_initial_centers` | Passes | The next night waits, because the previous one has consumed the marker | It writes a new export for that night, and requires all three batches to succeed |
| 69 | `restore_after_drain` | Passes | The backup lists only retired workers, so `cluster check` gets 503 | It removes those workers first, which is now a step of the [restore](../docs/backup.md#restore) |

`listing_disk_deadlock` (bug 56) and `unreadable_shuffle_job_failure` (bug 60) reached a timeout of 90 s before their verdict, at a load average near 90. The first job of the former had loaded 27 of 28
tasks, and the latter had not yet injected its fault. Both passed unchanged in a second run, as they did on 3.0.0.

## Scripts that passed without their trigger

An exit status of 0 was not enough; the output showed these. Each adapted copy exits with 0.

| Bug | Script | Cause | Adaptation |
|---|---|---|---|
| 31 | `s3_batch_reports_other_objects`, both `rerun` variants | It rewrites the input, so `--retry-failed` now replaces the succeeded job | It writes the input once, so the batch attaches to the job and reports `OUTPUT_CHANGED` |
| 61 | `rolling_restart_fails_job` | Only 11 restarts fitted its 130 s, and the limit is 20 | It continues until the driver's host has restarted 25 times |

`late_offer_ignored` (bug 72) reported that the client found all 30 markers first, but only because the text of the event has changed, so its trigger was unknown.
Its copy matches the new text and pauses the client, so that the workers find all 30. Every job succeeds.

## Second run, on the rebuilt engine

All 122 commands ran again on commit 61b7a7be, 8 at a time on 10 shared cores, followed by the six fleet scripts. Bug 70 and the bugs outside 1-39 and 55-76 were again left out.
No script showed a regression or a wrong answer. 113 commands exited with 0, including those of bugs 56 and 60. Bug 37 got no 404, and bug 61 reached 42 restarts of the driver's host.

| Bug | Script | First outcome | Verdict |
|---|---|---|---|
| 17, 24, 39, 58 | `cancel_during_upgrade`, `rollback_reuses_ids`, `upgrade_matching_digest`, `upgrade_replan_memory` | Exit status 2 | `WINNOW_PREVIOUS_RELEASE` was unset. They pass unchanged with a build of 1.0.0 |
| 24 | `pre_upgrade_copy_id_reuse` | The same | With that build, it passes when adapted as above. A worker can be removed only once it is `DOWN` |
| 24, 32, 68, 69 | The other four scripts that needed an adaptation above | Exit status 2, or 1 for bug 69 | The design prevents the set-up. The adapted copies pass |
| 31, 72 | Both `rerun` variants, `late_offer_ignored` | Exit status 0, without evidence of the trigger | The adapted copies reach it and pass |
| 75 | `cancel_does_not_stop_batch` | Exit status 0, but the batch also exited with 0 | No job was submitted after the cancellation, so the trigger did not occur. It was not adapted; `cancelled_batch_continues` cancels all 200 jobs |

Each fleet figure is from one run.

| Fleet script | 3.0.0 | Now | Verdict |
|---|---|---|---|
| `empty_worker_wrong_result` | 500,000 edges omitted | Refused with `INPUT_NOT_FOUND` | Passes. The message advises `worker:///PATH`, which the job already uses |
| `driver_kill_discards_work` | All loaded blocks discarded | 4% | Passes |
| `priority_inversion` | 88 to 90 times slower | 1.9 | Passes |
| `added_workers_idle` | 1.8 to 2.0 times slower | 1.02 | Passes |
| `churn_livelock` | 3 times slower, or no committed round | 1.4, on 10 cores | Passes. A first attempt on 3 overloaded cores was interrupted in the reduce stage after about 130 s; its fault-free job had taken 126 s |
| `correlated_input_loss` | 2 of 10 jobs fail | 2 of 10 fail with `INPUT_LOST` | Exits with 1. This is the [documented limit](../docs/guarantees.md#losing-several-machines-at-once) of two replicas once the source is deleted. With `input-replicas` 3, 0 of 10 fail |

## Third run, on the final code

All 157 commands of bugs 1-85, the six fleet scripts and 12 adapted copies ran on commit 4735776a, up to 13 at a time on 32 shared cores. Bugs 70 and 85, which concern the web page, have no script.
No script showed a regression or a wrong answer. 151 of the commands, five fleet scripts and all adapted copies exited with 0. The load average was mostly 100 to 160, so no timing is a result.
One later commit changed when a `worker://` part may load. So 15 commands ran again on 5e5bd1e5, and passed: those of bugs 6, 20-22, 28, 30 and 62, `marker_beside_worker_file` and three fleet scripts.

| Bug | Script | Exit status | Cause | Adapted copy |
|---|---|---|---|---|
| 1 | `history/reinstall_input_loss` | 2 | The job ends before the reinstall. This is new | It has k = 2,500 instead of 500 |
| 24 | `pre_upgrade_copy_id_reuse`, `resumed_job_wrong_download` | 2 | As in the first run | As there |
| 32 | `concurrent_exports_mix_tables` | 2 | Job 1 ends despite the one delayed request | It delays every attempt of job 1's commit. Job 2 waits for the lease, and then has both objects |
| 68 | `client_error_removes_initial_centers` | 2 | As in the first run | As there |
| 69 | `restore_after_drain` | 1 | As in the first run: `cluster check` waits for the retired workers. The download succeeds | As there |
| Fleet | `correlated_input_loss` | 1 | 1 of 10 jobs fails, which is the documented limit of two replicas | With `input-replicas` 3, none fails |
| 31 | Both `rerun` variants | 0, without the trigger | As in the first run | As there; it requires `OUTPUT_CHANGED` |
| 72 | `late_offer_ignored` | 0, trigger unknown | As in the first run | As there; the workers find all 30 markers |
| 75 | `cancel_does_not_stop_batch` | 0, without the trigger | One request now creates up to 512 jobs | It has 530 jobs, and delays the last 18 submissions. None runs after the cancellation |

`rollback_reuses_ids` (bug 24) passes because release 1.0.0 refuses the converted directory, so that rollback cannot occur. Bug 61's script reached 26 restarts unchanged, and its copy 25.

| Fleet script | Figure | Limit |
|---|---|---|
| `empty_worker_wrong_result` | Refused with `INPUT_NOT_FOUND` | No omitted edge |
| `driver_kill_discards_work` | 0% discarded; 1% on 5e5bd1e5 | |
| `priority_inversion` | 4.6 times slower, at 2.1 against 0.5 s; 2.7 on 5e5bd1e5 | 5 |
| `added_workers_idle` | 0.82 times the time | |
| `churn_livelock` | 1.4 times slower | 4 |

Earlier runs, of bugs 40-54 and 77-84 on e5b07db2 and of the others on ff195b46, had three further exits with status 2, at a load average near 200. Both commands of `unreadable_shuffle_job_failure` did not reach round 2 in 90 s,
and `listing_disk_deadlock` did not see two jobs queue. They passed unchanged in every later run. On 6 overloaded cores, `churn_livelock` took 3.0 times as long under 227 kills, and over half of that was its four reduce tasks.

## Upgrades and released programs

The fixtures of `UpgradeIT` are small, and have one coordinator. So the real builds of each release also wrote a cluster of 3 coordinators and 4 workers: a night of 40 jobs at scale 0.01, and four jobs of 1.5 to 6 million rows.
Those four then ran again, all nodes were killed while they were accepted or running, and their sources were deleted. Releases 2.0.0 and 3.0.0 also wrote a backup.

| Written by | Opened by | Jobs | Result files, all identical | Resumed jobs, all verified | Backup |
|---|---|---|---|---|---|
| 3.0.0 | e5b07db2 | 48 | 46 | 4 | Restores beside converted and unconverted workers |
| 2.0.0 | e5b07db2 | 48 | 46 | 4 | The same |
| 1.0.0 | ff195b46 | 48 | 45 | 4 | That release has none |
| All three in turn | ff195b46, 29d67ff1 | 144 | 145 | 4 | The same as for 3.0.0 |

Every member of a finished job's status kept its value. Each cluster then passed `cluster check`, ran a valid night into the old output directory, and served the same files after `purge-quarantine` and a restart.

The README's `bin/winnow` commands ran in a fresh clone of 29d67ff1. The unpacked archive ran a TLS cluster with its own configuration files and with those of 3.0.0; the systemd unit was not started.
The `curl` walkthrough, Python snippet, `nightly.py`, `PlaceCaches.java` and example commands of 3.0.0 ran against it with only paths, addresses and sizes changed; its S3 commands were left to the reproductions.
None of its 38 commands has lost an option. The Java records that have more components are an upgrade step.

Reading the clients for fallbacks showed one loss that no script covers: [a result could replace the job's candidates or vertex table](bugs/local-output/bug-4-output-replaces-input.md).
