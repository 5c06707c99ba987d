# Bug 515: A JSON member in another letter case counts as absent

Found by a model tester. It includes the failing inputs 3, 6 and 10 of release 4.0.0.

## Symptom

`--where 'status = ok'` dropped a whole part that had `Status`, and a site with `FIXED` was not fixed. A selected member that was an object counted as empty, so its row could be skipped.
A short first part that omitted a null member refused the job.

## Cause

The scanner looked up the exact names of the sample, and saw only the leaves of objects. Names from options became columns only if the first part was longer than its sample.

## Fix

The sample and the scanner use `NameKeys`, like the other formats: letter case counts only if one sampled object has both spellings. A selected object is refused like an array.
Names from options also become columns if the input has further parts.

## Tests

`LogFormatTest.matchesMembersInAnyLetterCaseUnlessOneObjectHasBoth`, `selectsAMemberThatAShortFirstPartOmits` and `refusesAnInvalidLine`.

## Cost

Each member's name is converted to lower case, which allocates only if it has a capital. A line after the sample with two spellings of a selected member is refused, unless only a condition reads it ([bug 1324](bug-1322-refusals-for-rejected-rows.md)).
