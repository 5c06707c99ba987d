# Bug 35: count lines, attributes and columns were guessed wrongly

The model tester of the inputs area found eleven small inputs that gave a wrong result with exit status 0.

## Causes and fixes

| Input | Cause | Fix |
|---|---|---|
| `10000 6000` above 6,000 edges | The check assumed a connected graph | If the sampled ids fit, inspection counts the rows, and refuses a match. This also applies to other delimiters and to `n n m` |
| A nested `'weight'` in NetworkX attributes | A regular expression ignored nesting | `EdgeAttributes` tries only the entries outside strings and brackets |
| Unix times in a third unnamed column | Position alone made the weight | Refused if every sampled value is a Unix time |
| `viewer,x,y` | Only `viewer_id` was a known name | The bare nouns are refused too, and so is a column of ascending integers beside fractions |
| `md5sums.txt` beside the parts | Its lines are edges between strings | Refused by content |
| `y=10/` above a column `x` | Keys without a role were ignored | Refused if the key differs from a coordinate's name only in its axis or number |
| `# x,y` with `--header=true` | The first record became the header | Refused |
| `# x,y` in one part and `# y,x` in another | Unknown names were not compared | The layout keeps them, and another order is refused |
| A header in a later part only | The check covered only two columns | It covers any width |
| A `weight` column in one part, and a directory `weight=2` for the first | The first part decided | Refused, as is such a directory in a later part only |
| `% bip` | The banner needed a second word | Refused as bipartite |

Dropping the assumption of connectivity without counting was rejected. In a shuffled edge list, the first id is the largest of the 400 sampled ones
about once in 400 files, and each of those would be refused.

## Evidence and cost

All 22 cases of `LayoutAmbiguityTest` fail without the fix; `HeaderAmbiguityTest` has the three inputs with headers. The three scripts exit with 0.

Counting reads the first part once more, up to the suspected edge count, in the rare file whose first row fits. Real weights near 10^9, and a sorted integer
coordinate, need `--columns` unless their names show the role.

The inspection of Parquet reads no rows, so `RoleChecks` takes its evidence from the bounds of the first row group: Unix times, or a range with one integer for each row.
Four further cases failed without that. Identifiers with gaps, and files without statistics, give no such evidence; the fix of bug 205 samples their rows.
An identifier with an unknown name and unordered values is still a coordinate, since the file then holds no evidence against that.
