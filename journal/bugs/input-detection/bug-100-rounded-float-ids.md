# Bug 100: rounded floating-point ids merged as string ids

**Found by** a model tester of the inputs as a lead, and shown while fixing bug 94.

**Symptom.** A Parquet `DOUBLE` id of 2^53 or more was refused as an integer, with the advice to pass `--id-type string`. With that option, or beside a string column,
it was read, although distinct ids had been rounded to one value. pandas writes such a column if integer ids include a null.

**Cause.** `ValueConverter` checked the magnitude only for integer ids.

**Fix.** It checks every floating-point id, and the message advises exporting the ids as integers or strings. A layout that 2.0.0 stored is read as before.

**Tests.** `ColumnMatchingTest.refusesRoundedStringIds` fails without the fix. `LegacyLayoutTest` has the reload.

**Cost.** Large floating-point ids that happen to be exact are refused too, since the file cannot show that.
