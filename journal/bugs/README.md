# Bugs by mechanism

Each file records one bug of releases 1.0.0 to 4.0.0, or of a fix: who found it, how it showed, its cause, its fix, its test and the cost.
A model assigned the mechanisms from the titles. After a mechanism's third bug, review its design before patching it.

## replicas (48)

**Invariant.** Confirmed data keeps its replicas, and a replica counts only while its holder confirms it.

- [1](replicas/bug-1-reinstall-input.md): A rolling reinstall loses accepted input
- [2](replicas/bug-2-exporting-result.md): Nothing repairs the result of an exporting job
- [3](replicas/bug-3-address-reuse.md): Repair deletes every replica after workers swap addresses
- [6](replicas/bug-6-dead-disk.md): A driver counts the replicas of a dead disk
- [10](replicas/bug-10-read-error-deletion.md): A transient read error deletes intact replicas
- [11](replicas/bug-11-failed-fsync.md): A failed fsync deletes replicas that were already durable
- [12](replicas/bug-12-drain-last-replica.md): A drain finishes although the worker has a result's last replicas
- [14](replicas/bug-14-moved-worker.md): A moved worker counts as its former machine
- [60](replicas/bug-60-unreadable-file.md): One unreadable file fails a job, or is never repaired
- [69](replicas/bug-69-stale-fences-after-recovery.md): Intact results are reported as lost after a recovery
- [80](replicas/bug-80-failed-unlink.md): A failed unlink is not retried
- [95](replicas/bug-95-damaged-input.md): Damage to a running job's input is never repaired
- [117](replicas/bug-117-slow-error-scan.md): A slow read error postpones the retry of intact files
- [119](replicas/bug-119-absent-directory.md): Files that are briefly absent are forgotten
- [120](replicas/bug-120-moves-fail-a-job.md): Workers that move to other machines fail an accepted job
- [125](replicas/bug-125-check-of-an-export.md): `cluster check` accepts an exporting result with 2 replicas
- [131](replicas/bug-131-overlapping-checks.md): A check accepts a repair that began before it
- [132](replicas/bug-132-check-of-inputs.md): `cluster check` does not read input replicas
- [133](replicas/bug-133-drain-and-later-jobs.md): A drain ignores the blocks of later jobs
- [134](replicas/bug-134-starved-repairs.md): Repeated checks starve the repairs of newer results
- [135](replicas/bug-135-export-attempts.md): A change of holders resets the driver attempts of an export
- [136](replicas/bug-136-older-block-file.md): A starting worker deletes the older file of a block unverified
- [138](replicas/bug-138-translated-errors.md): A lack of file descriptors counts as a read error in a translated locale
- [167](replicas/bug-167-drained-worker-returns.md): A drained worker returns to DRAINING
- [172](replicas/bug-172-degraded-publication.md): A result is published on two machines while a third is up
- [184](replicas/bug-184-unreadable-drain.md): A worker with an unreadable last replica is reported as drained
- [188](replicas/bug-188-false-result-loss.md): Transient read errors report an intact result as lost
- [211](replicas/bug-211-loss-after-failed-export.md): The lost result of a failed export is not reported
- [217](replicas/bug-217-rack-move-beside-cut.md): A cut rack keeps a result out of every other rack
- [219](replicas/bug-219-wrong-loss-reason.md): Intact but unreadable replicas are reported as absent or corrupt
- [223](replicas/bug-223-deleted-replica-drain.md): A deleted last replica blocks a drain
- [263](replicas/bug-263-hidden-block-directory.md): A worker is drained while a mount hides its last replica
- [336](replicas/bug-336-stale-loss-reason.md): `RESULT_LOST` denies intact replicas after a restart
- [363](replicas/bug-363-slow-draining-holder.md): A slow holder delays repairs even if it is drained
- [526](replicas/bug-526-small-zone-fails-accepted-job.md): A zone with few workers fails accepted jobs
- [527](replicas/bug-527-cut-between-zones.md): A cut between two zones fails accepted jobs
- [530](replicas/bug-530-stall-drops-third-replica.md): A stall drops the third replica of `input-replicas` 3
- [531](replicas/bug-531-acceptance-without-input.md): A job is accepted after the holders of a block have died
- [643](replicas/bug-643-restart-ends-impossible-drain.md): A restart ends a drain that has no target
- [645](replicas/bug-645-restart-fills-other-disks.md): A short restart fills the other disks for good
- [694](replicas/bug-694-third-replica-fails-job.md): Recreated third replicas fail a job after two losses
- [K9](replicas/bug-k9-one-replica-beside-stopped-worker.md): A result block keeps one replica beside a stopped worker (open)
- [note](replicas/bug-lead-interrupted-repair.md): An interrupted repair counts a replica that was never fsynced
- [note](replicas/bug-r9-restarted-write-target.md): A round counts a first replica that a restart has erased
- [R10](replicas/bug-r10-churn-on-large-clusters.md): A driver of over 600 workers never detects churn
- [1151](replicas/bug-1151-third-replicas-block-second.md): Third replicas leave no room for second ones
- [1272](replicas/bug-1272-eviction-ignores-headroom.md): Third replicas are evicted without a gain on completely full disks
- [1462](replicas/bug-1462-corruption-makes-eviction-futile.md): Beside corrupt replicas, an eviction can free too little (open)

## s3-output (42)

**Invariant.** The objects under one name are the complete result of one job.

- [31](s3-output/bug-31-s3-manifest.md): The manifest in S3 describes other objects
- [32](s3-output/bug-32-mixed-tables.md): Tables of two jobs remain under one name
- [102](s3-output/bug-102-equal-extra-table.md): A failed export deletes the extra table of the job that overtook it
- [103](s3-output/bug-103-export-deletes-initial-centers.md): An export deletes its own initial centers
- [106](s3-output/bug-106-delayed-manifest.md): A delayed manifest describes another batch's objects
- [107](s3-output/bug-107-retry-deletes-failed-export.md): `--retry-failed` deletes the result of a failed export
- [149](s3-output/bug-149-later-manifest-replaced.md): An earlier batch replaces a later batch's manifest in S3
- [150](s3-output/bug-150-manifest-of-extra-table.md): A manifest keeps an extra table's old digest
- [152](s3-output/bug-152-primary-of-release-2.md): An export deletes a primary table of release 2.0.0 (partly open)
- [156](s3-output/bug-156-leftover-probe.md): A killed export leaves its probe in S3
- [157](s3-output/bug-157-unwritable-extra-table.md): A job whose extra table is not writable is accepted
- [170](s3-output/bug-170-stale-deletion.md): A paused worker deletes a later job's table in S3
- [207](s3-output/bug-207-large-s3-manifest.md): An S3 batch manifest over 2 MiB reads as empty
- [218](s3-output/bug-218-export-without-conditional-writes.md): An export replaces a newer object without conditional writes
- [232](s3-output/bug-232-repeated-batch-deletes-results.md): Repeating an S3 batch deletes the results of a later one
- [233](s3-output/bug-233-concurrent-export-deletes-table.md): An overtaken export deletes the extra table of the job that succeeds
- [236](s3-output/bug-236-manifest-during-completion.md): A manifest that is written during a completion has a wrong digest
- [237](s3-output/bug-237-other-format-after-failure.md): A failed batch forgets the S3 result in another format
- [244](s3-output/bug-244-stale-deletion-with-open-upload.md): A paused worker of a failed export deletes a later job's table
- [260](s3-output/bug-260-failed-export-cleanup.md): A restore fails an export without any cleanup
- [264](s3-output/bug-264-upload-of-lost-result.md): An export that ends with RESULT_LOST leaves its upload open
- [270](s3-output/bug-270-repeated-batch-after-kill.md): A repeated S3 batch deletes later results if its own still exist
- [286](s3-output/bug-286-equal-primary-table.md): An export takes another result's equal primary object for its own
- [287](s3-output/bug-287-cleanup-deletes-manifest.md): The cleanup of a failed export deletes a current manifest
- [288](s3-output/bug-288-cleanup-beside-release-2-object.md): A failed export deletes the unchanged extra table of a result of 2.0.0
- [289](s3-output/bug-289-cleanup-of-release-2-export.md): A failed export of 2.0.0, or on a new prefix, keeps its extra table
- [290](s3-output/bug-290-failover-before-verification.md): After a failover, the owner of the primary object does not restore its extra table
- [296](s3-output/bug-296-repeated-batch-other-format.md): A repeated batch leaves the S3 result in another format
- [305](s3-output/bug-305-cleanup-deletes-later-table.md): A cleanup deletes the equal extra table of a later result of 2.0.0
- [306](s3-output/bug-306-equal-entity-tags.md): An export replaces a later result whose primary object has the same entity tag
- [307](s3-output/bug-307-two-failed-exports.md): Two failed exports leave their equal table beside a primary object of 2.0.0
- [308](s3-output/bug-308-outage-before-verification.md): An outage leaves a failed export's primary object without its extra table
- [315](s3-output/bug-315-preparation-deletes-reused-table.md): An overtaken export deletes an extra table that a later result reuses
- [350](s3-output/bug-350-format-change-deletes-table.md): An S3 batch in another format deletes a later result's extra table
- [351](s3-output/bug-351-format-change-overlapping-batch.md): A late S3 batch deletes the tables of a running batch in another format
- [352](s3-output/bug-352-format-change-denied-deletion.md): Every S3 batch after a change of format fails if the client may not delete tables
- [513](s3-output/bug-513-rerun-beside-other-object.md): a rerun succeeds beside a foreign or absent object
- [534](s3-output/bug-534-truncated-head.md): a truncated `HEAD` response deletes a committed table
- [535](s3-output/bug-535-mixed-results.md): an export leaves a mixed result, or loses its manifest
- [622](s3-output/bug-622-throttled-head.md): a `HEAD` that is throttled with status 400 counts as denied
- [630](s3-output/bug-630-stale-key-leaves-tables.md): a worker with a revoked key leaves obsolete immutable tables
- [631](s3-output/bug-631-stale-key-fails-export.md): a worker with a revoked key fails exports on a busy cluster

