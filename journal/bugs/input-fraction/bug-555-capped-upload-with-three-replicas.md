# Bug 555: A capped upload with three replicas stalls

**Found by** a model tester.

**Symptom.** On a healthy cluster, the job stayed `LOADING` for `wait-timeout`, and was refused for a lack of workers. `plan` printed too small a fraction for it.

**Cause.** `UploadCap` and `LoadCapacity` assumed two replicas beside the uploaded chunks, spread over all machines.

**Fix.** They count the replicas of the job, and the machines outside the largest zone. The job is refused as soon as it waits, and `plan` counts the third replica.
Deleting the chunks before the acceptance would let it run, but a lost block would then need a second upload.

**Tests.** The two upload cases of `ReplicaAdmissionTest` fail without the fix. The script passes: the job is refused after 2 s.
