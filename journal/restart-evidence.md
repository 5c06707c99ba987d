# Restart evidence without timeouts

## Problem

A write reaches three of five coordinators. If two of those return on old disks, one disk has it, so a restart must read all five.
Release 3.0.0 continued with four after 10 s, each member deciding alone, and then tried to notice the loss when the fifth returned.
That took `OmissionTracker`, `SupersededLog` and an applied entry in the probe file, and it did not converge: bugs
[15](bugs/coordinator-restart/bug-15-old-minority-disks.md), [353](bugs/coordinator-restart/bug-353-empty-directory-acknowledges-omission.md) and [362](bugs/coordinator-restart/bug-362-divergent-log-after-late-mount.md) still lost commits,
and 284, 310, 342, 344, 346 and 361 stalled elections or reported false losses. Empty directories also counted as evidence, so three
coordinators lost commits with one old disk and one late mount (`ThreeMemberLateMountTest`).

## Options

| Option | Verdict |
|---|---|
| Repair the omission protocol again | The four receive the same bytes whether the fifth is dead or has the only copy. No rule of theirs separates the cases |
| A write quorum of four | Two failures would stop the cluster |
| Workers as witnesses | Asynchronous ones only detect a loss, and synchronous ones are more voters |
| Wait for all, and let an operator exclude members | Chosen. A power cut with one dead coordinator is no longer unattended |

The first three were rejected by reasoning, not built.

## Design

`RestartProtocol` has the three rules as pure functions of a `MemberView`, and `OperatorCommands` decides when `resume` and `recover` apply.
`VoteGate` only stores and publishes the state. One checksummed file, `vote-gate`, has the identity, the next identity, the
`incomplete` marker and the term floor, so that they change atomically. Restore and recovery use the same two-phase `IdentitySwitch` as `resume`,
which replaced their list of accepted processes. The recovery id is now a field of the identity, because a resume changes the log id and must not end the jobs.

Decisions that the model left open:

- **An incomplete directory keeps its partial log across a restart.** The model erased it, but it may be the most recent log that a recovery has. The model now keeps it too.
- **A member catches up only when the floor is flushed.** Otherwise a power loss would turn a new disk into a complete one without the entries.
- **Commands are ordered and idempotent.** Boot scripts may run the command on four machines at once. Reusing a stored next identity was rejected: a directory that a
  second command excludes would follow the others into it.
- **A log without commands draws a new identity at each start.** An image of the first leader's empty directory could otherwise begin a second log under the same identity.

## Wrong guesses

- A test of concurrent commands showed that, between the two phases, a member that had switched looked foreign. The message then printed
  `--without 3,4`, which would have discarded a healthy log. No command is offered or accepted while a member is about to follow another.
- The simulation passed 200 seeds, and failed at seed 1248. A directory with only entry 0 of another log, in term 14, adopted the real identity.
  Its entry outranked the floor of term 6, so it was elected without any commit. By reading, 3.0.0 had the same fault. The model does not have first starts.
  Such a log now ranks below every log with commands, in floors and in votes.
- Stopping all members under load left a request in Ratis's `appendEntries`, which joins a future of the closed log thread. The test cluster
  waited 60 s for it. It cannot write any more, so the test cluster now leaves it.

## Waiting for workers

After a rollback of most coordinators, only a worker can show the loss ([bug 300](bugs/catalog-identity/bug-300-restart-forgets-rollback.md)). Submissions now wait, without a timeout, for more than half of the
listed workers. The 3 s remain for the other workers and for a catalog that lists none, since dropping them would detect less than before.

Workers do not register at a failover, so a successor would have waited for ever. A log record was the alternative; instead the coordinators pass the result to each other
with their descriptions, and a leader that lacks it asks the workers to register again. At first only the leader evaluated the quorum, and a failover in the
first second of a new catalog blocked submissions. Every member now evaluates it as it applies the log.

## Checks

Spin 6.5.2 with `tools/restart-model/check_model.sh`. It finds the seven expected violations, among them both losses of 3.0.0. These searches are exhaustive and find none:

| Configuration | States |
|---|---|
| Five members | 640,819 |
| Five, three entries, two restarts | 5,228,614 |
| Five, one resume in one step | 13,400,026 |
| Five, a late mount, four restarts | 39,967,984 |
| Three, a two-phase resume and a late mount | 9,966,899 |
| Three, two resumes | 2,549,346 |

`RestartSimulationTest` runs the real functions with stale and relayed reports, first starts and recoveries, which the model lacks.
It runs 200 seeds of 1,500 steps for three and for five members; 10,000 seeds pass too. Each mutation fails a test:

