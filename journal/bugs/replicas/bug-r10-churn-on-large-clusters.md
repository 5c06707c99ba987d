# Suspicion 10: A driver of over 600 workers never detects churn

**Found by** a model reviewer of release 4.0.0.

**Symptom.** Under continuous restarts, large clusters never copied their shuffle data.

**Cause.** `ChurnMeter` counted at most one loss a second for a minute, but required a tenth of the workers.

**Fix.** The losses of one second count for up to a thirtieth of the threshold. Nothing changes up to 309 workers, and a rack or zone that fails at once still does not count as churn.

**Test.** `ChurnMeterTest`. [A run on 1,000 workers](../../limits-under-faults.md) had no control, so the gain is not measured.
