# Bugs 1333 and 1334: A side input named `NAME.csv.previous` is deleted or moved

**Found by** a model tester of the clients.

**Symptom.** `nightly.py` deleted that file after a success (1333). After a failed night, `batch` moved it to `_previous`, so every rerun was refused (1334).

**Cause.** Both use that name for a result that they have set aside, and neither asked whether a job reads it.

**Fix.** Both leave a file that an input selects. If `nightly.py` needs its name, it moves the earlier result to `_previous` instead.

**Tests.** `LocalOutputTest.keepsAResultThatTheUserHasRenamedForItsJob` and `test_keeps_a_side_input_that_has_the_name_of_a_renamed_result` failed without the fix.

**Bugs 1413, 1414 and 1417,** found by a model tester of that fix. If the job of `NAME.csv` starts from its own result, a failed night still renamed that over the other input, and a rerun of `nightly.py` then overwrote that input; both clients now refuse such a manifest.
A glob that selects both names was no longer renamed back, which refused later nights; only an input that selects the renamed name alone now counts. `LocalOutputTest` has a case for each, which failed before.
That refusal also applied if another job's mount did not respond (bug 1452); unknown links now only keep a file from being deleted or replaced.
