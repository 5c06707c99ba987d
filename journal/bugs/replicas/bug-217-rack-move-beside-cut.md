# Bug 217: A cut rack keeps a result out of every other rack

**Found by** the model that fixed [bug 172](bug-172-degraded-publication.md), when it tested a documented limit on real processes.

**Symptom.** Racks a, b and c had 4, 2 and 2 workers. A result was published in a while all three were separated. Then a and b reached each other again,
but no replica moved in 120 s, and killing rack a gave `RESULT_LOST`. With all paths restored, the move took 2 s.

**Cause.** The leader suspended all moves between racks while any broken path had no relay.

**Fix.** Reachability is decided for each block. A move starts if a holder reaches a worker of another rack, and only such a worker is chosen for it.

**Cost.** None was measured.

**Test.** `RackSpreadTest.movesAReplicaToASecondRackWhileTheThirdIsCutOff` failed without the fix.
On real processes the move now took 1 s, and the job showed no loss 40 s after rack a was killed.

**Not changed: publication in one rack.** Without any fault, on racks of 6 workers and 1, all 10 jobs with input fractions from 0.55 to 0.9 published their blocks in the large rack.
The leader had moved a replica 0.13 to 0.30 s later; the results had 9,999 rows. Neither the 2 jobs without a cap nor 14 jobs on two racks of 4 did so.
The likely cause, which was not traced, is that accepted input fills the cap of the small rack until the publication, so waiting for that rack would stall the job.
Losing the large rack before the move would lose the result. The guarantees cover machines, and for racks only the move.