| Mutation | Failing cases of `RestartProtocolTest` | Simulation, 200 seeds |
|---|---|---|
| Incomplete directories count | 0 | fails |
| A resume keeps the identity | 15 | fails |
| The term floor is not raised | 2 | fails |
| An empty log keeps its identity | 0 | fails |
| Process ids are not compared | 3 | passes |
| The switch has one phase | 15 | passes |
| Floors do not bind the identity | 1 | passes |

`ResumeIT` runs a 40-job night at scale 0.005 on 5 coordinators and 3 workers, on 5 shared cores. It kills all coordinators after the first success, starts four, and resumes.

| Run | Jobs at the kill | Kill to leader | `cluster resume` | Rerun tasks |
|---|---|---|---|---|
| 1 | 5 loading, 32 accepted or running, 3 succeeded | 14.8 s | 2.5 s | 0 |
| 2 | 5 loading, 34 accepted or running, 1 succeeded | 13.9 s | 1.5 s | 0 |

The outage includes the 8 s for which `cluster status` retries. In both runs all 40 jobs succeeded under their ids, and `verify-batch` accepted them. Run 1 then stopped at
a mistake in the test. In run 2 all 40 digests equalled those of an undisturbed night.

`bench/faults` passed 12 schedules. Seeds 1475 and 35404 of `--faults KILL,EMPTY_DISK` kill the leader while an emptied follower is down, and both needed the command.

## Limits

- If one participant completes a switch while a second command replaces it, and one of them restarts before that command ends, the first is foreign. It must be excluded too, or replaced before a recovery.
- Where two logs meet and neither has a majority, the message does not say which one is obsolete.
- A member that answers probes but can send none blocks a whole-cluster restart. The message names it.
- An excluded coordinator never keeps its log, even if it had no later entry.

## Independent review

A model that did not write the design reviewed it. It compared the code with the Spin model, and found no schedule that loses a commit of the log within the invariant. It found three other faults:

| Fault | Correction |
|---|---|
| A worker that showed a loss counted toward the registration quorum. Its evidence expired 10 s after it stopped, and the older catalog then confirmed submissions | Only a registration that is not rejected counts |
| A slow disk completed a switch after a second command had replaced it on the others. With three participants, no log had a majority, and only a recovery helped | A command accepts a participant under either identity that it had stored |
| `cluster up` printed nothing for its 5 minutes while the coordinators waited for `resume` | It prints each cause after 15 s |

**Schedules.** Every simulated schedule now ends by following the printed remedies, which must lead to a commit on all members; with intact disks that must not need a recovery.
5,000 seeds pass for three and five members. They did not find the second fault, which came from reading. New fixed schedules interrupt a restore at each step, and run two resumes
on five real logs with snapshots, an old disk and late mounts.

With real processes, these behaved as documented: restarts of one, three and five coordinators; a rolling restart with one of three workers alive; a restart and a failover with half
of the workers dead; a restore into one coordinator with other workers; two different commands at once, with a participant paused between the phases; and the upgrade of five
directories that 3.0.0 wrote with a pending omission. TLS, one-way partitions and a slow fsync were not tried with real processes.

**Tests.** Two ported tests were weaker than in 3.0.0, and are restored. Bug 15's test waited 12 s instead of 60 s. The random test compared the states only after added restarts,
which could have repaired a member. Of 25 mutations, 7 passed the tests that were run against them: the identity in rule 1, two causes that cancel a command, the process ids that a command requires,
a recovery from unrelated logs, the storing of the term floor and the next identity, and the refusal of a foreign sender. Each now fails a test.

**A stall in Ratis.** The random test then failed once under load: a restarted member did not catch up in 60 s. Its log had 1,075 refusals of one request, with entries from
index 1 and no predecessor. Ratis 3.3.1 initially assumes that a follower has a snapshot of entry 0, so a leader that has purged only that entry sends no snapshot. The follower
throws, and the leader repeats the request until its term ends. A member now answers every such request with an inconsistency, which makes the leader send its snapshot.
`catchesUpAMemberWhoseLastEntryIsTheOnlyPurgedOne` produces the same refusals without that change.

**That test's own race.** Under load it failed in 2 of 3 runs of the suite. It restarted the first leader at once, and that member, having no command yet, drew a new identity and could win the election.
The member whose replication the test blocks then kept the old identity, so the second restart found no sufficient set of reports, as the protocol requires. The test now lets the other member stand first.
It passed 30 repetitions on 3 cores, and still fails without the fix.

**A restart before the first join.** `RatisLogTest.recoversFromWholeClusterRestart` failed once. A new cluster had committed its 40 values and stopped within half a second, before its third member had caught up.
That member was still incomplete, so the restarted cluster waited for `cluster resume --without 2`, as the rule requires. The test now waits until every member has joined, and still stops without waiting for the last 39 values.