## waiting-for-input (46)

**Invariant.** A job reads an export only once it is complete.

- [27](waiting-for-input/bug-27-unfinished-export.md): An unfinished export is read in part
- [28](waiting-for-input/bug-28-stale-marker.md): A stale marker ends a wait, and a removed worker's parts vanish without an event
- [72](waiting-for-input/bug-72-wait-for-input.md): A wait for input drops uploaded centers, or never ends for a worker file
- [108](waiting-for-input/bug-108-client-stale-marker.md): The Java client ends a wait on a stale marker
- [123](waiting-for-input/bug-123-committed-partition.md): A committed partition is refused beside another export of its table
- [139](waiting-for-input/bug-139-old-marker-without-parts.md): An old marker on a worker without parts ends the wait
- [140](waiting-for-input/bug-140-wait-reads-worker-copy.md): A waiting job reads the workers' older export in place of the client's
- [142](waiting-for-input/bug-142-centers-changed-during-wait.md): A waiting job is refused if its initial centers change during the wait
- [143](waiting-for-input/bug-143-python-wait-refused.md): Python refuses its waiting job when an export renames a part
- [146](waiting-for-input/bug-146-slow-marker-check.md): A complete export on a slow mount never ends the wait
- [162](waiting-for-input/bug-162-preserved-times-block-wait.md): A copy with preserved times never ends a wait
- [163](waiting-for-input/bug-163-late-centers.md): Initial centers that appear with the marker are not uploaded
- [179](waiting-for-input/bug-179-export-without-parts.md): The workers' old export is read before the client's has a part
- [181](waiting-for-input/bug-181-old-markers-of-a-glob.md): Old markers release a job whose glob no worker has yet
- [198](waiting-for-input/bug-198-marker-above-running-export.md): An old marker above a running partition refuses a waiting job
- [201](waiting-for-input/bug-201-wait-for-absent-file.md): The workers' old copy of a single file ends the wait
- [202](waiting-for-input/bug-202-unrelated-client-directory.md): An unrelated directory at the client keeps a job waiting
- [224](waiting-for-input/bug-224-unrelated-parent-directory.md): An unrelated parent directory keeps a single file waiting
- [238](waiting-for-input/bug-238-replaced-export-directory.md): A renamed copy with preserved times never ends a wait
- [247](waiting-for-input/bug-247-old-marker-of-shared-glob.md): An old marker refuses a job that waits for a shared glob
- [248](waiting-for-input/bug-248-down-worker-ends-wait.md): A down worker refuses a job long before its wait expires
- [266](waiting-for-input/bug-266-old-marker-beside-empty-parts.md): Old markers beside empty `worker://` parts end the wait
- [293](waiting-for-input/bug-293-many-empty-parts.md): Old markers beside many empty `worker://` parts end the wait
- [294](waiting-for-input/bug-294-drained-only-holder.md): A complete export on a drained worker never ends the wait
- [295](waiting-for-input/bug-295-skipped-only-holder.md): With `--min-records`, a restart of the only holder refuses the job
- [297](waiting-for-input/bug-297-slow-s3-marker-check.md): A complete export in a slow S3 store never ends the wait
- [312](waiting-for-input/bug-312-down-only-holder.md): The job is refused if the only holder is down at the deadline
- [313](waiting-for-input/bug-313-empty-gzip-parts.md): With `--min-records`, empty gzip parts get valid initial centers refused
- [316](waiting-for-input/bug-316-slow-only-holder.md): Many empty parts on a slow mount never end the wait
- [317](waiting-for-input/bug-317-returned-job-deadline.md): A returned job ignores a pending marker check at its deadline
- [324](waiting-for-input/bug-324-sequential-last-probes.md): Slow marker checks delay the refusal by over a minute
- [339](waiting-for-input/bug-339-second-listing-with-down-worker.md): With `--min-records`, a down worker delays the refusal by two timeouts
- [340](waiting-for-input/bug-340-returned-job-beside-empty-parts.md): A returned job does not await the only holder beside empty parts
- [354](waiting-for-input/bug-354-repeated-export-with-down-worker.md): A job is refused although a down worker's part was exported again
- [504](waiting-for-input/bug-504-forgotten-listing.md): A job that returns to its wait forgets its listing
- [506](waiting-for-input/bug-506-stale-marker-ends-wait.md): A waiting job takes last night's export
- [506b](waiting-for-input/bug-506b-deferred-failure-is-lost.md): A loading job hangs after a failure that precedes the consumption of its markers
- [557](waiting-for-input/bug-557-client-refuses-waiting-job.md): A client's listing refuses a job that should wait
- [1025](waiting-for-input/bug-1025-wait-for-input-refuses-table.md): A complete table waits for `_SUCCESS`
- [1044](waiting-for-input/bug-1044-reuse-input-conflict.md): After a restore, no command completes a night with waiting jobs
- [1192](waiting-for-input/bug-1192-refusal-omits-client-finding.md): A refusal omits what only the client knows about an export (open)
- [1326](waiting-for-input/bug-1326-incomplete-part-ends-wait.md): A waiting job is refused for a part that differs from its seal
- [1327](waiting-for-input/bug-1327-deleted-sealed-part-ends-wait.md): A waiting job is refused if a copy deletes a sealed part
- [1328](waiting-for-input/bug-1328-copy-comparison-ends-wait.md): The comparison of copies ends the wait for a sealed export
- [1342](waiting-for-input/bug-1342-restore-advice-reuses-old-export.md): The manual's command after a restore reads the export of the night before
- [1371](waiting-for-input/bug-1371-temporary-file-ends-wait.md): The temporary file of a copy ends the wait for a sealed export

## input-detection (54)

**Invariant.** A file is read as its author meant it, or refused.

