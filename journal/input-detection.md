# Detecting the layout of a text file

## Problem

Every rule that skips a line (title, header, comment, count) can also drop a record without a message.
The policy: skip a line only if it cannot be a record; if it can be both, refuse and name the option.

## Decisions

- **Delimiter.** A constant field count is not enough: Rocketfuel's `Perth,+WA Cairns,+QLD 7` has three
  fields by comma and by space. The delimiter that yields the most bytes of numbers wins. This now ranks only
  explicit delimiters; see [column-roles.md](column-roles.md).
- **`n m` above unweighted edges.** Accepting it when the counts match was considered and rejected: a path
  written in descending order (`9 8`, `8 7`, ..., `1 0`) matches exactly.
- **Line breaks in quotes** make a byte range ambiguous. Refusing only records that cross a split would make
  the outcome depend on the worker count. So the sample decides, and such a file is read by one task.
- **Declared edge counts** are checked, which also needs one task per file. Such files are small.

## Mistakes that tests found

| Mistake | Found by |
|---|---|
| A split that started inside the byte order mark dropped the first record | Reading every dialect at every split size |
| `1, 2, 3` was taken for space-separated numbers with decimal commas | The dialect list |
| `#DIV/0!` in the first column was skipped as a comment | Generated spreadsheet variants |
| String edges above a header, in a file sorted with its header, were skipped as titles | Rereading the rules |

## Formatted numbers

A first record with the id `63 516` made all ids strings, so `63516` in a later row was another vertex: a wrong answer. Without a header,
such a row could also be skipped as one, and `63 516<TAB>7` was read as three numbers. The cause was one test, "not a number, so text".
Detection now treats grouped digits, a Unicode minus sign and invisible padding as numeric.

Ids grouped by spaces or apostrophes have one numeric reading and are parsed. Periods and commas have two (`63.516`), so those ids
are refused with the cause. `192.168.100.200` has the form of a grouped integer and stays text, as does `12_345`, a common grid label.
