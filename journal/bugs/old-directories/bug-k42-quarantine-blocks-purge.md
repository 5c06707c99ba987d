# K42: Quarantined files block the replica that their purge requires

**Found by** a model review, as a known issue of release 4.0.0.

**Symptom.** Under a small input fraction, quarantined files kept a result from its third replica, and `cluster purge-quarantine` refused because the result was under-replicated.
An unfinished job that waited for the purge could be refused in the same way, and that wait has no timeout.

**Cause.** The purge required a check without any fault, in the command and again in the leader.

**Fix.** Only the leader decides. A missing replica prevents the purge if the block has none, if its count is unknown, or if too few machines are up for another.
In all other cases the block has a replica with the catalog's checksum, and the purge may be what makes room. Drivers report the fewest replicas of their blocks for that.

**Rejected.** A purge that spares the files of under-replicated jobs would spare exactly those that count against their cap.

**Tests.** `ResultMigrationTest.purgesAQuarantineThatBlocksTheThirdReplica` and `purgesQuarantinesThatBlockTheSecondReplica`, and `PromisedReplicaTest.underReplicatedInputPreventsAPurgeOnlyIfABlockIsLost`.
