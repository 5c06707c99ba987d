# Bugs 664, 665 and 668: The fixes for tables and range indexes refuse valid inputs

Found by a model tester, who reviewed the fixes of bugs 508 and 514.

## Symptom

An Iceberg table was refused if a partition column had been added after an import. A Delta partition refused a job after its deletion, and so did the value `inf`. A range index named `edge_id` refused a positional graph.
A condition on a binary Delta partition selected wrong rows.

## Cause

Any name mapping made every file without the column ambiguous. The predicate also ran on removed files. The trial with the range index let its own ambiguity escape. Binary values are escaped in the log.

## Fix

A file without the column is ambiguous only if another selected file is partitioned by it and its metrics do not show the column. Only a live file can refuse a job. The trial's ambiguity counts only if the index has the name of an edge's role. Binary partitions are refused.

## Tests

`TableMetadataTest.ignoresTheValueOfARemovedDeltaPartition`. The tester's Iceberg table and data frames were rebuilt with PyIceberg and pandas and are read; they have no test.

## Cost

None.
