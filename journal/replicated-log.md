# The replicated log

## Problem

Stock Ratis loses acknowledged writes when a member returns with an old disk. An earlier prototype's gate
paused elections after `start()`, which leaves a window if the process is paused in between, and a returning
member did not catch up while the leader stayed up. The Raft port also needs the cluster credential.

## Transport

| Option | Evidence | Decision |
|---|---|---|
| gRPC with a server proxy | The prototype measured 192-207 MiB without an HTTP server. It gates only inbound messages and needs its own authentication. | Not built |
| A custom `RpcType` over the node transport | 137-153 MiB with TLS and the HTTP API after a small 40-job night (a different workload) | Chosen |

Every outbound vote request passes the gate too, so there is no election pause and no window.

## Findings in the source of Ratis 3.3.1

These come from reading. None was reproduced on stock Ratis.

- `LINEARIZABLE` reads skip the quorum check when the commit index was acknowledged for an earlier read
  (`ReadIndexHeartbeats.addAppendEntriesListener`), so a deposed leader can answer. Reads use our own probes.
- A follower's match index only increases, which explains the member that did not catch up.
- A member paused for 60 s closes itself by default. That is turned off.
- A received snapshot is not fsynced. The state machine syncs it when loading it.
- `startLeaderElection` refuses unless the last entry has the current term. `ElectionTrigger` calls the
  package-private `changeToCandidate` by reflection; check it when upgrading Ratis.

## Quorums that are still forming

With five members, M can acknowledge an entry, restart with an old disk, and take its floors from three peers
that lack the entry. The leader then counts M's lost acknowledgement. Messages therefore carry incarnation
ids, and a leader abandons a term in which it counted a member that has since restarted. This also resets the
match index. The cost is one election per restart. Resetting the index in place would avoid that, but races
with the appender thread; it was not built.

## Evidence that the test detects a missing gate

`RatisLogTest.keepsWritesThatOnlyAStoppedMemberStillHolds` is the prototype's scenario. With
`isSufficient(reports, uptime)` in `VoteGate` replaced by `true`, the old-disk and empty-disk cases both failed:

    acknowledged writes ==> expected: <200> but was: <100>

With the gate, both pass. So did 50 random faults each on 3 and 5 members under continuous writes
(`-Dwinnow.raft.faultCount=50`). A run with 150 ended on SIGTERM without a result. Members in these tests stop
through `close()`, not through power loss. The protocol has not been model-checked.

## Failover

Ratis's election timeout also bounds the fsync of a vote, so it stays at 2-4 s as a fallback. Probes every
50 ms touch no disk, and the member with the most recent log stands once a majority has no leader.

Seconds from the signal to the next commit, with three processes and 16 simulated workers. The cores and disk
were shared, at a load average of 90-175 on 32 cores.

| Signal | Runs |
|---|---|
| SIGKILL | 1.35, 34.98, 0.48, 0.50, 0.29 |
| SIGSTOP | 1.46, 0.86, 0.71, 0.69, 0.68 |

The 35 s run is unexplained. The term advanced by one during the wait, so it was not a series of failed
elections. A stalled fsync would fit, but the logs were not kept. With 2,000 TLS workers at a load average near
130, full collections took up to 657 ms, above the 500 ms report lifetime, and leadership changed three times
in five minutes.

The report lifetime is therefore 1.5 s now. A closed port is still noticed within one probe, so only a paused or
cut-off leader takes longer to replace. Five pauses of 0.8 s changed no leader. The 2,000-worker run was not repeated.
With 4 real workers, on the same shared machine:

| Signal | Seconds to the next commit |
|---|---|
| SIGKILL, 25 runs | 0.27 to 0.75 in 24 runs, and one of 2.54 |
| SIGSTOP | 2.08, 1.75, 1.89 |

The 35 s run did not recur. A stalled fsync on the new leader alone would explain it: Ratis's
`RaftLogBase.updateCommitIndex` never commits beyond the leader's own flush, and probes touch no disk, so such a leader
was not replaced. Now a leader whose log has flushed nothing for 3 s refuses probes, and its peers elect a successor.
`RatisLogTest.replacesALeaderWhoseDiskStalls` blocks the leader's log thread; without the refusal, nothing committed within its 60 s. This removes the only
mechanism that I found; it does not prove that the 35 s run had this cause.

## An append that overlaps an election

`RatisLogTest.recoversFromWholeClusterRestart` failed once in CI: a new cluster committed nothing for 60 s. Only the assertion was kept.
About 5,000 starts of new clusters did not reproduce it. With a quarter of the messages delayed by up to 60 ms, one of about 900 starts hung
with the same symptom:

    0 FOLLOWER term=3 last=(t:3, i:1)
    1 FOLLOWER term=3 last=(t:3, i:1)
    2 LEADER   term=3 last=(t:2, i:1) ready=false

