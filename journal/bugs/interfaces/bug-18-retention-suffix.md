# Bug 18: `--retention 1M` means one minute

**Found by** the model tester of the operations area.

**Symptom.** Results were deleted after a minute.

**Cause.** The parser converted durations to lower case.

**Fix.** The suffix `M` is refused for every duration. Other upper-case suffixes have one meaning and still work.

**Tests.** `UnitsTest.rejectsTheSuffixThatCanMeanMonths` failed before the fix. Its scripts exit with 0.

**Cost.** A script that wrote `M` for minutes must write `m`.
