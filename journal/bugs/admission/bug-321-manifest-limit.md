# Bug 321: The limit on a result's manifest refuses jobs

**Found by** a model review of the limits in the guarantees. The refusal came with the fix of [bug 265](bug-265-result-manifest-size.md).

**Symptom.** No job of this size was run. These are the planners' figures for 160 and 2,000 workers, at three input fractions:

| Job | Planned result |
|---|---|
| 2 billion points, 5,000 centers, assignments by row number | 29 GB |
| 30 billion edges on 125 million vertices, with components | 3 GB; 5 GB with sparse ids |
| The same at the limits on integer vertex ids | 50 to 52 GB |

Results under 34 GB are never checked, so the first two jobs were not refused. But 2 billion assignments with string ids were, at sizes
whose manifest fits by the model of bug 265. Release 2.0.0 has the same limit on a log entry and no check, so by that model it completes them.

**Cause.** The estimate gave each block three random holders. The blocks of one task share theirs, which compresses much better.

**Fix.** The sample draws holders once per task. On 2,000 workers, refusals begin at:

| Worker ids | Before | After |
|---|---|---|
| `worker-17` | 298 GB | 440 GB |
| EC2 host names | 196 GB | 388 GB |
| UUIDs | 90 GB | 286 GB |
| 64 hexadecimal digits | 40 GB | 162 GB |

Each case of bug 265's table that fits is now below the limit, and the one that never fits is above it.

**Cost.** It is still an estimate. A job below the limit whose holders vary more fails at its end, as in 2.0.0.

**Tests.** Two cases of `ResultManifestLimitTest` failed without the fix.

**Left at the time.** A string id may have 1,024 bytes, and 2 billion of those need 2 TB. `acceptsTwoBillionAssignmentsWithTheLongestIds` was expected to fail.
Three changes were considered and not implemented. A larger entry needs larger Raft buffers, which are sized for a heap of 64 MiB. Better compression soon reaches
the limit of 8 MiB on a message. A manifest in several entries changes publication, repair and download, which each pass the whole list of blocks.

**Closed.** A manifest [may span several log entries](../../block-checksums.md#manifests-above-one-log-entry), and that test passes.
