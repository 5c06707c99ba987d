# Bug 1082: `cancel --request-id` omits the replacement that it cancels

**Found by** a model that reviewed the replacement of jobs.

**Symptom.** The command listed only the earlier job.

**Cause.** A pending replacement loses the request id when it ends, and the command listed the jobs afterwards.

**Fix.** The command notes the pending replacements before it cancels, and reads their status by job id.

**Test.** `ResubmissionIT.cancelListsThePendingReplacement`.
