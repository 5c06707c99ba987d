# Bug 560: a new cluster that restarts early waits for an operator

**Found by** an intermittent failure of `RatisLogTest.recoversFromWholeClusterRestart`, which was then changed to avoid it. A model tester showed it with processes and a slow fsync.

**Symptom.** A new cluster that was killed just after its first confirmation reported `Waiting for resume`, although all disks were intact.

**Cause.** Two members could elect a leader and commit while the third directory was still incomplete. A directory without a command also counted as empty at every start.

**Fix.** A first start is now an `IdentitySwitch` of all members, like a restore. Its second phase makes a directory complete, and no member has floors before all have completed it.
`StoredState.firstStart` keeps that across a restart until the log has a committed command. If a restart interrupts the switch, no log has a command, so the members begin another one under a new identity.
This replaces the rule that empty logs suffice for floors. The state after the switch is the initial state of the Spin model, so only its comment changed.

**Rejected and failed attempts.**

- Delaying confirmations until all members have caught up does not suffice. A second election writes entry 1, and a member that lacks it then restarts as empty beside two that cannot begin again.
- I first cleared `firstStart` when a command was flushed. At seed 531 of the new simulation, a later leader truncated that uncommitted entry, and the directory restarted as empty.

**Tests.** The changed test is restored. `RatisLogTest.restartsANewClusterWhoseThirdMemberHasReceivedNoEntry` is deterministic. `RestartSimulationTest.aFirstStartNeedsNoOperatorAfterRestartsAtAnyStep`
runs 1,000 seeds; 20,000 passed for three members and 5,000 for five, as did 3,000 schedules with disk faults for three.

**Cost.** A first start takes a few more probe intervals and writes of `vote-gate`, which has one more component.
