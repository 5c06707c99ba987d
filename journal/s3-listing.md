# Listing S3 in parallel, 200,000 parts, and expired tokens

## Problem

A listing paged through every key under the glob's literal prefix, 500 at a time, and at least twice. `region=*/day=364` selects 200 of 73,000
objects, and took 606 sequential requests. An input could have 100,000 files and 6 MiB of names, which is 40,000 S3 objects. Two seconds of `ExpiredToken` ended every job.

## Listing

| Option | Verdict |
|---|---|
| Walk every directory with a delimiter | Not built. 73,000 directories of one object take 73,000 requests instead of 73 |
| Page without a delimiter, and skip a pruned directory with `start-after` | Not built. It still takes one request per large pruned directory |
| Request a page without a delimiter first, and decide from it (**chosen**) | A small input takes one request, as before |

If the first page is mostly in at most 8 selected subdirectories, the directory is listed with a delimiter, and each selected subdirectory gets the same
treatment. A pruned directory is still reported to the pattern, so `_temporary` and table logs are found. Otherwise the remaining keys are cut into ranges
at guessed boundaries: the two digits before the first character that varies in the page are counted up. A wrong guess costs a request and changes no result.
Ranges are used only if the page ascends and a probe shows that the server honors `start-after`.

The table has one forest job on 2 workers of 1 GiB, which shared 3 cores with `MockS3Server` at 30 ms per request. The runs alternated, and the digests were equal.

| `region=*/day=364` | Listings | Reads | Job, s |
|---|---|---|---|
| Before | 606 | 402 | 24.1, 23.2, 23.2 |
| After | 415 | 201 | 2.1, 2.2 |

The third new run was lost to the timeout of my script. By the request counts, the listing accounts for about 17 s of the gain, and [reading ahead](s3-requests.md) for the rest (derived).
Half of the requests are the second scan, which proves that no export committed during the first.

## 200,000 parts

The limits are now 250,000 files and 48 MiB, still at a 24th of the heap, so 200,000 objects with locations of 100 bytes need workers of about 20 GiB. The compressed listing must fit one
message, and keeps the limit of 6 MiB. An entity tag is 16 bytes of entropy, so that holds about 240,000 numbered objects (extrapolated), but only about 130,000 with a UUID each.
Sending a listing in pieces was not built. Upload offers are in the replicated log, and keep their limit.

A forest on 200,000 CSV parts of one edge each, with Spark's names, returned all 200,000 edges in 48 s on 2 workers of 24 GiB, at 0 ms per request.
It took 200,035 reads and 1,368 listings, where two sequential scans need 400 pages: wrong guesses and pages that run past their range are the price of the concurrency. The highest `VmHWM` was 461 MiB.

The cost is that a worker runs fewer listings of over 64 KiB at once, because it reserves for the largest: 2 instead of about 15 at 64 GB (derived).

## Expired tokens

`ExpiredToken` is now retried with the credentials file read again, and then becomes `CREDENTIALS_EXPIRED`, which the driver retries until `wait-timeout` without holding memory.

- The response to `HEAD` has no body, so an export saw only status 400, and failed as not allowed. With a session token, that status now counts as expiry.
- The old code, `INPUT_NOT_ALLOWED`, was also what lookups above the input's directory ignore. An expired token could therefore have hidden a table's log from them. This was found by reading.
- Roles, containers and instance metadata are still no sources of credentials. They could be tested only against mocks, and a process that rewrites the file covers them all.
