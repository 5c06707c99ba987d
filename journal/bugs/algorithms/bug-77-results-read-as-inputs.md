# Bug 77: `verify` and `--initial-centers` rejected correct results

**Found by** a model tester of the answers.

**Symptom.** A CSV result with coordinates named `0,1,2` was rejected by both. `verify` also rejected ids with a late line break, a leading byte order mark,
a NUL byte or invalid UTF-8, and a first row of hyphens.

**Cause.** Results were read with the detection that guesses the layout of inputs. The unmatched list had a parser of its own, which decoded ids as UTF-8.

**Fix.** `verify` reads every table through `ResultFile`: RFC 4180 with a header, columns by index, and ids as bytes. Only a graph with another header than
Winnow's is still detected. For initial centers see [bug 121](../input-detection/bug-121-centers-by-position.md).

**Rejected.** Quoting a leading byte order mark in `CsvWriter`. Clients convert pages to CSV and compare the published digest, so stored results with such ids would fail that check.

**Tests.** `ResultFileTest` fails without the fix in 11 of 13 cases. Both scripts exit with 0. One message that `MainTest` expects has changed to the readers' wording.

**Cost.** `verify` reads a CSV table with string ids once more, to learn whether it can be split. A k-means result must have commas and its header on the first line.
