# Bug K9: A result block keeps one replica beside a stopped worker (open)

**Found by** a model reviewer of the tests.

**Symptom.** Two of four machines fail after a publication, and a third has a stopped worker whose input blocks fill its share of the cap. A result block keeps one live replica until that worker returns or is removed.
The result was published on three machines, and `cluster check` reports it as under-replicated. No publication is affected: the simulation checks the replicas of each one.

**Cause.** The only possible copy would break the cap, which counts the files of a stopped worker. In the test, those have 259,872 of the 259,875 records that the machine may store.

**Why no general fix exists.** With two machines left, each must hold the whole result. No node can delete a stopped worker's files, so every machine would have to keep room for the whole result beside them.
A result above the cap has that room on no machine, and a smaller one only if admission refuses jobs that release 4 runs. The copy and P4 exclude each other here, and P4 is the user's own limit.

**Failed attempt.** `ShareIssuer` limited each worker of a small cluster to three quarters of its machine's share, which costs no capacity while a sibling is up. The stopped worker then held 194,904 records, and the result of 30,000 would have fitted.
The block still got no copy. The job was published before the driver noticed the stop, so no count was logged, and the next driver had to treat the machine as full.
Logging the counts of all workers at each publication would cover at most 16 workers, and results of up to a quarter of the share. That did not justify another placement for every capped job on shared machines, so the change was discarded.
Lending the export's buffers was not built: they have 18,562 records in the test, less than the result.

**Tests.** `ExportReplicaTest.addsASecondReplicaWhileAWorkerWithInputStaysStopped` is expected to fail. `addsASecondReplicaOnceAWorkerWithInputIsRemoved` checks the report and the remedy.
