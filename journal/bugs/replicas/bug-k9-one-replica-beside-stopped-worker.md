# Bug K9: A result block keeps one replica beside a stopped worker (open)

**Found by** a model reviewer of the tests.

**Symptom.** Two of four machines are down, and a third has a stopped worker whose input blocks fill its share of the cap. A result block keeps one live replica until that worker returns or is removed.

**Cause.** The only possible copy would break the cap, which counts the files of a stopped worker.

**Fix.** None. The suggested reserve would have to keep room for the whole result on every machine, since any two may be the last ones. That would refuse every job whose result exceeds the cap. It was not built.

**Tests.** `ExportReplicaTest.addsASecondReplicaWhileAWorkerWithInputStaysStopped` is expected to fail.
