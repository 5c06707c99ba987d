# Bug 54: `batch` runs out of memory on a client of 1 GiB

Found by the model tester of the clients area.

## Symptom

40 concurrent Parquet downloads ended with `OutOfMemoryError` in 2 of 8 attempts, and left no manifest.

## Cause

The process-wide limit counted only the text of ranges that were being fetched. It omitted their pages, the ranges that awaited the writer, each download's pool of
free buffers, the Parquet writer and the file buffers.

## Fix

A download first reserves its writer, its file buffers and two ranges from a quarter of the heap, and waits for that in arrival order. Further ranges come from a second quarter if it has room.
A range counts until it is written, and a download keeps its share until it ends, as its pool does.

A range's buffer is sized for the table's mean row, so one with much longer rows still grows beyond its share.

## Tests

`HeapLimitsIT.downloadsManyResultsWithASmallClient` fails with `OutOfMemoryError` without the fix. The script exits with 0 after 8 attempts.

## Cost

A client of 1 GiB downloads 2 or 3 large tables at a time.
