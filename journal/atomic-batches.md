# One request and one log record per batch

## Problem

A night of 40 jobs took a declaration, 40 submissions and 40 long polls that each repeated twice a second. Every submission was a log entry, and the CLI paced them four at a time
because 40 TLS handshakes at once delayed the first job. A client that died halfway left half a night. The first drivers also chose their [width](job-parallelism.md) before the leader knew of the other jobs.

## Decision

`POST /v1/batches/submit` logs the run and up to 512 submissions as one `SubmitBatch` record, in fragments above 500 KB. `POST /v1/jobs/wait` follows all of them.

| A night of 40 jobs | Before | Libraries and `nightly.py` | `winnow batch` |
|---|---|---|---|
| Requests that change the catalog; log records | 41 | 1 | 2 |
| Polls in flight | 40 | 1 | 1 |

The CLI still declares its run first. It moves the earlier results to `_previous/` before it can list the inputs, because some of those files are initial centers,
and a cluster with a full catalog must refuse the batch before that.

- **Atomic means one record, not one verdict.** Each job gets the outcome that `POST /v1/jobs` would give. Refusing the whole night for one conflicting request id would let one job stop the others.
- **A late job is declared, and submitted separately.** The design had created such a job with a digest of its offer, and without a driver until the offer followed. That needs a new job state and a timeout,
  and gains nothing: if the client dies, the job cannot run either way. A declared job is already counted in the totals and covered by a cancellation. So the request has the jobs whose
  local listing ends within 3 s and fits 4 MiB. A job that `--retry-failed` must delete first also follows separately in the CLI.
- **The comparison of a repeated submission gets 2 s** within the batch's reply. After that the job's outcome is `CLUSTER_UNAVAILABLE`, and the client repeats that one submission, which joins the running check.
- **A reply to a wait has only the jobs that ended it.** With all statuses in each reply, 512 jobs would cost 131,000 statuses under the catalog's lock. The client asks for all of them twice a second.
- **A job that uploads leaves the shared poll,** because it would end every wait at once. It needs requests of its own anyway.
- **The libraries return futures and run the uploads themselves.** My first interface had a blocking call per job, which stalls the other jobs' uploads until they time out if a program calls it in a loop.

The design's `JobAssignment.lister` and `firstGroupIndex` were not needed: drivers derive the lister from their view.

## Versions

Every response has `Winnow-Version`. Release 3.0.0 sends none, so a missing header must count as an earlier release. But a proxy's own error page has none either, and neither has a response
that was cut inside its headers. So the header is required only with status 200 or 400, and in Java only once the body's first byte has proven the headers complete.
The check follows the request, so a cancellation still takes effect on an earlier release.
