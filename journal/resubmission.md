# Repeated submissions after the input has changed

## Problem

A request id and equal options attached a submission to the earlier job, whatever had happened to its input. After an export was
corrected, a rerun of the night exited with 0 and delivered the old result. Only a job that was still uploading compared anything.
The catalog forgot the offer at acceptance, and never had the listing of a shared, S3 or `worker://` input.

## Decision

The driver digests each listing as it arrives (`SourceIdentity`), and the acceptance logs it. The leader compares a fresh listing with it
in one place, `AttachmentCheck`, so raw HTTP clients are covered too. `SourceComparison` holds the rules and does no I/O.

- A digest is the sum of a hash of each file's location, size and version, plus the sum of change times. So it does not depend on order, and a
  client's offer, which already has that sum, compares with a worker's listing. Workers return only the digest; no file list reaches the leader.
- A `worker://` input has one digest per holder, and the smallest number of copies of any part. `ListingDigest` could not serve: it covers names and
  sizes, so that another copy of a part matches, and a correction of equal size would match too.
- Each submission has a random `submission_id`, which the job keeps. A retry of the creating submission lists nothing. A retry of another one joins
  its running check, because clients abandon their first attempt after 2 s.
- A partly deleted input has changed: deleting a wrong part is a correction. Missing evidence gives 503, never the old result.
- A job of an earlier release attaches only if its input is gone. Its file and byte counts would miss a correction of equal size.

## Options

| Option | Result |
|---|---|
| A log entry for the listing, before the load | Built first. It cost every job one more commit. The extra message also shifted two seeded simulations (`LargeLoadTest`, `PlannedDriverCapTest`), which is how the cost was noticed |
| The identity in the acceptance; the leader asks the driver of a loading job | Chosen: no entry and no message on a job's normal path |
| Restart the load on every repeated submission | Not built. It discards up to hours of loading, and a client that polls by submitting never finishes |
| Compare in the clients | Not built. They cannot see S3 or `worker://` inputs, and three implementations would be needed |
| Compare contents | Not built. An identical second export would attach, but every rerun would read the whole night |
| `retry_failed` as a member of the submission | Not built. A delayed duplicate would replace a later job. Clients instead cancel, and detach or delete, by job id |

## What was not obvious

- A k-means job may start from its own result, so it changes its side input itself, and every rerun would have been refused. Trusting the path would hide
  centers that the user has corrected there. After a refusal, the client therefore downloads the result and compares the bytes, in either format.
  An S3 side input at the job's own output key is not compared.
- An offer lacks the files while their marker or another input is absent, which looked like a deleted upload. The client states `files_withheld`.
- A listing in progress may predate the correction, so it proves nothing. The first version waited for it, and gave 503 for as long as it stalled, which
  `CoordinatorNodeTest` showed. After 1 s the check now replaces that driver, which has loaded nothing, and attaches. A job without a driver needs no check.

## Cost and limits

A repeated `worker://` submission calls every worker once, 32 at a time. This was not measured on a large fleet; a listing per batch should replace it.
A changed permission or hard link, or an identical second export, refuses the attach. A worker that is down is assumed
to be unchanged. An export that has deleted its old parts and written no new one yet counts as gone.

## Replacement on the server

Release 4.0.0 let each client cancel and delete a job before it submitted the replacement, which destroyed accepted jobs ([bug 524](bugs/batches/bug-524-retry-destroys-accepted-job.md)).
Since 5.0.0 a submission names the job that it replaces. That id is the condition which a plain `retry_failed` member lacked: a delayed duplicate finds another job under the request id, and only attaches.

- The replacement is an ordinary job with the same request id in its entry, so markers, batch cancellation and fair sharing need no special case. Its status shows an empty id until the acceptance.
- `JobTable` moves the id while it applies the acceptance, so no further entry is needed, and no failover can fall between the two.
- Two refusals need both jobs' listings: an overwritten S3 side input, and lost parts. They are decided in that entry too. A check at the submission would race with the earlier job's export.
- A second client's replacement with equal options attaches to the pending one. Otherwise a scheduler that retries would restart the load each time.
- A replaced export continues, and the replacement's lease waits for it, even if that export has not asked for its own yet.

Clients still decide whether to ask, because only they can compare a local side input with the result.

## The history of a request id

The two refusals were patched five times (bugs 676 to 678, 722, 723 and 741), and a new tester broke each patch. All of them followed links between job entries, which can be deleted, and skipped a job that took the id at its submission.

**Invariant.** From its first job until it is free, a request id accepts no job that starts from a result of its earlier jobs, or that lacks a part which one of them read in the same directory tree from a worker that has since lost it. A seal or the exact record count waives the second condition.

`RequestHistory` has the latest accepted listing of each location, and each result with changes. The job that has the id stores it, and `JobTable.moveRequestId` is the only place that extends or moves it. So snapshots, backups and the catalog's budget need no new code.
The owner's own part is derived from its entry when it is needed. Releases up to 4.0.0 had no replacements on the server, so their catalogs need no migration.

