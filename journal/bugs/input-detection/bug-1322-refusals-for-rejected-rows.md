# Bugs 1322 to 1324: Three refusals of inputs that release 4.0.0 reads

Found by a model tester, who compared the fixes of bugs 507 and 515 with that release.

| Bug | Symptom | Cause | Fix |
|---|---|---|---|
| 1322 | A JSON object in a rejected row refused the job, also with `--max-invalid-fraction` | The scanner threw while it parsed the line | It records objects, arrays and duplicates, and throws when their value is needed |
| 1323 | `value < 100` before `metric = rtt` was refused for `5%`, but not after it | The first condition that could not compare a value threw | It throws only if no other condition rejects the row, in text, Parquet, statistics and partitions |
| 1324 | `status` beside `Status` after the sample refused the job | Only the sample could make a name case-sensitive | The spelling of the column prevails, unless it was inferred or a condition has another |

An object is skipped like other text, except MongoDB's `{"$numberLong": "4"}`, which is a number in another notation (bug 515).
A partition value that cannot be compared is still refused if only a condition on the files' columns would reject its rows, because the listing does not read them.

**Tests.** `RejectedRowTest.refusesAValueOnlyIfNoConditionRejectsItsRow` and `ignoresAJsonMemberWithoutASingleValueInARejectedRow`, and `LogFormatTest.prefersOnlyAConditionsSpellingOfALateMember` and `skipsAnObjectAsInvalidUnlessItWrapsANumber`.

**Cost.** A Parquet column with such a value is read up to three times. In text, the rejecting condition moves to the front, so few rows cost an exception. The time was not measured.

**Bug 1416,** found by a model tester of that fix. With `--columns src,dst,RTT`, a late line with `rtt` and `RTT` gave the value of `rtt`, which was the sample's spelling.
The layout lacks the requested spelling of a stored column, so such a line is refused again; only a member that a condition alone reads may have two spellings. `LogFormatTest` has the case.
