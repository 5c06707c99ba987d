# Bug 648: Release 4.0.0 opens the data directories of the next release

Found by a model tester, as a lead.

## Symptom

The manual says that an earlier release refuses a converted directory. Release 4.0.0 started on one, and would skip the record components that it does not know.

## Cause

The directory's format version had not been raised with the records.

## Fix

It is now 4. The conversion keeps the directory's id.

## Tests

`DataDirectoryTest.keepsTheDirectoryIdOfFormatVersion3`, and `UpgradeIT`.

## Cost

Going back needs a copy of the directories, as after every earlier release.