| Option | Result |
|---|---|
| Links that skip a deleted job | Not built. The deleted job's listing is the evidence |
| A table by request id that outlives the id's last job | Not built. It needs its own expiry, and `winnow delete` is the documented way to free an id |
| Refuse a request id whose history is full | Not built. It would stop a scheduler that reuses one id with dated locations. The oldest entries stay instead, because the original command is the likeliest retry |
| One entry per output location | Built first. The model test refuted it at seed 144: the owner's result, which the client compares, hid an earlier one, which it does not |
| Guess from paths and times whether a local file is a result | Built first, and deleted after bugs 822 and 824. A result can be downloaded to any path at any time |
| The status lists the digests of the history's results, and clients compare | Chosen. A CSV file needs no download, so deleted results are covered. Parquet needs one download per result |

Three inferences are gone: that a common part name relates two directories, that a job which named another side input has overwritten the first, and that equal part names at another location end the search. The last one accepted a partial input after a job with a narrower glob.

`ReplacementModelTest` runs 2,000 seeded histories of 60 steps against a model that knows each file's content. It fails on a wrong acceptance, and on a refusal that the model does not find ambiguous.
Its clients download any result to any file. It runs once in the default `--worker-parts` mode, where it finds no refusal for lost parts ambiguous.
It runs again with `distinct` parts, two workers per machine, and some sealed jobs in the mode `copies`. Only there is one more refusal ambiguous: it names such a job, all of whose holders are lost.
That job has read a part of which no copy is left, and hashes do not show whether a distinct part has its content.

These pairs of situations cannot be told apart:

| Situations | Decision |
|---|---|
| All parts of a disk were deleted on purpose, or together with their worker's data directory | Gone, so the submission attaches |
| A part was absent during a replacement's listing because of a new export, or on purpose | Later jobs do not require it |
| A Parquet file is, or is not, a result that can no longer be downloaded | Refused, with a CSV copy as the remedy |
| A file was edited from a result, or no client can read it, and it is or is not the user's own | Accepted |

## Related findings

**Earlier results beside unresponsive centers.** `batch` left them in place, because the centers might link to them. They are now renamed to
`NAME.csv.previous` at the start, and back just before the submission. A link that dangles meanwhile still resolves by name. If the centers stay
unreadable and the job ends without a result, the files are renamed again, and the next batch takes them back.

**A delayed `configure` lowered the retention.** A recorded request, replayed after a later change, was applied. Comparing the old values would not
help, because the later change typically restores them. A list of request ids needs a bound. The settings therefore have a version, which a change names.

**`result` overwrote the former target of a relinked input.** Recording every target would put a listing in the catalog. Keeping every overwritten
file would fill `_previous/` each night. Downloads now refuse an existing file of a possible age and size if a link of the input is newer than the job's start.
A link that was deleted, not replaced, leaves no such evidence.

## Independent review

A model that did not write this design reviewed it. The invariant: a repeated submission attaches if, and only if, a new job would list the same files or none.
The trials used real processes, with different `worker://` parts on each worker.

| Trial | Before | Outcome |
|---|---|---|
| A part added on a worker that the job had skipped | The old result, as a success | Fixed |
| A rerun while the only holder of a part is down, with the other parts unchanged or deleted | 503 until that worker returned | Fixed |
| `chmod` on one part | `INPUT_CHANGED` | Not fixed; a known issue |
| Old parts deleted, nothing written yet | Attaches; refused once `_temporary` exists | A limit: it equals a source deleted after acceptance |
| One worker's part corrected, also while another worker is down | `INPUT_CHANGED` | Correct |
| The client killed with 9 of 40 jobs finished and 6 loading | Attaches to all 40 | Correct |
| Centers behind a link loop for two batches, then behind a link to the output | Renamed, kept, and used again | Correct |

**Skipped workers.** Refusing any part there would refuse every replicated input whose worker has returned. A sum of hashes cannot show a subset. So for a job that skipped
a worker, the workers also return 8 bytes per file, and each of the skipped worker's files must be on an unchanged holder.

**Workers that are down.** This is a trade-off. Among 2,000 workers one is nearly always down, so no batch could have been resumed. The other holders now decide,
and a correction that exists only on the worker that is down goes unnoticed. A worker that is unreachable but not declared down still gives 503.
That exemption was then limited to jobs with an input version, because it gave an old result under default settings. A new export changes the version, so a sealed night
resumes beside workers that are down. An unsealed one waits for the holder, and `winnow wait` and `winnow result` still reach its jobs.

**Permissions.** Ignoring the change time would miss a rewrite that keeps the size and modification time. Recording the mode would only make that rarer, and `chmod`
to the same mode would still be refused. Only contents can decide, and the load's digests depend on its splits. Until an input has a digest that does not, the refusal stays and names both causes.

**Cost.** Repeating a finished batch of 40 jobs on 16 workers, which shared 4 cores, took 2.4, 2.6 and 2.6 s with its downloads, and 5.5 to 6.0 s of the workers' CPU time.
That is 640 listings. At 2,000 workers it would be 80,000, which was not measured.

With the check disabled, all 9 cases of `ResubmissionIT` that were run fail. Without the renames, 3 cases of `LocalOutputTest` fail.
