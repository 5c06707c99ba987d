# Bug 1031: A date in `--where` ignores the offset of a time that names its zone

Found by a model tester.

## Symptom

`at >= 2027-01-02` selected `2027-01-02 00:30:00 +0100 CET`, and `at > 2027-01-02` selected `2027-01-02 00:00:00,000`.

## Cause

Any text that starts with a date and is not ISO 8601 was compared with a date by its bytes.

## Fix

The notations of Go and Java, `GMT` and a decimal comma are parsed. Another time of day is refused on the days where its zone, or its being midnight, can decide the row.
Region names are not resolved, because the result would depend on each worker's time zone database.

## Tests

Nine pairs in `RowConditionTest`.
