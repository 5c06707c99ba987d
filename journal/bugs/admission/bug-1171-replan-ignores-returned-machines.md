# Bug 1171: a new plan ignores machines that have returned

**Found by** a model, from the code of `Replanner.enableReplans`, and then in the simulation. It was not run on real processes.

**Symptom.** A job was planned while machines were down. They returned, and the worker with the plan's task memory stopped. The job found no new plan, although one fitted the machines that were up.

**Cause.** No plan counted more machines than the one before it, because more machines can get a smaller share for blocks than the stored ones occupy.

**Fix.** A job without another plan counts further machines, as far as that share stays the same (`Planner.limitToSameShare`).

Of 5,591 random forests and matchings that fitted both all machines and a part of them with large workers, 32 fitted small workers only with the returned machines. All 32 fit under this rule.
A plan that needs a smaller share is still not chosen, because blocks would have to move first.

**Test.** `ReplanTest.countsTheMachinesThatHaveReturnedSinceTheLastPlan` fails without the fix.
