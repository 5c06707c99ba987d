# Bug 283: three replies differ from the manual

**Found by** a model tester who checked each promise.

**Symptom.** A lost result gave an undocumented status 410, and `/openapi.json` needed no token. A refusal for the input fraction named no value that fits.

**Cause.** The manual omitted the first two. The refusal precedes the end of the load, so the record count is unknown.

**Fix.** The manual lists both; `/openapi.json` is a static file of the web page. The refusal names the fraction 1, and `winnow plan` for a smaller one.

**Tests.** `DriverScenarioTest.refusesAnInputThatExceedsTheFractionBeforeTheWaitTimeout` failed first with its new assertion. The tester's script requires other replies for the first two, and was not rerun.

**Cost.** None.
