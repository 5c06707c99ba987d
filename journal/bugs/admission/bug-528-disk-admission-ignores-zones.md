# Bug 528: Disk admission and the check ignore zones

**Found by** a model tester.

**Symptom.** A job was accepted although the smaller zone had no room for its result, and failed. `cluster check` passed a result that was in only one of two zones that were up.

**Cause.** `DiskQueue` and `ResultSpace` grouped space by machine only, and `ReplicaCensus` and `ReplicaReporter` counted replicas only.

**Fix.** `ReplicaSpace` computes what fits on distinct machines and outside the largest zone. The leader refuses at once an input that can never have its 2 or 3 machines, or that with its result can never have a second zone.
A result must also fit outside the largest zone beside the retained ones. Jobs run together only while half of their reservations fit there, since concurrent loads otherwise filled the small zone until one timed out.
Refusing by that half alone was rejected: a plan counts shuffles, which need no second zone. A confined block counts as under-replicated in the check, in `cluster status` and in its metric.

**Limit.** If retained results leave room for the result but not for the input, the job loads, waits for `wait-timeout`, and is then refused.

**Tests.** `ReplicaAdmissionTest`, all of whose cases fail without the fix, and the checks in `ZoneShortageTest`. Both scripts pass.