- [29](input-detection/bug-29-empty-rows.md): Rows of nulls were dropped without being counted
- [33](input-detection/bug-33-codec-checksums.md): A corrupt gzip or zstd page of a Parquet file was accepted
- [34](input-detection/bug-34-headers-and-comments.md): Headers, comments and records were mistaken for each other
- [35](input-detection/bug-35-guessed-layouts.md): Count lines, attributes and columns were guessed wrongly
- [89](input-detection/bug-89-names-in-two-cases.md): Columns `t` and `T` were matched by position
- [91](input-detection/bug-91-decimal-ids.md): Ids of the type `DECIMAL(p,3)` were refused
- [94](input-detection/bug-94-uuid-and-binary.md): One id became two vertices if it was a UUID in one part and binary in another
- [100](input-detection/bug-100-rounded-float-ids.md): Rounded floating-point ids merged as string ids
- [105](input-detection/bug-105-prose-above-header.md): A sentence in a comment outranked the header below it
- [111](input-detection/bug-111-renamed-second-header.md): A second header with other known names became an edge
- [121](input-detection/bug-121-centers-by-position.md): Initial centers were matched by position although their order was unknown
- [200](input-detection/bug-200-zstd-skippable-frame.md): A zstd file that starts with a skippable frame is refused
- [204](input-detection/bug-204-long-skippable-frame.md): A skippable zstd frame of 100 bytes is refused
- [205](input-detection/bug-205-parquet-identifiers.md): Ascending ids with gaps become a coordinate in Parquet
- [206](input-detection/bug-206-undetectable-inputs.md): Three wrong inputs equal valid ones
- [249](input-detection/bug-249-repeated-integers.md): Repeated integers in Parquet are refused as row numbers
- [257](input-detection/bug-257-unpadded-parquet-pages.md): A Parquet page without its final padding is refused
- [275](input-detection/bug-275-one-column-header.md): The header of a one-column part becomes a vertex
- [298](input-detection/bug-298-unsampled-row-numbers.md): Row numbers outside the sample become a coordinate
- [303](input-detection/bug-303-numbered-header.md): The header `node1,node2` becomes an edge
- [338](input-detection/bug-338-short-parts-with-row-groups.md): Ids in short Parquet parts with several row groups become a coordinate
- [355](input-detection/bug-355-reordered-short-parts.md): Ids in short parts with another column order become a coordinate
- [507](input-detection/bug-507-conditions-compare-bytes.md): `--where` compares bytes instead of values
- [508](input-detection/bug-508-partition-values-from-paths.md): A table's partition values come from directory names
- [509](input-detection/bug-509-root-of-another-version.md): A table's root is read at a failed commit, as a dropped table, or by an obsolete log
- [510](input-detection/bug-510-columns-of-another-schema.md): A table's columns are resolved by the wrong schema
- [514](input-detection/bug-514-missing-values-as-data.md): A missing value becomes data, and a pandas range index is overlooked
- [515](input-detection/bug-515-json-member-case.md): A JSON member in another letter case counts as absent
- [516](input-detection/bug-516-geoparquet-reference-system.md): GeoParquet's reference system is ignored
- [518](input-detection/bug-518-changes-as-previous.md): `--previous` accepts a table of changes
- [562](input-detection/bug-562-valid-tables-refused.md): Valid tables are refused
- [563](input-detection/bug-563-valid-side-inputs-refused.md): Valid inputs and options are refused
- [624](input-detection/bug-624-replaced-version-hint.md): A concurrent Iceberg commit refuses a job
- [661 and 667](input-detection/bug-661-reload-under-new-conditions.md): A job of release 4.0.0 with `--where` cannot reload its input
- [662, 663 and 666](input-detection/bug-662-further-notations.md): `--where` misses further notations, and refuses some labels
- [664, 665 and 668](input-detection/bug-664-valid-tables-refused.md): The fixes for tables and range indexes refuse valid inputs
- [707](input-detection/bug-707-weight-column-ignored.md): A weight column is silently ignored
- [1024](input-detection/bug-1024-rejected-row-decides-id-type.md): A row that `--where` rejects decides how the others are read
- [1026](input-detection/bug-1026-json-candidates-ignore-partition.md): JSON Lines candidates lose their partition columns
- [1031](input-detection/bug-1031-date-condition-ignores-named-zone.md): A date in `--where` ignores the offset of a time that names its zone (partly open)
- [1021](input-detection/bug-1021-untyped-columns-refuse-job.md): Bugs 1021 and 1027: A column without values in one part refuses the job
- [1022](input-detection/bug-1022-first-part-decides-weight-limit.md): The first Parquet part's float width decides the weight limits of all parts
- [1023](input-detection/bug-1023-rejected-parquet-row-refuses-job.md): In Parquet, a row that `--where` rejects refuses the job
- [K53](input-detection/bug-k53-empty-part-beside-summary.md): Known issue K53: A Parquet part without a row group is refused beside `_metadata`
- [1231](input-detection/bug-1231-regressions-of-selected-samples.md): Bugs 1231 to 1235: Five regressions of the fixes of 1024, 1031 and 1033
- [1236](input-detection/bug-1236-upgraded-load-reads-old-schema.md): An Iceberg job that loads during the upgrade reads the snapshot's old schema
- [1237](input-detection/bug-1237-many-old-files-decide-added-column.md): With over 256 old files, a column that a table gained later is taken for a DOUBLE (partly open)
- [1261](input-detection/bug-1261-reload-by-renamed-column.md): An Iceberg job of release 4.0.0 cannot reload after a later commit
- [1283](input-detection/bug-1283-upgraded-load-with-snapshot.md): A job with `--snapshot` that loads during the upgrade reads the snapshot's old schema
- [1238](input-detection/bug-1238-rejected-lists-with-regular-total.md): Rejected lists refuse a job if their lengths add up to the regular count
- [1322](input-detection/bug-1322-refusals-for-rejected-rows.md): Bugs 1322 to 1324: Three refusals of inputs that release 4.0.0 reads
- [1325](input-detection/bug-1325-side-refusals-lack-upgrade-steps.md): Two new refusals of side inputs have no upgrade step
- [1329](input-detection/bug-1329-null-directory-is-an-attribute.md): The directory `city=NULL` of a vertex table is a city
- [1365](input-detection/bug-1365-parquet-times-in-conditions.md): Bugs 1365 to 1367: `--where` on Parquet times and durations

## batches (66)

**Invariant.** A request id names one job, and a cancellation reaches exactly its batch.

- [5](batches/bug-5-retry-deletes-result.md): `--retry-failed` deletes a succeeded job
- [13](batches/bug-13-stale-uploader.md): A paused uploader cancels an accepted job
- [17](batches/bug-17-cancel-during-upgrade.md): `cancel --request-id` cancels every job
- [37](batches/bug-37-submission-race.md): A submission returns a job with other options
- [70](batches/bug-70-batch-totals.md): A night looks complete although results are lost or jobs never ran
- [71](batches/bug-71-lost-delete-response.md): One lost response aborts `--retry-failed`
- [75](batches/bug-75-cancelled-batch.md): A cancelled batch continues
- [159](batches/bug-159-python-night-ignores-cancellation.md): A Python night continues after its cancellation
- [161](batches/bug-161-cancel-on-earlier-cluster.md): `cancel --request-id` fails on earlier clusters
- [327](batches/bug-327-eviction-order.md): `max-retained-jobs` deletes a new result before older ones
- [328](batches/bug-328-delayed-batch-cancellation.md): A delayed attempt of `cancel --request-id` cancels the next run
- [329](batches/bug-329-detached-job-identity.md): The submitting client does not find its detached job
- [331](batches/bug-331-concurrent-deletion.md): A concurrent deletion aborts `batch --retry-failed`
- [332](batches/bug-332-evicted-batch-run.md): A batch survives `cancel` after 32 repetitions
- [341](batches/bug-341-evicted-cancellation.md): 32 later runs undo the cancellation of a run
- [358](batches/bug-358-cancelled-run-between-full-lists.md): A cancelled run submits after 32 runs before and 32 after the cancellation
- [502](batches/bug-502-retry-replaces-complete-result.md): `--retry-failed` replaces a complete result with a partial one
- [511](batches/bug-511-repeated-request-old-result.md): a repeated request id returns an old result
- [512](batches/bug-512-retry-starts-from-discarded-result.md): a retry starts from the result that it discards
- [524](batches/bug-524-retry-destroys-accepted-job.md): `--retry-failed` destroys an accepted job
- [562](batches/bug-562-input-version-refuses-table.md): `batch --input-version` refuses a job on a table
- [620](batches/bug-620-retry-with-new-options.md): `--retry-failed` rejects the new version of a corrected export
- [621](batches/bug-621-dropped-table-with-snapshot.md): a dropped table counts as changed under `--snapshot`
- [625](batches/bug-625-retry-attaches-to-old-snapshot.md): a repetition attaches to a superseded snapshot while the driver is replaced
- [676 and 681](batches/bug-676-added-part-hides-lost-part.md): a count of files misjudges lost parts
- [677, 678 and 684](batches/bug-677-own-result-as-side-input.md): a replacement still starts from the result that it discards
- [680](batches/bug-680-unrelated-disk-change.md): an unrelated mount change hides the deletion of a part
- [683](batches/bug-683-replacement-queues-behind-replaced-job.md): a replacement waits for the job that it replaces
- [721](batches/bug-721-copy-of-unchanged-centers-refused.md): a copy of unchanged centers is refused (open)
- [722](batches/bug-722-retry-starts-from-discarded-result.md): a retry starts from a discarded result after a replacement with another output
- [723](batches/bug-723-renamed-parts-hide-lost-part.md): renamed parts hide a lost part
- [K51](batches/bug-k51-changed-permissions.md): a repeated request id gets `INPUT_CHANGED` after `chmod` (open)
- [725](batches/bug-725-corrected-vertex-table-refused.md): a corrected vertex table is refused as overwritten
- [741 and 743](batches/bug-741-other-location-hides-lost-part.md): another location hides a lost part
- [742](batches/bug-742-size-misjudges-distinct-part.md): the size misjudges whether a distinct part is lost
- [744](batches/bug-744-predecessor-check-misjudges-previous.md): the check of the predecessors misjudges a previous result
- [752 and 756](batches/bug-752-deleted-predecessor-hides-lost-part.md): a deleted predecessor hides a lost part
- [757](batches/bug-757-deleted-part-beside-lost-disk.md): a deleted part beside a lost disk counts as gone
- [821](batches/bug-821-returned-disk-hides-deleted-part.md): a returned disk hides a deleted part
- [822 and 824](batches/bug-822-path-misjudges-downloaded-result.md): paths and times misjudge a downloaded result
- [823](batches/bug-823-other-mode-erases-lost-part.md): a job in another mode erases the evidence of a lost part
- [825](batches/bug-825-removed-sibling-refuses-complete-input.md): removing one worker of a machine refuses a complete input
- [826](batches/bug-826-http-reference-bypasses-replacement-checks.md): the HTTP reference bypasses the checks of a replacement
- [902](batches/bug-902-retry-starts-from-unexported-result.md): A retry starts from the result of a job whose export failed
- [903](batches/bug-903-unmounted-part-file-is-not-a-loss.md): A retry drops a part that was itself a mount point
- [1041](batches/bug-1041-recovered-job-starts-from-own-result.md): After a restore, a retry starts from the job's own result
- [1081](batches/bug-1081-refused-retry-moves-result.md): A refused batch retry moves a valid result aside (partly open)
- [1082](batches/bug-1082-cancel-omits-replacement.md): `cancel --request-id` omits the replacement that it cancels
- [751](batches/bug-751-distinct-part-in-another-mode.md): A restored distinct part is refused in another mode
- [1191](batches/bug-1191-pending-replacement-counts-twice.md): A batch of 3 jobs reports 4 during `--retry-failed`
- [1030](batches/bug-1030-verify-batch-ignores-snapshot.md): `verify-batch` reads a later snapshot
- [1152](batches/bug-1152-renamed-directory-beside-lost-disk.md): Beside a lost disk, another export attaches to the old result
- [1153](batches/bug-1153-mount-group-refuses-complete-input.md): Above 32 mounts, an added or replaced disk refuses a complete input
- [1156](batches/bug-1156-mount-group-hides-deletion.md): Above 32 mounts, an added disk hides deleted parts
- [1157](batches/bug-1157-late-part-counts-as-exposed.md): A late part on an intact disk counts as an exposed file
- [1154](batches/bug-1154-restore-refuses-waiting-job.md): After a restore, a waiting job's intact previous result is refused (partly open)
- [1155](batches/bug-1155-linked-previous-evades-recovery-check.md): After a restore, a retry starts from the job's own result through a link
- [1284](batches/bug-1284-many-directories-count-as-exposed.md): Above 8 directories on a disk, restored parts count as exposed files
- [1341](batches/bug-1341-lost-replacement-starts-from-own-result.md): After a restore, a retry starts from the result of a lost replacement
- [1343](batches/bug-1343-upgraded-job-conflicts-with-its-request.md): After an upgrade from 3.0.0 or earlier, a job conflicts with its own request
- [1375](batches/bug-1375-emptied-directory-hides-deletion.md): Above 32 mounts, an emptied data directory hides deleted parts (partly open)
- [1376](batches/bug-1376-lost-replacement-returns-earlier-result.md): After a restore, a repetition returns the result whose replacement was pending
- [1377](batches/bug-1377-reuse-input-restarts-replacement.md): `--reuse-input` restarts a pending replacement
- [1378](batches/bug-1378-dropped-partition-counts-as-change.md): A table's dropped partition counts as a change (open)
- [1379](batches/bug-1379-replacement-after-backup-returns-earlier-result.md): After a restore, a repetition returns a result that was replaced after the backup (partly open)
- [1424](batches/bug-1424-exposed-link-passes-replacement.md): A symbolic link that a lost mount exposes passes for a restored part

