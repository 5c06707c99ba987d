# Bug 39: a matching that resumes after the upgrade has the result of neither release

**Found by** the model tester of the operations area.

**Symptom.** A weighted matching of IPv4 ids that 1.0.0 had accepted finished with a third digest.

**Cause.** The weight-order limit depends on a vertex count in the stored statistics. Release 1.0.0 estimated it from the text of the ids, and later releases from their encoded values.

**Fix.** For a matching whose string ids are stored as text, `RecountProgram` first computes the statistics as loading does today. The job then runs as a new one would, including the path for inputs that have only addresses.

**Failed attempt.** Recounting only the unseeded vertex count left a table different from a new job's. The order of `unmatched` also follows the id range and the seeded count.

**Tests.** `NamedVertexAlgorithmTest.matchingThatTheFirstReleaseLoadedHasTheResultOfANewJob` failed until the whole fix was in. The script exits with 0. The test helper `runLoaded` now repeats the first round after the count, where it repeated the first round.

**Cost.** Such a job takes one more round, which does not count against `max_rounds`. The matching's version is 3, so that no job replays older rounds under the new plan: unfinished matchings start again at the upgrade.
