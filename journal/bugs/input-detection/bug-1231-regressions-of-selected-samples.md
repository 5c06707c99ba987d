# Bugs 1231 to 1235: Five regressions of the fixes of 1024, 1031 and 1033

**Found by** a model tester of those fixes. Release 4.0.0 has none of them.

| Bug | Symptom | Cause | Fix |
|---|---|---|---|
| 1231 | `1.250` was read as 1.25 beside a rejected `12,5` | Any selected point hid the rejected rows | Only a point that cannot group thousands does |
| 1232 | `2027-01-07_12-30-00` was refused near a date limit | Every unknown form of a time counted as having a zone | A zone needs a name or an offset, and only zeros can be midnight |
| 1233 | Postal codes were refused under a selective condition | Two selected rows decided the id type | Leading zeros in rejected rows count, unless the sample is the whole input |
| 1234 | One part with numeric names refused hexadecimal ids | Each split had to show a text id | Only a spelling such as `21.0` is refused, which is what made 1024's matching invalid |
| 1235 | A rejected row with the values `origin` and `destination` counted as a header | Any two endpoint words sufficed | The row must also have a column's name, or a known name in a column that the job reads |

After 1233 and 1234, plain integers can be read as strings because of rejected rows, as in release 4.0.0. The result is valid, but its ties can differ from the prefiltered input's.
Sampling on until 200 rows are selected would end that, but one worker might then read the whole input.

A second tester found two of these fixes incomplete. `1e5` passed beside `100000` (1281), so every number that is no plain integer is refused now.
The values `error` and `timeout` passed for a header beside columns of those names (1282), so a header must name, or be in, a column that the job reads.

It also found that `T23-30-00-0500` and `_PST` passed for local times, which count as zones now, as do `-05-00` and `_pst`.
No pattern tells every zone from a label, so [the final rule](bug-1031-date-condition-ignores-named-zone.md) refuses any unknown suffix that could decide the row.

A third tester showed that a header which renames all of the job's columns then passed (1291), so two fields with their own columns' names suffice too.

**Tests.** Six new cases of `RejectedRowTest`, and three rows of `RowConditionTest`. The case that required a refusal of any numeric id now requires it for four other spellings of 3, also in a later batch.
