# Bug 526: A zone with few workers fails accepted jobs

**Found by** a model tester.

**Symptom.** Under a cap, an accepted job failed with `INSUFFICIENT_WORKERS` after most of a zone had died, or its first worker had joined or returned. Meanwhile input blocks kept one replica.

**Cause.** A zone counted with one worker that was up, and a durable block could get its next replica only in a second zone.

**Fix.** After 12 s without capacity, no commit of an accepted job waits for a second zone (`Placement`). That is an exception to the promise that a block is in two zones before the log refers to it.
Each replica still goes to a second zone that is reachable and has room. The driver copies the confined blocks once one has, and after the publication the leader does. A block never loses its second zone to a move or a deletion.
A block that the log already references gets its replica count in one zone at once, because a job whose rounds progress never stalls. An export driver starts in the relaxed state. The acceptance is unchanged.

**Cost.** Each driver of such a job waits 12 s once. A healthy job has no new message.

**Tests.** `ZoneShortageTest` and `CorrelatedLossSeedTest.zoneWithOneSurvivorFailsNoJob`. Without the fix, the jobs of the former failed, and the input kept one replica. The five scripts pass.
A temporary simulation drew 400 clusters and jobs with partial losses, cuts in one or both directions, and full zones. Every job that survived the loss of the whole zone also survived those.
