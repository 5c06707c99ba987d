# Bug 34: headers, comments and records were mistaken for each other

The model tester of the inputs area found five forms of it. Each gave a wrong result with exit status 0.

## Cause and fix

The readers skipped a line on its first plausible reading, without trying the other one.

| Input | It was | It is |
|---|---|---|
| A first row `10.0.0.1,10.0.0.2,timeout` | The header, because text stood above numbers | Refused, unless an option or a name shows a header (`HeaderEvidence`) |
| A first row `oslo,,` above string ids | A title | Refused |
| A first row `\N,\N` | Evidence of integer ids, so all rows were invalid | No evidence; the first value that is not null decides |
| A first id whose type most sampled rows lack, while invalid rows are skipped | The id type | Refused (`ValueChecks`) |
| A second header in another order or with other known names | An invalid row, or an edge | Refused (`HeaderNames`, `RepeatedHeaderFinder`) |
| The header `#,x,y` | A comment, so the row number was a coordinate | Refused without `--header` |
| `% Coffee,3,4` below `name,lat,lon` | A comment | Refused without `--format` |
| `# weight source target` above another comment | Ignored | The header, as documented |

## Rejected options

- Refusing every invalid value that equals some column name. A table may have a column `timeout` and the weight `timeout`. So the fast path only
  passes such a row to `RowParser`, which requires two names.
- Trying the record reading for every comment. With whitespace and string ids, `# Nodes: 5` is a valid edge from `#`, so that would refuse ordinary
  files. Above the first record such a line stays a comment.

## Evidence and cost

`HeaderAmbiguityTest` fails without the fix in 33 of 38 cases; the others are files that must still be read. The five scripts exit with 0.
`TextFuzzTest.readsIrregularRowsBetweenRegularOnes` writes comments that are valid records, and now passes `--format text`.

Some files that were read correctly need an option now, such as one with a commented-out edge between string ids.

A later change also refuses a first row in which every word above a number names a failure, as in `timeout` or `error,timeout`, or is an invalid value of a sampled record.
Its three cases failed before. A first row of other words that never recur is still the header: nothing distinguishes it from `width,height`, and refusing
both would refuse ordinary files.
