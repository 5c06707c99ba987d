# Bug 620: `--retry-failed` rejects the new version of a corrected export

**Found by** a model tester.

**Symptom.** With a new `--input-version` or `--min-records`, the retry got `REQUEST_ID_CONFLICT`.

**Cause.** The options were compared before the input, and clients replaced a job only after `INPUT_CHANGED`.

**Fix.** Clients ask for the replacement after a conflict too. The leader grants it if the input has another location, version or snapshot, or if a listing shows a change. Otherwise the conflict stands.

**Tests.** `ResubmissionIT.retryChangesTheOptionsOnlyTogetherWithTheInput`. The script exits with 0.

**Cost.** That request keeps its share of the request heap during the listing.
