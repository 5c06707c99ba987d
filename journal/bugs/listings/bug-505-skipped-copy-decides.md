# Bug 505: A paused or busy holder decides which copy is read

**Found by** a model tester (K11).

**Symptom.** With two differing copies of a part, a job was refused, or succeeded with either copy, depending on which holder was paused or busy with another job.

**Cause.** `WorkerPartListing` took proof that an input is complete for proof that its copies are equal, and skipped a holder whose checksum was late by 3 s.

**Fix.** The comparison has no timeout any more. It skips a holder only if that is silent, degraded or cannot read its copy, and only with a seal, a removal or an earlier driver's comparison.
An exact `--min-records` skips a worker only with `--worker-parts copies` or `distinct`. An earlier comparison no longer covers a holder that has appeared since.
Generated nights set `copies`, so they still survive a dead machine, and checksum no copy.

Two contents that are sealed as one version and shard remain possible if one holder is silent. They are refused whenever both seals are seen.

**Tests.** `SourceScenarioTest.comparesTheCopyOfABusyHolder` and `waitsForTheCopyOfASilentHolderDespiteTheExactRecordCount`. The variants `counted` and `busy` of the script exit with 0.
Tests that skipped by a count alone now have a seal or the mode `copies`.

**Cost.** In the default mode, an unsealed job with an exact count now waits for a dead worker, and is refused after `wait-timeout`. Any job in that mode waits for a busy holder's checksums,
and a sealed one waits for a healthy worker's hung mount until that call times out, which takes up to 30 s.
