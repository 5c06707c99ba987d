# Waiting for a late export

## Problem

An export that finished after the night's start left its job `REFUSED`. Worse, one without `_temporary` could be read half written.

## Who waits

| Option | Outcome |
|---|---|
| The client, before it submits | Rejected. It cannot see S3 or the workers' disks, and the page would not show the job |
| The job's driver | Rejected. A worker hosts 16 drivers, so 64 late exports would block a cluster of 4 workers, and each failover during a wait of hours would use one of the job's 20 driver attempts |
| The leader, which asks one worker a second | Kept. The job is one catalog entry, and a new leader needs no handover |

## A release is only a hint

The worker that finds the marker is not the one that lists the parts. Between the two, an export can start again, an NFS client can serve a cached
directory, and a worker that was down can return with half of its parts. So each listing requires the marker on its own worker first. If no worker
passes, the driver ends its lease with `INPUT_NOT_READY`, and the job waits again instead of being refused.

## Parts on the workers' disks

Requiring the marker only where the directory exists would suit clusters in which few machines have parts. But a machine whose export has not begun
has no directory either, and the job would succeed without its rows. Every worker needs the marker. The leader probes 32 at a time, stops at the first
that lacks it, and then asks only that one, so a waiting job costs one message a second at any cluster size.

## Uploads

An offer lists sizes and modification times, which are unknown until the export ends. The client submits without one, and repeats the same
idempotent request with it. That needed no new route, and a restarted client does the same.
