# Faults during the longest round

## Problem

With a worker killed and a rack lost, the production night took 1.6 times as long, although every long merge had a duplicate. A driver's log from
32 machines showed why. A merge reads from every map task until its end, and shuffle output had one replica. So the loss of *any* worker failed
all unfinished merges and their duplicates together. They waited for the map task to be repeated on remote input, and started again. The rack did the same a second time.

## Options

| Option | Decision |
|---|---|
| A running attempt waits for the repeated map task, and resumes at its offset | Not built. It needs a new request to the driver, and still waits for a remote scan of 5 to 10 s |
| Writers copy shuffle blocks as they copy round output | No. A writer cannot know whether the stage's shuffle is small |
| The driver orders a second replica when a map task ends | **Chosen**, if the shuffle has 256 MiB in all and at most a sixteenth of the input. In production that is 16 MB per machine |

An attempt knows only the replicas that exist at its start. The first attempt of a merge does not wait for the last copies; its duplicate waits for up to 1 s.

The first version gave up these copies for the whole job after any shortage of capacity. Every large load had one in its first second, so on real machines it never
copied anything, although its test passed. The copies now resume after 5 s.

## Result

A fifth of the night on 32 machines, one run each. The leader is killed during loading, and a merge's worker during round 1.

| Commit | Healthy | With faults | Failed merge attempts |
|---|---|---|---|
| cb4699ce, in effect without copies | 43.8 s, with 7 s for the first start of the client | 60.7 s | 9 |
| a27354e3 | 36.5 s | 43.5 s | None but the killed one |

The two runs differ in the rack's loss, which follows acceptance: it hit round 1 in the first and only the download in the second.

## What remains

A lost rack's scans run on other machines, which read two thirds of their input from two peers at about 80 MB/s each. On 160 machines they took 12 to 15 s, against 2.4 s for a local scan.
Splitting such a scan by the holders of its blocks would make it local. But tasks must be the same after a driver's recovery, so the split would have to be committed with the round.