## listings (49)

**Invariant.** A job reads each part of its input exactly once, and all parts are of one version.

- [19](listings/bug-19-resumed-upload.md): A resumed upload mixes two exports
- [20](listings/bug-20-lookup-error.md): An I/O error counts as absent parts
- [21](listings/bug-21-holder-dependent-layout.md): The layout of a worker input depends on its holders
- [22](listings/bug-22-forgotten-workers.md): After a recovery, a job omits the parts of forgotten workers
- [25](listings/bug-25-independent-offers.md): A remote input disables the upload of a local one
- [30](listings/bug-30-compressed-copy.md): A part that one holder has compressed is read twice
- [88](listings/bug-88-dropped-offer.md): A client whose listing fails leaves the input to the workers
- [110](listings/bug-110-invalid-glob-aborts-batch.md): One invalid glob aborts a batch
- [128](listings/bug-128-worker-copy.md): Files with one size and modification time are taken for the same
- [129](listings/bug-129-object-and-prefix.md): An S3 key that is also a prefix silently means the object
- [141](listings/bug-141-dangling-link.md): A dangling link above a `worker://` input counts as no parts
- [183](listings/bug-183-batch-parses-globs-repeatedly.md): A batch of many globs takes minutes before its first submission
- [199](listings/bug-199-python-many-files.md): Python leaves over 50,000 files to the workers without a comparison
- [216](listings/bug-216-long-listing.md): A listing that outlasts `wait-timeout` starts again
- [221](listings/bug-221-reason-of-absent-input.md): An absent input ends with INSUFFICIENT_WORKERS
- [239](listings/bug-239-client-lookup-error.md): A client that cannot look up its input leaves it to the workers
- [245](listings/bug-245-glob-matching-time.md): A batch of 1,000 globs takes minutes to submit
- [252](listings/bug-252-java-offer-of-many-files.md): The Java client rejects a shared input of over 50,000 files
- [271](listings/bug-271-empty-export-with-other-entries.md): An empty export with other entries is left to the workers
- [503](listings/bug-503-lost-disk-unnoticed.md): A job succeeds without the parts of a lost disk
- [505](listings/bug-505-skipped-copy-decides.md): A paused or busy holder decides which copy is read
- [517](listings/bug-517-distinct-parts-repeat-side-input.md): `--worker-parts distinct` repeats a side input
- [519](listings/bug-519-seal-accepts-old-part.md): A seal accepts an old part of equal size
- [551](listings/bug-551-skipped-worker-hides-copies.md): One late worker hides its machine's copies, or repeats the load
- [553](listings/bug-553-side-inspection-adopted.md): A successor adopts one side input's inspection for another
- [559](listings/bug-559-missing-side-input.md): A missing side input uploads the main input
- [561](listings/bug-561-counted-input-refused.md): An exact count does not lift a disk change after a second listing
- [601](listings/bug-601-unreadable-copy-refuses-job.md): One unreadable copy refuses a sealed job
- [628](listings/bug-628-denied-lookup-hides-table.md): A denied request makes a job read a table as a plain directory
- [629](listings/bug-629-checksum-files-hide-table.md): Checksum files hide an Iceberg table
- [679](listings/bug-679-sealed-part-changes-during-load.md): a waiting job is refused when its sealed part arrives during a load
- [682](listings/bug-682-new-seal-never-ends-wait.md): a new seal does not end the wait
- [709](listings/bug-709-sharded-side-input.md): The refusal of a side input with one part per machine names no remedy
- [note](listings/lost-part-advises-worker-path.md): The refusal for a lost `worker://` part advises `worker:///PATH`
- [861](listings/bug-861-reload-of-shifted-parts.md): A reload read other parts while an unrelated holder was down
- [862](listings/bug-862-refusal-names-later-row.md): A refusal named a later invalid row, depending on the parts' holders
- [863](listings/bug-863-run-per-part-exceeds-message.md): k-means on very many alternating parts exceeded the message limit
- [1113](listings/bug-1113-unreadable-mount-table.md): A failed read of the mount table makes a worker forget its parts
- [1032](listings/bug-1032-pruned-partition-counts-as-change.md): An excluded partition counts as a change (partly open)
- [1161](listings/bug-1161-side-input-inherits-worker-parts.md): A side input at the main input's location inherits its options
- [1162](listings/bug-1162-directory-glob-selects-files.md): A glob for directories also selects files
- [1321](listings/bug-1321-gzip-cancels-seal-checksum.md): A seal accepts an old gzip part of equal size
- [1330](listings/bug-1330-inspect-ignores-sealed-checksums.md): `inspect --all` accepts a part that differs from its seal
- [1331](listings/bug-1331-growing-excluded-partition-refuses-job.md): A growing file in an excluded partition refuses the job (partly open)
- [1332](listings/bug-1332-new-files-in-excluded-partition.md): New files in an excluded partition refuse the job (partly open)
- [1441](listings/bug-1441-other-condition-replaces-job.md): Another condition replaces a job whose input is unchanged
- [1442](listings/bug-1442-deleted-partition-of-upload.md): The deleted partition of an upload counts as a change
- [1444](listings/bug-1444-renewal-compares-excluded-partitions.md): A growing excluded partition keeps an upload from starting again (open)
- [1472](listings/bug-1472-other-condition-replaces-upload.md): Another condition replaces an upload whose excluded partitions have changed (open)

## health (37)

**Invariant.** One faulty worker, link or mount delays no job indefinitely.

