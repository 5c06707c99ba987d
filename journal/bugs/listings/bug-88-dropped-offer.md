# Bug 88: A client whose listing fails leaves the input to the workers

Found by a model tester.

## Symptom

The client could not list its local input, and the job read the workers' file at the same path.

## Cause

Both clients dropped their offer after any failure of the listing.

## Fix

Only an input that is absent, or in a directory that the user may not list, is left to the workers. After any other failure, Java submits `upload.failure`, which refuses the job, and Python raises the error.

## Tests

`OfferListerTest.leavesOnlyAnAbsentInputToTheWorkers` and Python's `test_reports_a_dangling_link_instead_of_dropping_its_offer` failed without the fix. The tester's script no longer exists.

## Cost

The Python client still leaves an input of over 50,000 files to the workers, because no offer can hold it.
