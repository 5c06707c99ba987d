# Detecting the layout of a text file

## Problem

Every rule that skips a line (title, header, comment, count) can also drop a record without a message.
The policy: skip a line only if it cannot be a record; if it can be both, refuse and name the option.

## Decisions

- **Delimiter.** A constant field count is not enough: Rocketfuel's `Perth,+WA Cairns,+QLD 7` has three
  fields by comma and by space. The delimiter that yields the most bytes of numbers wins.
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
