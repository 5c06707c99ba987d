# Bug 525: A result overwrites a side input

Found by a model tester. The case of extra tables was a lead from reading the code.

## Symptom

`--candidates sites.csv --output sites.csv` replaced the inventory, through `run`, `batch`, S3, Python and `nightly.py`.
The cluster also let an extra table in S3 replace the job's `--previous`, and so did the Java and Python downloads of a single extra table.

## Cause

The exemption for a job's own earlier result covered every side input, and outside the command line every table. `nightly.py` compared only two of the five keys.

## Fix

Only the primary table may replace an input, and only `previous` or `initial_centers` (`JobSpec.listProtectedLocations`, and `require_outside_inputs` in Python). The driver checks S3 outputs for every client before it loads.

## Tests

`LocalOutputTest.refusesAnOutputThatIsASideInputButNoEarlierResult` and `replacesAPreviousResultOnlyWithThePrimaryTable`; `S3ReplacementIT.refusesAnOutputThatIsItsVertexTable` and `refusesAnExtraTableThatIsItsPreviousResult`; `test_tables.py` and `test_nightly.py`. The three scripts pass.

## Cost

None. The cluster compares an output only with the inputs of its own job; `batch` and `nightly.py` compare the jobs of a manifest.
