# Bug 118: A disk that hangs during the file scan is never reported

Found by the model tester of the replica fixes.

## Symptom

The disk hung while the worker retried an unreadable file. The worker stayed `UP`, and its replicas counted.

## Cause

The scan ran on the thread of the disk probe, between two probes, so the last healthy probe was reported forever.

## Fix

The scan has its own thread.

## Tests

`HealthAgentTest.aBlockedFileScanDelaysNeitherTheProbesNorTheNextScan` has the probe report a fault while a scan blocks. It times
out if the scan runs on the probe's thread. The script exits with 0.

## Cost

One more thread per worker.
