# Bug 961: an abandoned replacement evicts the original after a partition

**Open.** A model that tested the fix of bug 901 found it on real processes, in 3 of 3 runs. It came with the stored replacements of bug 706; b6e0910d passes.

**Trigger.** Among five coordinators, only one that is cut off adopts a replacement. The operator abandons that replacement and restarts the original, which becomes `UP`.
When the partition heals, all others reject the original. With two more down, no leader is elected. No job is lost, and another restart of the original repairs it.

**Cause.** The provisional entry spreads to the other coordinators, and a predecessor that has its floors no longer announces itself.

No fix has been tried, and no test shows it yet. The fix of bug 706 stays, because accepting a replaced process could lose a job.
