# Bug 343: one replaced disk stops five coordinators for a loss that did not happen

**Found by** a model tester of the [fix of bug 320](bug-320-loss-assessed-once.md), which caused it.

**Symptom.** Four coordinators restart without the fifth. One of them is down while the fifth rejoins and then gets a new disk. After the
next restart of all, submissions get 503 with "Those were confirmed", although the catalog has every job.

**Cause.** The acknowledgement of the omission was lost with the fifth's disk. The stale holder therefore made the fifth archive its log, and
`SupersededLog.reassessArchives` counted the other three records of that omission as proof.

**Fix.** A member stores each acknowledgement of its own omission that a peer has recorded. It reads the peers' reports before it takes its
floors, so a new disk has the acknowledgement before its first entry. The log is then not archived at all.

**Rejected, by reading.** Counting only pending omissions would bring back bug 320, because a peer clears its omission as soon as it sees the acknowledgement.

**Test.** `StaleOmissionTest.reportsNoLossIfAnEarlierDiskAcknowledgedTheOmission` failed without the fix.

**Script.** It exits with 0: no archive exists, and a submission succeeds.

**Cost.** One more small synced write on such a new disk.
