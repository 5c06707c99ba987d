# Bug 117: A slow read error postpones the retry of intact files

Found by the model tester of the replica fixes.

## Symptom

Reads failed after 5 s each, for 40 s. Minutes after the recovery an accepted job ended with `INPUT_LOST`, and its intact input
was deleted.

## Cause

The pause between file scans was 100 times the duration of the scan, which included the retries of unreadable files.

## Fix

The scan starts again 10 s after its end.

## Tests

`HealthAgentTest.aBlockedFileScanDelaysNeitherTheProbesNorTheNextScan` times out when the proportional pause is put back. The
script exits with 0 for the input and for results.

## Cost

The existence checks of a worker with very many files take more than the former 1% of a core.