- [55](health/bug-55-hung-input-mount.md): A hung input mount stops all jobs
- [57](health/bug-57-leader-cut-from-workers.md): A leader that is cut from the workers stops every job
- [59](health/bug-59-cut-rack.md): Jobs fail whose drivers are in a cut rack
- [66](health/bug-66-slow-uploads.md): Uploads over a slow link abort their own requests
- [90](health/bug-90-truncated-headers.md): A response that ends inside its headers is not retried
- [101](health/bug-101-large-file-system-blocks.md): A file system with large blocks runs no job
- [118](health/bug-118-hang-during-scan.md): A disk that hangs during the file scan is never reported
- [124](health/bug-124-dead-full-disk.md): A dead disk with under 64 MiB free is never reported
- [130](health/bug-130-truncated-suspects.md): Drivers of a large fleet believe a slow leader's suspects
- [137](health/bug-137-dispatch-clock-skew.md): The guard against late dispatched calls depends on the wall clock
- [148](health/bug-148-slow-mount.md): A slow mount counts as hung
- [155](health/bug-155-transient-s3-codes.md): Transient S3 errors count as denied access
- [165](health/bug-165-cut-and-failover.md): A job that loaded during a cut fails after a failover
- [166](health/bug-166-timeouts-per-term.md): Every leader restarts the timeout of jobs without workers
- [171](health/bug-171-hung-s3.md): A hung S3 server blocks other jobs
- [175](health/bug-175-sibling-of-hung-links.md): A hung mount refuses jobs on a healthy sibling directory
- [189](health/bug-189-cut-large-rack.md): Cutting the largest rack fails accepted jobs
- [195](health/bug-195-degraded-large-worker.md): A hung disk on the large worker stalls the jobs that are planned for it
- [208](health/bug-208-empty-mount-point.md): A worker on an empty mount point stays UP
- [210](health/bug-210-hung-block-file.md): A worker with one hung block file stays UP
- [212](health/bug-212-rack-without-store.md): Workers that cannot reach S3 fail loads and stall exports
- [213](health/bug-213-slow-change-times.md): Listings on a slow mount are abandoned while they read change times
- [225](health/bug-225-stalled-sample-holds-permit.md): A stalled read of wide Parquet blocks other wide inputs
- [240](health/bug-240-stalled-footer.md): A stalled read of a large Parquet footer blocks other wide inputs
- [243](health/bug-243-unwritable-block-directory.md): A worker that can create no block stays UP
- [250](health/bug-250-unreachable-workers-timeout.md): Every leader restarts the timeout of unreachable workers
- [277](health/bug-277-permit-across-reads.md): A stalled footer in one bucket blocks wide inputs in another
- [325](health/bug-325-short-worker-timeout.md): `--worker-timeout=1ms` makes healthy workers unreachable
- [326](health/bug-326-short-terms-unreachable-workers.md): With 10 s terms, a job without reachable workers is not refused
- [550](health/bug-550-failed-thread-creation.md): One failed thread creation leaves a node alive and useless
- [693](health/bug-693-open-file-limit.md): a worker at its limit of open files reports "Mount point not found"
- [W3](health/bug-w3-driver-exception-fails-job.md): An exception in a driver fails its job
- [1112](health/bug-1112-mount-name-ends-workers.md): A mount whose name has a carriage return ends every worker
- [R4](health/bug-r4-task-without-thread.md): A task whose thread cannot start keeps its core and memory
- [1045](health/bug-1045-hung-disk-never-drains.md): A worker whose disk hangs during a job is never `DRAINED`
- [1382](health/bug-1382-failed-thread-start-corrupts-digest.md): A thread that cannot start gives other jobs a wrong digest
- [1423](health/bug-1423-storage-action-without-thread.md): One fsync thread that cannot start stalls later jobs

## coordinator-restart (36)

**Invariant.** No commit is lost while at most a minority of the coordinators has old disks.

- [8](coordinator-restart/bug-8-disk-from-before-restore.md): A disk from before a restore undoes confirmed jobs
- [9](coordinator-restart/bug-9-corruption-taken-for-torn-write.md): A flipped bit in the log is taken for a torn write
- [15](coordinator-restart/bug-15-old-minority-disks.md): Old disks on 2 of 5 coordinators undo a commit
- [63](coordinator-restart/bug-63-repeated-recovery.md): Coordinator pauses repeat an earlier recovery
- [64](coordinator-restart/bug-64-full-coordinator-disk.md): A coordinator with a full disk causes repeated elections
- [65](coordinator-restart/bug-65-corrupt-closed-segment.md): A corrupt old segment blocks the replacement of a coordinator
- [82](coordinator-restart/bug-82-comma-in-data-directory.md): A coordinator cannot start under a path with a comma
- [87](coordinator-restart/bug-87-rolling-remount.md): A rolling restart after a missed mount overwrites the real catalog
- [114](coordinator-restart/bug-114-paused-fifth-coordinator.md): A paused fifth coordinator loses the only current log
- [126](coordinator-restart/bug-126-forgotten-omission.md): A restart of all five overwrites the fifth log
- [176](coordinator-restart/bug-176-late-coordinator-mount.md): A late mount damages the real Raft log
- [192](coordinator-restart/bug-192-missing-log-segment.md): A missing log segment blocks the replacement of a coordinator
- [267](coordinator-restart/bug-267-staggered-late-mounts.md): The first coordinator to get its disk stays down
- [284](coordinator-restart/bug-284-stale-omission.md): Five coordinators with intact disks report lost commits
- [310](coordinator-restart/bug-310-archived-intact-log.md): Four intact coordinators elect no leader
- [318](coordinator-restart/bug-318-late-former-leader.md): A replaced disk and a late former leader leave five coordinators without a leader
- [319](coordinator-restart/bug-319-healed-coordinator-links.md): Healed links make current coordinators exit and report a possible loss
- [320](coordinator-restart/bug-320-loss-assessed-once.md): A simultaneous start leaves a real loss unproven
- [342](coordinator-restart/bug-342-lowered-floor-without-omission.md): A brief start of the fifth coordinator makes a lost commit silent
- [343](coordinator-restart/bug-343-new-disk-lacks-acknowledgement.md): One replaced disk stops five coordinators for a loss that did not happen
- [344](coordinator-restart/bug-344-entries-before-omission.md): A healed partition makes a follower report a possible loss
- [345](coordinator-restart/bug-345-applied-entry-overwritten.md): A fifth coordinator that starts first erases its proof of a loss
- [346](coordinator-restart/bug-346-partly-connected-former-leader.md): A partly connected former leader blocks the election of five coordinators
- [353](coordinator-restart/bug-353-empty-directory-acknowledges-omission.md): A late mount of the fifth coordinator makes a lost commit silent
- [361](coordinator-restart/bug-361-pause-in-staggered-restart.md): A short pause in a staggered restart leaves five coordinators without a leader
- [362](coordinator-restart/bug-362-divergent-log-after-late-mount.md): After a late mount, the fifth coordinator continues a divergent log
- [532](coordinator-restart/bug-532-failed-log-fsync.md): a failed fsync leaves a hole in the log
- [549](coordinator-restart/bug-549-replacement-at-new-address.md): a replacement at a new address stops three coordinators
- [560](coordinator-restart/bug-560-restart-during-first-start.md): a new cluster that restarts early waits for an operator
- [706](coordinator-restart/bug-706-replaced-coordinator-adopted-again.md): a replaced coordinator that resumes is adopted again
- [842](coordinator-restart/bug-842-abandoned-replacement.md): a replacement that never caught up excludes the intact coordinator
- [844](coordinator-restart/bug-844-stale-announcement.md): a paused coordinator adopts a dead replacement
- [K36](coordinator-restart/bug-k36-cluster-up-waits-for-operator.md): `cluster up` waits five minutes for a resume
- [K39](coordinator-restart/bug-k39-restart-during-second-resume.md): a restart during a second resume strands a coordinator
- [901](coordinator-restart/bug-901-unconfirmed-replacement.md): A coordinator that missed the confirmation undoes a replacement
- [961](coordinator-restart/bug-961-abandoned-replacement-evicts-original.md): An abandoned replacement evicts the original after a partition (partly open)

## catalog-identity (43)

**Invariant.** A catalog that lacks what a worker has seen runs no job, and no id is issued twice.

