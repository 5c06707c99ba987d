# Bug 568, in part: Repeated rounds are reported as `REPLANNED`

**Found by** a model tester.

**Symptom.** A job that had kept a round of an earlier plan, and then lost its output, repeated it under the event `REPLANNED`, "The workers no longer fit the plan".

**Cause.** The event's type depended on whether the driver had named a cause, and three callers that drop the rounds named none.

**Fix.** The type is `ROUNDS_REPEATED` whenever committed rounds are dropped. The two callers whose cause is not the workers name theirs.

**Tests.** `KeptRoundsTest.repeatsKeptRoundsUnderTheNewPlanIfTheirOutputIsLost` now expects that event and its cause. `UnusableLargeWorkerTest` expects one replan under either type.
