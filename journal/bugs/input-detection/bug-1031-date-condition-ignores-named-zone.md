# Bug 1031: A date in `--where` ignores the offset of a time that names its zone (partly open)

Found by a model tester.

## Symptom

`at >= 2027-01-02` selected `2027-01-02 00:30:00 +0100 CET`, and `at > 2027-01-02` selected `2027-01-02 00:00:00,000`.

## Cause

Any text that starts with a date and is not ISO 8601 was compared with a date by its bytes.

## Fix

The notations of Go and Java, `GMT` and a decimal comma are parsed. Another time of day is refused on the days where its zone, or its being midnight, can decide the row.
Region names are not resolved, because the result would depend on each worker's time zone database.

The first fixes listed the spellings of zones, and each tester found another, last `2027-01-01_23-30-00_eastern`. That list is deleted. A time now counts as UTC only if all of its suffixes are known to be neutral,
so a gap in the list is a refusal instead of a wrong answer. Any other suffix may be a zone from -12:00 to +14:00, and refuses the job from noon of the day before the limit until 15:00 of its day.

## Cost

A real label in those hours, as in `2027-01-08_02-00-00_retry`, is refused too. The message names `text`, which selects the rows that release 4.0.0 did. A suffix without a time of day, such as `_1_retry`, is never a zone.

## Tests

Eleven pairs in `RowConditionTest`, and its `refusesATimeWhoseZoneResemblesALabel` and `comparesTheDateOfATimeWithoutAZone`.

**Bugs 1411 and 1412,** found by a model tester of that rule. A time after an unlisted separator, as in `2027-01-07 - 23:30:00 -0500`, still passed for UTC; an unmistakable clock now counts after any text.
Common extensions such as `.bz2`, and counters such as `-0001`, were refused; they are now neutral. Eleven new cases of `RowConditionTest` failed before.
That fix refused labels with an address, a port or a time without a suffix, such as `2027-01-08_backup_02-00-00` (bug 1451). Only a valid clock counts now, and a label before it only if it has a zone's abbreviation.
Digits without separators after a label are a time only before such an abbreviation or an offset, as in `2027-01-07 Thu 2330 EST`; otherwise they cannot be told from a counter.
A further tester found that offsets and names such as `America/New_York` before the clock were dropped with the label (bug 1473); they count as zones now. Any other word there stays a label, which the manual states.

**Open.** A model that read the last fix found that `US/Eastern` before a time is still a label, and that in `_job_1001_MT_23-30-00_EST` the label passes for the clock. Labels such as `CT` are refused.
Each of four changes to these patterns traded a wrong answer against a refusal, because a word before a time can be either. `RowConditionTest.refusesATimeAfterAnUnlistedZoneName` is expected to fail.
