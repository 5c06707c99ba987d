# Bug 234: a result that is replaced during a batch gets a wrong digest

**Found by** a model tester of reruns and outputs.

**Symptom.** `run` wrote into the directory of a batch that still waited for a late export. The manifest had the digests of the replaced tables, or the batch renamed the new centers.

**Cause.** The batch assumed that its lock excluded every writer.

**Fix.** At its end it takes the lock of `run` and compares each table's version, and then its digest. A replaced table gives `OUTPUT_CHANGED`, and replaced centers stay. Locking `run` out would block an operator for hours.

**Tests.** `LocalOutputTest.reportsAResultThatIsReplacedBeforeTheBatchEnds` and `leavesCentersThatReplacedThoseOfARefusedJob` failed first. All three variants of the tester's script exit with 0.

**Cost.** An equal table also counts as changed if it is Parquet or was hashed in segments. A table that a consumer has moved away does not.
