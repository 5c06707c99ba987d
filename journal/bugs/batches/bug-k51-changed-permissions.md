# Bug K51: a repeated request id gets `INPUT_CHANGED` after `chmod`

**Found by** an earlier review. **Open**; no fix was built.

**Symptom.** A changed permission or hard link refuses the attachment, and `--retry-failed` runs the job again.

**Cause.** The inode change time is the only evidence of a rewrite that keeps the size and modification time.

**Possible fix.** Record a checksum of every file that does not depend on the load's splits, and read the input again when only change times differ. That adds a checksum to every load,
makes a Parquet load read its unselected columns, and needs the same checksum in both clients for uploads. The present refusal loses nothing, because a job is now replaced only once its replacement is accepted.

The other half of K51, the wait for an unsealed part's only holder, is necessary: a silent worker with the old part and one with a corrected part are indistinguishable.

**Tests.** `ResubmissionIT.attachesAfterAChangeOfPermissions` is expected to fail.