- [7](catalog-identity/bug-7-foreign-catalog-deletes-results.md): Workers delete every result after a missed mount
- [24](catalog-identity/bug-24-rollback-reuses-ids.md): Older coordinator data reuses job and block ids
- [81](catalog-identity/bug-81-local-restore-settings.md): A local cluster does not start from a backup with another input fraction
- [86](catalog-identity/bug-86-backup-of-lost-catalog.md): A backup of the empty catalog replaces the good one
- [92](catalog-identity/bug-92-stale-view-after-recovery.md): Workers keep the lost log's membership view
- [112](catalog-identity/bug-112-rerun-on-older-copy.md): An older catalog reruns a job that has since succeeded
- [113](catalog-identity/bug-113-driver-of-another-catalog.md): A driver of another catalog commits to the job with its id
- [127](catalog-identity/bug-127-backup-of-older-copy.md): A backup of a rolled-back catalog replaces the good one
- [168](catalog-identity/bug-168-identity-lookup-error.md): A lookup error replaces the identity of a data directory
- [169](catalog-identity/bug-169-late-worker-mount.md): A late mount gives a worker's real directory the wrong catalog id
- [178](catalog-identity/bug-178-fence-of-undeleted-job.md): Workers reject the repair of a job whose deletion was undone
- [186](catalog-identity/bug-186-interrupted-local-restore.md): A local cluster cannot restart if a worker failed during its restore
- [191](catalog-identity/bug-191-snapshot-forgets-worker.md): A start from disk snapshots forgets a worker and its parts
- [193](catalog-identity/bug-193-unversioned-backup.md): An older catalog replaces a backup of 2.0.0
- [209](catalog-identity/bug-209-local-restore-coordinator.md): A local cluster cannot restart if a coordinator failed during its restore
- [230](catalog-identity/bug-230-backup-read-error.md): One read error lets `cluster backup` replace the good backup
- [231](catalog-identity/bug-231-refused-local-restore.md): A refused local restore leaves a cluster that cannot start
- [261](catalog-identity/bug-261-corrupt-catalog-id.md): A flipped bit in one worker's `catalog-id` stops the cluster
- [262](catalog-identity/bug-262-loss-after-recovery.md): The cluster reports a loss for 10 s after its recovery
- [272](catalog-identity/bug-272-new-leader-forgets-loss.md): A new leader forgets that the catalog has lost data
- [279](catalog-identity/bug-279-backup-retries.md): `cluster backup` retries for two minutes if its file is unreadable
- [280](catalog-identity/bug-280-deposed-leader-evidence.md): A deposed leader keeps false evidence of a loss
- [300](catalog-identity/bug-300-restart-forgets-rollback.md): Restarted coordinators briefly forget a rollback
- [301](catalog-identity/bug-301-stale-peer-rejection.md): A new leader inherits an expired rejection
- [348](catalog-identity/bug-348-empty-catalog-submission.md): Coordinators on empty directories confirm a submission
- [536](catalog-identity/bug-536-submission-without-witnesses.md): confirmed jobs vanish after all coordinators roll back
- [648](catalog-identity/bug-648-earlier-release-opens-directory.md): Release 4.0.0 opens the data directories of the next release
- [711](catalog-identity/bug-711-full-disks-block-submissions.md): full or drained workers block every submission
- [841](catalog-identity/bug-841-removed-worker-id.md): a worker with a removed worker's id counts without a transition
- [843](catalog-identity/bug-843-removed-workers-hide-rollback.md): removed workers hide a later rollback
- [K23](catalog-identity/bug-k23-foreign-input-manifest.md): Another catalog's manifest of equal size passes as a job's (open)
- [1061](catalog-identity/bug-1061-change-without-witnesses.md): A change is reported before any worker has stored it
- [1046](catalog-identity/bug-1046-recover-before-workers.md): `cluster recover` reports no loss before the workers have started
- [1047](catalog-identity/bug-1047-restore-with-other-settings.md): A restore stops the coordinators if a setting has changed since the backup
- [1141](catalog-identity/bug-1141-restore-replaces-newer-backup.md): After a restore of an older backup, `cluster backup` replaces a newer one
- [1142](catalog-identity/bug-1142-restore-confirms-disk-changes.md): Step 4 of a restore also confirms changed disks
- [1181](catalog-identity/bug-1181-shutdown-awaits-last-worker.md): After an orderly shutdown, one missing worker blocks all submissions
- [1182](catalog-identity/bug-1182-second-restart-forgets-survivors.md): A second restart forgets the survivors
- [1271](catalog-identity/bug-1271-shutdown-forgets-survivors.md): A shutdown during an outage forgets the survivors
- [1273](catalog-identity/bug-1273-shutdown-beside-hung-leader.md): SIGTERM while the leader hangs counts as a failure
- [1345](catalog-identity/bug-1345-backup-on-a-full-disk.md): A backup fails without a reason if the leader's disk is nearly full
- [1347](catalog-identity/bug-1347-recovery-after-configure.md): The steps of a recovery fail if a setting changed after the disk snapshots
- [1381](catalog-identity/bug-1381-stopped-workers-outvote-survivors.md): Stopped workers outvote the survivors of an outage

## algorithms (32)

**Invariant.** A result is valid, and `verify` accepts exactly the valid ones.

- [36](algorithms/bug-36-no-data-values.md): One extreme value collapses k-means
- [38](algorithms/bug-38-verify-accepts-wrong-results.md): `verify` accepts a heavy matching and wrong components
- [39](algorithms/bug-39-resumed-matching.md): A matching that resumes after the upgrade has the result of neither release
- [67](algorithms/bug-67-cubic-reclustering.md): Reclustering one-hot rows takes cubic time
- [77](algorithms/bug-77-results-read-as-inputs.md): `verify` and `--initial-centers` rejected correct results
- [78](algorithms/bug-78-duplicate-result-columns.md): A coordinate named `point_count` gave duplicate result columns
- [144](algorithms/bug-144-saturated-probabilities.md): K-means fails on probabilities near 1e-200
- [145](algorithms/bug-145-wide-ties.md): 1,200 one-hot columns still take minutes
- [180](algorithms/bug-180-probabilities-with-spare-centers.md): K-means fails on saturated probabilities if k exceeds the class count
- [203](algorithms/bug-203-probabilities-with-zeros.md): K-means fails on saturated probabilities with exact zeros
- [226](algorithms/bug-226-verify-tied-string-ids.md): `verify` accepts a heavy matching with string ids and tied weights
- [241](algorithms/bug-241-verify-hub.md): `verify` accepts the heaviest pair of a hub with string ids
- [299](algorithms/bug-299-distant-initial-centers.md): A tiny coordinate fails a job with a distant initial center
- [323](algorithms/bug-323-distant-initial-center.md): A distant initial center refuses or fails a job, depending on timing
- [335](algorithms/bug-335-centers-from-a-spreadsheet.md): `verify` rejects centers that a spreadsheet saved
- [349](algorithms/bug-349-result-dialects.md): `verify` rejects further dialects of correct results
- [356](algorithms/bug-356-ambiguous-decimal-commas.md): `verify` rejects saved centers with ambiguous decimal commas
- [357](algorithms/bug-357-saved-assignments.md): `verify` rejects assignments that a spreadsheet saved
- [501](algorithms/bug-501-replan-publishes-empty-result.md): A job that is planned again publishes an empty result
- [520](algorithms/bug-520-infinite-capacity.md): A capacity of `inf` becomes `--max-load`
- [521](algorithms/bug-521-site-swaps-raise-cost.md): `--previous` replaces sites and raises the cost
- [522](algorithms/bug-522-tiny-means.md): Means and medians of tiny weights underflow
- [523](algorithms/bug-523-side-name-collision.md): Names of a side input merge on a hash collision
- [554](algorithms/bug-554-quadratic-side-inputs.md): Names in `--previous`, and candidates at one position, take quadratic time
- [567](algorithms/bug-567-verify-with-previous.md): `verify --previous` accepts wrong results and rejects right ones
- [572](algorithms/bug-572-previous-ties-and-marks.md): A previous edge loses a decimal tie, or its byte order mark
- [640](algorithms/bug-640-unchanged-algorithm-versions.md): Planners changed after release 4.0.0 without new algorithm versions
- [K24](algorithms/bug-k24-different-after-fallback.md): `--different` differs from the matching of the prefiltered input
- [K25](algorithms/bug-k25-verify-omits-threshold.md): `verify` omits the change threshold of k-means, and shares the readers (open)
- [K49](algorithms/bug-k49-collision-without-spare-round.md): An accepted job fails on a collision of names
- [1003](algorithms/bug-1003-fewer-pairs-than-tasks.md): A forest fails if it has fewer combined pairs than map tasks
- [1241](algorithms/bug-1241-alternating-colliding-names.md): Two colliding names that alternate fail an accepted job

## memory (33)

**Invariant.** No input or request takes a process past its memory budget.

