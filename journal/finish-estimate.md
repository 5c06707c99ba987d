# Estimating when a night will finish

## Problem

Nothing answered "will it finish by 6?". A batch was only a naming convention of request ids, and the page guessed batches from idle gaps.

## Options

| Option | Outcome |
|---|---|
| The planner's cost model | Not built: it ranks plans of one job, and knows neither the other 39 jobs nor machines that differ by 2x |
| Extrapolate the job's own loading | Kept for a first run only. Rounds are taken as 0.6 of the load |
| Follow the previous run of the same name, from the last commit, scaled by input bytes | Kept: nights repeat, and the catalog already has the times |

The first version extrapolated from any loaded share. In a production night of 100 s it once predicted 28 more minutes, probably for a job whose
first load task had waited behind the large ones. It now needs a quarter of the tasks. The other estimates of that first run were off by
+82 s at 2 s, -46 s at 22 s, -31 s at 43 s, -7 s at 62 s and +2 s at 80 s.

## Retrying failed jobs

`--retry-failed` deletes a failed job and submits it again under the same request id. Keeping the old record would need a second id scheme, and
every total would have to skip superseded jobs. The cost is the failed job's history, so the command prints its reason code.

## The page on a follower

A browser drops the token on a redirect to another origin, so the page used to move to the leader, and froze when that died. Cross-origin
requests would need the browser to trust every coordinator's certificate. A follower now relays the page's requests instead.
