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
A changed permission or hard link, or an identical second export, refuses the attach. A worker that the job skipped, or that held no part and does not
answer now, is assumed to have no new part. An export that has deleted its old parts and written no new one yet counts as gone.

## Related findings

**Earlier results beside unresponsive centers.** `batch` left them in place, because the centers might link to them. They are now renamed to
`NAME.csv.previous` at the start, and back just before the submission. A link that dangles meanwhile still resolves by name. If the centers stay
unreadable and the job ends without a result, the files are renamed again, and the next batch takes them back.

**A delayed `configure` lowered the retention.** A recorded request, replayed after a later change, was applied. Comparing the old values would not
help, because the later change typically restores them. A list of request ids needs a bound. The settings therefore have a version, which a change names.

**`result` overwrote the former target of a relinked input.** Recording every target would put a listing in the catalog. Keeping every overwritten
file would fill `_previous/` each night. Downloads now refuse an existing file of a possible age and size if a link of the input is newer than the job's start.
A link that was deleted, not replaced, leaves no such evidence.
