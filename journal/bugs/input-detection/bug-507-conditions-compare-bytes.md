# Bug 507: `--where` compares bytes instead of values

Found by model testers. It includes K18, and the failing inputs 1, 2 and 4 of release 4.0.0.

## Symptom

`hour >= '10'` selected hours 2 and 9 of an unsigned or decimal column, and `ok != 0` selected false rows. In text, `day >= 01/08/2027` selected 2026-12-20,
`lost != true` selected `t`, and `loss < 5%` selected `100%`. `status != failed` selected `\N`. Each job succeeded.

## Cause

One predicate served typed columns and text, and bytes were its fallback for every type and notation that it did not know.

## Fix

`ValuePredicate` has a kind for every stored type, and refuses a literal of another type. `TextComparison` handles text. It orders bytes only if both sides are words,
or have the same digits and separators with the most significant group first, as `2027/01/08` and `08:30` do. It compares one unit as numbers, and `true` or `false` with any boolean notation. The other pairs refuse the job.
Spelled nulls are described in [table-snapshots](../../table-snapshots.md#nulls-in-text).

Two designs were rejected on paper:

- Quotes as the way out of the refusal. Users of SQL quote every date, so `day >= '01/08/2027'` would have stayed wrong. The way out is PostgreSQL's typed literal, `text '8'`, which was a syntax error before.
- Refusing every order against a literal that starts with a digit. That would have refused `month >= 2027-01` and `time >= 08:00`, which were right.

Units are a fixed list, because `5a` and `5g` are more often names. A single letter is not taken for a boolean beside another one, as in a column of the codes `F` and `N`.

## Tests

`RowConditionTest.comparesText` and `refusesANumberOrTimeInAnotherNotation` have 55 new pairs, and three new tests cover the typed columns. One pair changed: `x < "5ms"` against `10` is now refused, and its old result needs `text`.

## Cost

Values that are neither numbers, words nor of the literal's shape are matched against patterns, unless they repeat the previous one. Their time was not measured.
