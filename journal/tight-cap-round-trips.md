# Round trips of sparse graphs under a tight cap

## Problem

On 1,000 workers at fraction 0.02, four graphs of 0.7M to 4M edges ended after 15 to 16 s of a night of 20 s, although they compute for a few seconds. Their last tasks wait for hundreds of round trips.

## Method

The night's eight sparse graphs ran on 1,000 real nodes in virtual time, with a round trip of 10 ms, one seed and equal digests. A temporary patch summed each attempt's waits by caller.

| Change | Its own effect, in ms | Sum of the eight jobs, s |
|---|---|---|
| The digest used four threads with ranges of 4,096 rows, each with its own streams. Threads now need ranges of 32,768 | Digest of 2M edges: 4,790 to 740 | 41.0 afterwards |
| The union of a matching's vertex sets read state within the cap's limit for records, one run at a time | 700,000 edges: 3,121 to 733 | |
| A small window was refilled once two thirds were free, so a merge advanced by a third per round trip. A waiting reader now refills all windows of its task that are a quarter free | Merge of those edges: 5,227 to 3,157 | 34.8 with both |
| A remote block took two or three round trips. Its writer now gets enough of the borrowed records for a whole block, if that is at most half of them | Last merge of 600,000 vertices: 3,040 to 2,023 | 35.4 to 31.6, at a later commit |

Giving the writer up to three quarters gave 31.9 s. [An earlier attempt](where-the-time-goes.md#small-jobs-under-the-caps-floor) gave it a fixed share, which saves no round trip unless a whole block fits.
The refill applies to merges of at most 64 runs, because wider ones are limited by the CPU time of their credits. None of these was timed by itself on real machines.

## What remains

The slowest of these jobs still takes 460 to 560 round trips. A block of the result has about a sixth of the cap, and the next one starts only when it is confirmed.
Larger blocks would need capacity that the plan's worst case has reserved. Their results also make 10,000 of the 23,600 block files of the 37 smaller jobs.
