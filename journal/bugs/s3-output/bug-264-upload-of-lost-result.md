# Bug 264: An export that ends with RESULT_LOST leaves its upload open

**Found by** a model developer in the simulation, from a lead of the model tester of the clients.

**Symptom.** The job failed without aborting its multipart upload, whose parts S3 would keep and bill.

**Cause.** Only the failure of a task led to the abort. The wait timeout expires in the scheduler, and ended the driver at once.
A successor driver did not take over the logged upload while a block was missing.

**Fix.** During an export, the driver's first failure of any kind cancels the parts and aborts the uploads before the job ends. Only the part tasks wait for blocks.

**Cost.** If no worker can run the abort, the job fails one wait timeout later.

**Test.** Both cases of `ExportReplicaTest.abortsTheUploadOfALostResult` failed without the fix. The bug was not shown on real processes.
