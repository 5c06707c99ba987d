# Bug 563: Valid inputs and options are refused

Found by a model tester. It includes the failing inputs 8 and 9 of release 4.0.0. Input 6 is part of [bug 515](bug-515-json-member-case.md).

## Symptom

Five things were refused: a complete vertex table of addresses beside a previous name, which "lacks -256"; a k-means result with sorted columns; a table of candidates that had gained the column `fixed`; an array for `different`; and edges with the columns `src,dst,provider`.

## Cause

- The table's range of addresses was compared with the range of all name hashes.
- A result's coordinates had to precede `point_count`.
- The first part decided which optional columns all parts have.
- An array repeats its option, which took one value.
- A text column could be a malformed weight unless its name was in a short list.

## Fix

- The ranges are compared only if the input's is exact. Otherwise the first scan finds a missing id.
- Coordinates may follow the count. A result of other dimensions is still refused.
- Each Parquet part has its own optional columns, and parts may differ in unused columns. Delimited text still needs an optional column in all parts or in none, and the refusal now says so.
- `different` is a list parameter.
- Text under a name such as `provider` is no weight. The first version trusted the sampled values, which caused [bug 707](bug-707-weight-column-ignored.md). I rejected ignoring all text: `12ms`, or a first value `timeout`, would silently give an unweighted graph.

## Tests

`SideNameCollisionTest.acceptsATableOfAddressesBesideAPreviousName`; in `SideTableTest`, `findsTheCoordinatesOfAReorderedResult`, `readsOptionalColumnsThatOnlySomeParquetPartsHave` and `namesAnOptionalColumnThatOnlyALaterTextPartHas`; `ParameterOptionsTest.joinsTheArrayOfAListParameter`; `ColumnRoleTest.readsEdgesBesideAColumnOfWordsAsUnweighted`.
Both scripts pass, and inputs 8 and 9 give the expected sites.

## Cost

Each split of Parquet candidates or previous centers reads its footer twice.