Ratis 3.3.1 checks an append's term under the server's monitor, but writes the entries after releasing it, by default on another thread.
Member 2 accepted an entry of term 2, won term 3, and then the delayed write replaced its own first entry. In the same run, member 0 voted for a
log without an entry that it had already accepted. That can lose an acknowledged write, so this was a safety defect, although no test had seen a loss.
Our fast elections made the window matter: three terms passed within 30 ms.

| Defect | Evidence | Fix |
|---|---|---|
| An append overlaps a vote, a candidacy or the next leader's append | Above | `MemberLock`, held until the append is flushed. Releasing it earlier would let a retry acknowledge entries that are only in memory |
| A follower compared its new log with reports from before the election, and deposed the winner | 3,342 elections in 1,929 starts; afterwards 1,491 in 1,480 | A member waits 200 ms after any change of term |
| Two appenders handle a refusal at once; the second needs the monitor that the leader holds while it waits 5 s for both | 41 timeouts in 1,929 starts; thread dumps | Only a term's first refusal reaches Ratis |
| Our commit heartbeat, triggered every 25 ms, takes precedence over entries. With a longer round trip, a lagging follower never caught up | Found by reading; `catchesUpWhenARoundTripExceedsTheProbeInterval` timed out | It is sent only to followers that have every entry |

Holding Ratis's own monitor around the append would deadlock, because the append joins threads that need it. I also suspected that a leader stops
committing after Ratis restarts its appenders. `commitsAfterEveryLogAppenderFails` shows that it does not.

After the fixes, 1,482 starts with the same delays all committed. That alone is weak evidence against a 1-in-900 failure, so `GatedRpcTest` checks the exclusion directly.

## Thousands of faults with delayed messages

The random-fault test ran 8 faults with one writer and no delays. I ran it with four writers, a quarter of the messages delayed by up to 30 ms
and a snapshot every 16 or 200 entries, on 10 clusters for two minutes. Five failed, none by losing a write.

| Clusters | Symptom | Cause | Fix |
|---|---|---|---|
| 1 | A restarted member never caught up | Messages carried the four ids of each member that the sender had learned last. A new process learns old ids after its own, so from its fourth restart it could omit its own id. The leader then kept its term, which also defeats the protection of forming quorums | The id that each member itself last sent is always included (`IncarnationTrackerTest`) |
| 3 | A member stopped | A snapshot installation replaced files while the state machine thread was loading the previous snapshot, or writing `raft-meta.conf` | An installation waits for that thread before and after. Its reply now also follows the fsync |
| 1 | A member stopped | Our report listed the snapshot directory while Ratis was replacing it | It holds Ratis's monitor |

Ratis also retried a snapshot to an unreachable member without a delay, up to 166,000 times in 150 s; it now waits 50 ms.

Afterwards 16 clusters ran 8,013 faults without a failure, and the slowest write took 6.1 s. Left: 6 in 3,288 of those faults made a deposed leader
wait 5 s for its appenders. The test now has two cases with delays and frequent snapshots; `-Dwinnow.raft.faultCount=400` gives a run of this length.

## Conflicting logs and partial file operations

A second reading of Ratis's source looked for states that random faults rarely reach, because members in those tests stop through `close()`
and an isolated leader holds only a few uncommitted entries. Each defect has a test that failed before its fix. `ScriptedMember` supplies the peers' messages.
`LogDirectoryTest` constructs the files that a crash leaves; no power was cut.

| Defect | Effect | Fix |
|---|---|---|
| A conflicting log that extends beyond a received snapshot is kept | **Lost acknowledged writes**: that member later led and sent its stale entries to an empty member (`formerLeaderNeverReplicatesEntriesThatASnapshotReplaced`) | The log is discarded, also at start |
| A matching log extends beyond a received snapshot | The next append never returns | The log is committed up to the snapshot, which is not installed |
| An append without a previous entry commits one entry too many | A member with a stale entry 0 refuses its replacement | The commit index is limited to the request's entries |
| Ratis ignores a refusal that reaches a restarted appender, and we suppressed all later ones | A deposed leader stays until Ratis misses its quorum, about 4 s when idle | `FollowerInfoImpl.catchUp` by reflection; check it when upgrading Ratis |
| Segments are preallocated, so a torn write is a checksum error and not an early end of file | The member cannot start, and a whole-cluster restart of three needs all three | Truncated if the record overlaps a sector of zeros |
| A purge deletes the newest segment first, and a truncation deletes the open one last | A crash leaves a gap, and the member cannot start | Completed at start |
| A crash precedes a truncation's rename, falls between an installation's two renames, or precedes its purge | The member starts, but hangs or reports a stale log | Completed or rolled back at start |
| No fsync of the segments' directory, or of a received snapshot before it replaces the old one | Durability depended on the file system | One more fsync per segment, so one more per election |

Ratis's `WARN_AND_RETURN` policy would also pass a torn write, but it drops every entry of the segment after a flipped bit.
One version of the first fix called `onSnapshotInstalled` again when the log ended exactly at the snapshot. That call clears the log thread's queue, so it
dropped the task that closes the open segment, and the member stopped.

