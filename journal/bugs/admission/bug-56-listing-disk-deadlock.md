# Bug 56: Jobs deadlock between the disk queue and the listing budget

Found by the model testers of the history and stress areas.

## Symptom

After one restart of a driver's host, jobs with thousands of input files stayed `LOADING` without a timeout.

## Cause

A loading job keeps its disk reservation when it gets a new driver. The successor waited for its host's listing budget, whose holders waited for that disk space. Neither wait times out.

## Fix

A job acquires a driver slot, the listing budget and disk space in that order. A driver that queues for a listing has already discarded its load, and now releases its reservation (`DiskRelease`). It repeats that every second, because a failover can lose a release. The leader logs it only if the job has a reservation.

## Tests

`ListingQueueTest` timed out without the fix. Both scripts exit with 0.

## Cost

Such a job queues for disk space again, by its priority and age.