- [45](memory/bug-45-catalog-columns.md): Retained wide k-means jobs crash every coordinator
- [46](memory/bug-46-resident-memory.md): Workers of 256 MiB exceed their budget
- [47](memory/bug-47-upload-offers.md): Upload offers within every limit crash the coordinators
- [48](memory/bug-48-input-expansion.md): One input kills one worker after another
- [49](memory/bug-49-parquet-footer.md): The Parquet export of a wide result crashes every worker
- [50](memory/bug-50-download-heap.md): Concurrent downloads crash a worker
- [51](memory/bug-51-task-splits.md): With unequal workers, a matching crashes the smaller one
- [52](memory/bug-52-wide-jobs.md): Concurrent jobs with many columns crash workers
- [53](memory/bug-53-request-expansion.md): One invalid request crashes the leader
- [54](memory/bug-54-client-download-memory.md): `batch` runs out of memory on a client of 1 GiB
- [174](memory/bug-174-long-column-names.md): Long column names crash workers
- [190](memory/bug-190-concurrent-requests.md): Concurrent submissions crash the leader
- [215](memory/bug-215-concurrent-job-lists.md): Concurrent job lists crash the leader
- [253](memory/bug-253-wide-recovery.md): Recovering wide jobs crash their host
- [254](memory/bug-254-slow-request-body.md): A slow request body blocks all large submissions
- [256](memory/bug-256-replaced-offer.md): A replaced offer bypasses the catalog's budget
- [309](memory/bug-309-wide-attempt-updates.md): Attempt updates of wide inputs exhaust the heap
- [540](memory/bug-540-wide-inspections.md): concurrent inspections of wide Parquet files exhaust the heap
- [541](memory/bug-541-part-reads.md): remote reads of parts exhaust their holder's heap
- [542](memory/bug-542-many-parts.md): concurrent jobs with many parts crash their hosts
- [543](memory/bug-543-small-driver-host.md): a driver that was planned for large workers crashes a small host (partly open)
- [544](memory/bug-544-large-table-metadata.md): wide or large Delta tables crash workers or exceed their budget (partly open)
- [545](memory/bug-545-json-lines-members.md): one JSON Lines file crashes one worker after another
- [546](memory/bug-546-oversized-stage-messages.md): a stage's message exceeds 8 MiB
- [547](memory/bug-547-mapped-snapshot.md): a backup takes a TLS coordinator past its budget
- [691](memory/bug-691-slow-downloads-block-jobs.md): slow downloads block a job with many columns or files (open)
- [692](memory/bug-692-wide-jobs-refuse-downloads.md): wide jobs lower a worker's limit of downloads from about 60 to 4 (open)
- [724](memory/bug-724-downloads-beside-jobs-exhaust-heap.md): slow downloads beside a wide job exhaust the heap
- [801](memory/bug-801-parquet-downloads-exhaust-heap.md): Slow Parquet downloads of long names exhaust the heap
- [802](memory/bug-802-downloads-stall-wide-attempts.md): One slow download stalls wide jobs (open)
- [921](memory/bug-921-row-group-buffer-refuses-wide-jobs.md): A download's row group buffer delays wide jobs
- [922](memory/bug-922-download-fails-accepted-jobs.md): A slow download fails accepted jobs
- [1401](memory/bug-1401-wide-parquet-download-is-quadratic.md): A second Parquet download of a wide result takes minutes

## admission (32)

**Invariant.** A job that cannot fit is refused, and an accepted job fits.

- [56](admission/bug-56-listing-disk-deadlock.md): Jobs deadlock between the disk queue and the listing budget
- [58](admission/bug-58-replan-for-workers.md): An accepted job fails for task memory that it does not need
- [61](admission/bug-61-planned-maintenance.md): Planned maintenance fails an accepted job
- [62](admission/bug-62-needless-room.md): An accepted job fails for room that it does not need
- [76](admission/bug-76-plan-vertex-margin.md): `plan` accepts jobs that the cluster refuses
- [96](admission/bug-96-admission-counts-down-workers.md): Admission counts workers that are down
- [98](admission/bug-98-admission-counts-drained-workers.md): Admission counts drained workers that were stopped
- [147](admission/bug-147-unequal-cores.md): The loss of the worker with many cores fails an accepted job
- [173](admission/bug-173-upgrade-limits.md): An upgrade fails a job that larger workers could run
- [220](admission/bug-220-load-on-full-disks.md): A load that does not fit outlasts the wait timeout
- [258](admission/bug-258-third-replica-space.md): A result is published on two machines while a healthy third has no room
- [265](admission/bug-265-result-manifest-size.md): A job whose manifest exceeds a log entry fails at its end
- [273](admission/bug-273-result-name-bytes.md): A forest that repeats a long name outgrows its plan
- [274](admission/bug-274-publication-entry-size.md): A publication that repeats the acceptance exceeds a log entry
- [276](admission/bug-276-inspect-admission.md): `inspect` accepts inputs that the cluster refuses
- [281](admission/bug-281-holder-bytes.md): Admission counts retained results as free space
- [282](admission/bug-282-packed-result-size.md): A job is refused for a planned result three times its size (partly open)
- [321](admission/bug-321-manifest-limit.md): The limit on a result's manifest refuses jobs
- [322](admission/bug-322-replan-repeats-rounds.md): A job that is planned again repeats its committed rounds
- [528](admission/bug-528-disk-admission-ignores-zones.md): Disk admission and the check ignore zones
- [566](admission/bug-566-plan-omits-rounds.md): `plan` prints too few rounds, and a matching ignores `--max-rounds` above 64
- [603](admission/bug-603-narrow-stage-takes-the-core.md): A long task of a narrow stage takes the core from a job of equal priority
- [641](admission/bug-641-drain-ignores-waiting-job.md): A drain ignores a job that waits for `worker://` parts
- [642](admission/bug-642-disk-size-fixed-at-start.md): Admission uses the disk space of each worker's start
- [644](admission/bug-644-side-names-in-disk-plan.md): The disk plan omits the names of `--previous`
- [646](admission/bug-646-drain-fails-job-that-waited.md): A drain fails an accepted job that had waited for its input
- [647](admission/bug-647-drain-refuses-loading-job.md): A drain refuses an earlier job that is loading
- [1071](admission/bug-1071-input-blocks-result-replica.md): Another job's input keeps a result from its third machine
- [1042](admission/bug-1042-upgrade-fails-accepted-matching.md): The upgrade from 4.0.0 fails an accepted job with `--maximize-pairs`
- [1111](admission/bug-1111-long-name-refuses-components.md): One long name refuses a job with `--list-components`
- [1171](admission/bug-1171-replan-ignores-returned-machines.md): A new plan ignores machines that have returned
- [1362](admission/bug-1362-full-disks-fail-accepted-job.md): Full disks fail an accepted job (partly open)

## interfaces (29)

**Invariant.** Commands, clients, alerts and the web page do what the manual says.

- [18](interfaces/bug-18-retention-suffix.md): `--retention 1M` means one minute
- [79](interfaces/bug-79-pickled-error.md): `WinnowError` cannot be unpickled
- [83](interfaces/bug-83-result-status.md): Status 400 for a job without a result
- [84](interfaces/bug-84-curl-retry.md): The documented `curl` commands fail after one status 503
- [85](interfaces/bug-85-web-page.md): Wrong plots, rounded totals and leftover content on the web page
- [93](interfaces/bug-93-missing-alerts.md): No alert fires for a dead coordinator or a night without any retained success
- [154](interfaces/bug-154-discarded-parameters.md): Python's `parameter` discards `parameters`
- [158](interfaces/bug-158-small-client-faults.md): Five small faults of the clients and the API
- [160](interfaces/bug-160-proxy-prefix-with-version.md): A proxy prefix with `/v1/` breaks redirects
- [185](interfaces/bug-185-no-alert-after-loss.md): No alert fires while the cluster has stopped for a lost catalog
- [222](interfaces/bug-222-node-configuration-errors.md): Configuration errors of a node exit with 1, or are accepted
- [228](interfaces/bug-228-configure-exit-status.md): `cluster configure` exits with 1 for an invalid value
- [283](interfaces/bug-283-undocumented-replies.md): Three replies differ from the manual
- [330](interfaces/bug-330-inspection-without-k.md): `inspect` requires `--k` beside another parameter
- [333](interfaces/bug-333-job-status-constructor.md): The changelog lacks a step for `JobStatus`
- [564](interfaces/bug-564-unfinished-export-rejected.md): Clients of 3.0.0 are rejected when they wait for an export
- [568](interfaces/bug-568-cancelled-wait-as-publishing.md): `explain` reports a cancelled wait as publishing
- [568](interfaces/bug-568-missing-vertex-unnamed.md): The id that the vertex table lacks is not named
- [568, in part](interfaces/bug-568-unreported-repetition.md): Repeated rounds are reported as `REPLANNED`
- [569](interfaces/bug-569-explain-blames-healthy-worker.md): `explain` and the page blame a healthy worker
- [570](interfaces/bug-570-page-defects.md): Four defects of the web page
- [571](interfaces/bug-571-errors-in-the-manual.md): The manual has errors and contradictions
- [623](interfaces/bug-623-python-starves-uploads.md): The Python client starves all but four uploads of a batch
- [626](interfaces/bug-626-offer-exceeds-request.md): Neither client can submit a shared input of about 45,000 parts
- [627](interfaces/bug-627-python-parquet-retry.md): Python gives up a long Parquet download at its second interruption
- [708](interfaces/bug-708-upload-hangs-after-fork.md): The Python client's upload hangs in a forked process
- [1028](interfaces/bug-1028-python-tls-underscore-host.md): Python cannot reach a TLS host with an underscore
- [1163](interfaces/bug-1163-python-rejects-numpy-options.md): Python rejects NumPy values as options
- [1164](interfaces/bug-1164-java-client-ascii-locale.md): The Java library fails obscurely in an ASCII locale

## local-output (26)

**Invariant.** An output replaces no input, and a result file is whole or absent.