Slow disks: five members in one process, with every fsync delayed through `LD_PRELOAD`, one run each.

| Delay per fsync | Seconds per commit | Seconds from isolating the leader to the next commit |
|---|---|---|
| 0.5 s | 0.5 | 4.1 |
| 1.1 s | 1.1 | 8.9 |
| 1.7 s | 1.7 | 13.7 |
| 3.2 s | 3.2 | None in 60; 8 of 12 election rounds timed out |

Found by reading:

- `LeaderElection` checks its term and calls `changeToLeader` without holding the server's monitor across both. If that thread stalls in between for a whole
  election timeout, while the member adopts a higher term and becomes a candidate again, it leads a term that it did not win. `VoteTally` now counts the
  votes again and stops such a member before it writes an entry. Its test makes the stalled thread's call directly.
- A snapshot installation clears the log thread's queue. If that thread lags by a whole installation, the member stops and needs a restart. It was fixed later; see the last sections.

After these fixes, no write was lost in 593 random faults without message delays, or in 87 halts of a whole three-member process under partitions and frequent snapshots.
In 8 of the 593 faults a deposed leader still waited 5 s. Thread dumps of a further run show why: an appender that is building a snapshot request
(`InstallSnapshotRequests`) needs the monitor that the leader holds while it waits for that appender. The fix is described below.

## Elections with empty logs

`keepsEveryAcknowledgedWriteUnderRandomFaults` (3, 64, 0) timed out once on a busy machine. I ran that case in 12 JVMs on 4 shared cores, and kept
Ratis's log of every failure.

| Code | Runs | Failures |
|---|---|---|
| 8a89c63 | 754 | 19, all "waiting until member N catches up" |
| The vote of an empty log counts | 1,008 | 1, a different one |
| `close()` also waits for Ratis's threads | 1,008 | 0 |

All 19 logs have about 500 lines of "Replier log is empty". The test's first fault empties a member a few milliseconds after the first commit, while the
third member has received nothing yet. The only member with the entry then needs the vote of an empty log, and `LeaderElection` discards such a vote once
the candidate knows of a commit. My first guesses were wrong: a floor that recedes while the leader appends, and a stale match index. The first is possible by
reading, so the gate now keeps the lowest valid floor, but no log showed it.

Ratis's rule is a weaker form of the gate, so a voter now omits its last entry from the reply. That alone would be unsafe: the rule was also what kept
one lagging member from leading two emptied ones, if only until its next restart. The gate therefore takes no floor while a majority has evidently lost its log.

| Option for two lost disks of three | Decision |
|---|---|
| Continue if the survivor is the leader | Unsafe. It may have been cut off while the other two elected a leader and committed |
| Exit, and start one chosen member with a flag | The operator could choose a log that is not the most recent |
| Keep running, explain, and wait for one command | Chosen. The ordinary election then picks the most recent log |

The acceptance names the ids of the running processes. A plain flag would have stayed set on the survivor, and accepted the next loss silently.
A member whose floor names an entry that nobody has any more counts as lost too; before, its floor simply dropped when the holder returned empty.
A member also no longer stands when the voters' floors are above its log, which had raised the term five times per second.

The remaining failure was `close()` returning while a step-down was still writing the term file, which the test was copying.

Two of three coordinators still do not serve when one of them has restarted and the third is absent, even with intact disks.
That state cannot be told from `keepsWritesThatOnlyAStoppedMemberStillHolds`. The error now names the remedy, and an empty replacement restored service in 1.8 s.

## The two open liveness defects

| Defect | Fix | Without the fix |
|---|---|---|
| A deposed leader waits 5 s for appenders that need its monitor | Appenders get a proxy of the division, and so another monitor. This replaces the rule that only a term's first refusal reaches Ratis | `appendersRunWhileTheLeaderHoldsItsMonitor` times out |
| An installation clears the log thread's queue | It first waits for an empty task that it puts in that queue | `survivesTwoSnapshotsWhileTheLogThreadLags` hangs |

Reading the first showed another: such an appender takes the term of its snapshot request from the member, so after a step-down it would claim the new
leader's term. A snapshot is now sent only in a term that the member has won.

In 3,900 random faults with delayed messages and a snapshot every 16 entries (24 clusters of 3 and 15 of 5), no step-down timed out and no write was lost.

## Snapshot checksums

A bit that flipped in the leader's snapshot reached a new member in spite of Ratis's MD5 file. When Ratis has no hash of a snapshot in memory, it computes one while
sending. A snapshot now begins with a magic number and a CRC-32C that is computed from memory, and the receiver verifies it before publishing the file.

Refusing alone would leave the new member without a snapshot until 2,000 more entries had been written. The state in memory is intact, so every member verifies
its latest snapshot with each disk probe, and rewrites a damaged one. A snapshot without the magic number is accepted only at startup, against its MD5 file, and is
converted then; otherwise a bit flip in the magic number would switch the check off.
