# Bug 565: The status reports a peak above the cap

Found by model testers, also on separate machines.

## Symptom

`peak_held_records` exceeded the cap, by 20% for one job on 1,000 workers, while the sampled disks stayed within it.

## Cause and fix

The driver counted replicas that no worker held. [The fourth independent check](../../independent-check-4.md) has the analysis and the fix.

## Tests

`ReportedPeakTest`. The script passes. The run on separate machines was not repeated.

## Cost

The reported peak assumes that workers keep their shares, so only disk samples and the simulation's checkers can reveal a violation of the cap.