- [4](local-output/bug-4-output-replaces-input.md): An output deletes or replaces an input
- [16](local-output/bug-16-overlapping-batches.md): Overlapping batches delete each other's files
- [23](local-output/bug-23-client-follows-another-job.md): `winnow run` writes another job's result
- [26](local-output/bug-26-replaced-initial-centers.md): A batch replaces centers before another job reads them
- [68](local-output/bug-68-renamed-initial-centers.md): A client error renames an active job's initial centers
- [97](local-output/bug-97-output-inside-input.md): An earlier result is read as input
- [104](local-output/bug-104-download-replaces-input.md): `winnow result` and Python overwrite their job's input
- [109](local-output/bug-109-run-leaves-other-files.md): `run` leaves files that describe the replaced result
- [122](local-output/bug-122-interrupted-renames.md): An interrupted `run` leaves neither result
- [151](local-output/bug-151-library-output-joins-input.md): The libraries write a result into its input
- [153](local-output/bug-153-nightly-replaces-centers.md): `nightly.py` replaces centers before another job reads them
- [182](local-output/bug-182-moved-initial-centers.md): Interrupted renames leave a job's initial centers in `_previous/`
- [214](local-output/bug-214-hung-input-blocks-download.md): A hung input mount blocks the download of a result
- [234](local-output/bug-234-result-replaced-during-batch.md): A result that is replaced during a batch gets a wrong digest
- [235](local-output/bug-235-hung-mount-blocks-batch.md): One hung input mount blocks a whole batch
- [246](local-output/bug-246-extra-table-of-run.md): `batch` leaves the extra table that `run` wrote for another type
- [259](local-output/bug-259-python-directory-sync.md): A finished Python download does not survive a power loss
- [268](local-output/bug-268-stalled-input-link.md): A batch moves or deletes a file that a stalled input reads
- [269](local-output/bug-269-moved-extra-table.md): A batch lists and deletes a table that `run` has moved
- [278](local-output/bug-278-many-hung-inputs.md): Many inputs on a hung mount delay a batch for minutes
- [291](local-output/bug-291-skipped-input-listing.md): A hung input hides the centers of a later job
- [292](local-output/bug-292-stale-result-beside-hung-input.md): A job with a hung input keeps its earlier result in place
- [304](local-output/bug-304-stale-result-beside-hung-centers.md): A job with hung centers keeps its earlier result in place
- [314](local-output/bug-314-unreadable-input-link.md): A batch deletes a file that an unreadable input links to
- [525](local-output/bug-525-result-overwrites-side-input.md): A result overwrites a side input
- [1333](local-output/bug-1333-side-input-named-like-a-renamed-result.md): Bugs 1333 and 1334: A side input named `NAME.csv.previous` is deleted or moved

## credentials (15)

**Invariant.** A revoked credential opens nothing, and no secret is printed.

- [40](credentials/bug-40-revoked-token-worker.md): A worker that missed a token rotation serves the revoked token
- [41](credentials/bug-41-open-request.md): An open request outlives its revoked token
- [42](credentials/bug-42-old-authority.md): `credentials promote` keeps the old authority
- [43](credentials/bug-43-credential-in-error.md): A credential with a line break is printed
- [44](credentials/bug-44-marker-link.md): A marker link shows whether a path outside the roots exists
- [73](credentials/bug-73-stale-coordinator.md): One coordinator with old credentials fails every command
- [74](credentials/bug-74-unchecked-credential-files.md): `credentials check` passes with files from which a node cannot restart
- [115](credentials/bug-115-missed-promotion.md): A node that missed a promotion accepts the revoked token
- [116](credentials/bug-116-python-token-in-error.md): The Python client prints a token with a second line
- [177](credentials/bug-177-running-worker-promotion.md): A running worker that missed a promotion accepts the revoked token
- [194](credentials/bug-194-old-tls-session.md): A running Java client still trusts a removed authority
- [227](credentials/bug-227-expired-certificate.md): Running nodes load an expired certificate
- [537](credentials/bug-537-idle-connections.md): Idle connections lock clients out of an HTTP port
- [538](credentials/bug-538-world-readable-data.md): Every local user can read blocks, logs and backups
- [539](credentials/bug-539-revoked-token-accepted.md): A node that is cut off or restarted accepts a revoked token

## old-directories (16)

**Invariant.** A file counts as a replica only if it belongs to this catalog.

- [164](old-directories/bug-164-upgraded-catalogs.md): Two upgraded catalogs are not told apart
- [229](old-directories/bug-229-foreign-block-as-replica.md): A block of another earlier catalog passes for a replica
- [242](old-directories/bug-242-quarantine-exceeds-cap.md): Quarantined files exceed the input-fraction cap
- [251](old-directories/bug-251-deleted-quarantine.md): The space of a deleted quarantine counts twice
- [285](old-directories/bug-285-bound-foreign-directory.md): A restored catalog accepts the bound directory of another one
- [302](old-directories/bug-302-clock-skew-at-upgrade.md): A wrong clock under 2.0.0 blocks the upgrade
- [311](old-directories/bug-311-foreign-directory-without-sample.md): A restored catalog accepts a foreign directory that sends no sample
- [334](old-directories/bug-334-quarantine-after-old-backup.md): Restoring a backup of 2.0.0 leaves later results in quarantine
- [337](old-directories/bug-337-moved-directory-after-restore.md): A restore rejects directories that were moved since the backup
- [347](old-directories/bug-347-concurrent-foreign-job.md): A directory of another upgrade passes if a job ran at the same time
- [359](old-directories/bug-359-second-legacy-directory.md): A second directory of another 2.0.0 catalog is accepted
- [360](old-directories/bug-360-drain-beside-foreign-replicas.md): A drain copies a block on which two foreign holders agree
- [K8](old-directories/bug-k8-displaced-result.md): another catalog's copies hide an old result
- [962](old-directories/bug-962-unregistered-worker-fails-client.md): An unregistered worker fails a client for good
- [K42](old-directories/bug-k42-quarantine-blocks-purge.md): Quarantined files block the replica that their purge requires
- [1043](old-directories/bug-1043-upgrade-on-full-disk.md): A worker with a full disk exits at the upgrade

## input-fraction (14)

**Invariant.** No machine holds more of a job than its cap.

- [99](input-fraction/bug-99-stopped-worker-cap.md): Repair forgets the files of a stopped worker
- [187](input-fraction/bug-187-uncharged-unreadable-files.md): Unreadable files are not charged against the cap
- [196](input-fraction/bug-196-uncharged-undeleted-files.md): Files whose unlink failed are not charged against the cap
- [197](input-fraction/bug-197-planned-driver-change-cap.md): A later driver forgets the files of a stopped worker
- [255](input-fraction/bug-255-incomplete-files.md): An incomplete file whose unlink fails is not charged against the cap
- [552](input-fraction/bug-552-grants-of-a-wide-load.md): Load attempts fail on 1,000 workers without a fault
- [555](input-fraction/bug-555-capped-upload-with-three-replicas.md): A capped upload with three replicas stalls
- [565](input-fraction/bug-565-reported-peak-above-cap.md): The status reports a peak above the cap
- [602](input-fraction/bug-602-admission-counts-full-machines.md): A successor accepts a job that cannot run beside stopped workers
- [note](input-fraction/replan-page-exceeds-buffer.md): After a replan for fewer machines, a stored page exceeds a task's buffered records
- [1001](input-fraction/bug-1001-added-machine-refuses-job.md): Another machine, or a larger fraction, refuses a job that fitted
- [1002](input-fraction/bug-1002-load-counts-down-machines.md): A load divides the cap among machines that are down
- [R8](input-fraction/bug-r8-missing-route-passes-for-exit.md): A missing route passes for a worker's exit
- [1242](input-fraction/bug-1242-pairs-stored-in-last-round.md): Combined pairs stay stored while the names are resolved

## waits (14)

**Invariant.** A wait measures the thing that it waits for.

- [529](waits/bug-529-wait-runs-without-a-leader.md): an accepted job failed while the coordinators waited for a resume
- [533](waits/bug-533-reload-abandoned.md): a job failed with `INPUT_LOST` beside its intact source
- [548](waits/bug-548-merge-waits-per-lost-worker.md): a merge waited 4 s for each silent worker in turn
- [556 and 572](waits/bug-556-waiting-readers-block-rerun.md): waiting readers blocked a rerun or a reload
- [558](waits/bug-558-retries-ignore-wait-timeout.md): retries ignored `wait-timeout`
- [710](waits/bug-710-submit-fails-but-job-runs.md): `submit` fails during a pause of workers, and its job runs
- [941](waits/bug-941-restarted-rack-repeats-its-load.md): A rack that restarts with the driver repeats its finished load tasks (open)
- [1029](waits/bug-1029-table-listing-counts-no-progress.md): A listing on S3 counts no progress
- [1344](waits/bug-1344-staggered-restart-fails-job.md): A slow restart of the whole cluster fails accepted jobs
- [1361](waits/bug-1361-repairs-postpone-input-lost.md): Repairs of other blocks postpone `INPUT_LOST`
- [1431](waits/bug-1431-deadlock-resolver-ignores-restart.md): The disk deadlock resolver fails a job during a restart
- [1432](waits/bug-1432-failover-ends-restart-wait.md): A failover during a restart fails waiting jobs at once
- [1433](waits/bug-1433-reload-on-full-disks.md): A reload on full disks fails the job with `INPUT_LOST`
- [1434](waits/bug-1434-disk-wait-shortens-next-timeout.md): A wait for disk space shortens the next timeout
