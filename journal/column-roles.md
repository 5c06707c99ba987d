# Column roles, delimiters and id types

## Problem

Two independent searches each found over a dozen ordinary files that gave a wrong answer with exit status 0. They had three causes:

1. Position filled every role that no name filled, so `edge_id,start_node,end_node` made `edge_id` the source. One recognized
   name was enough, even if another column was an equally good weight.
2. Whitespace competed with explicit delimiters by the bytes of numbers that it produced. `Gate 1,Gate 2,5` lost to the decimal comma `2,5`.
3. The first record fixed the id type, and later rows were never checked against that guess.

## Roles

| Option | Outcome |
|---|---|
| Add names for each failing file | Rejected: it leaves position as the fallback, which is the cause |
| Require `--columns` unless every name is known | Rejected: it refuses `origin,arrival,minutes`, `worker_id,task_id` and `a,b,c`, which have one reading |
| A whole name selects; a word in a name only objects | Chosen |

The asymmetry is the design. The lists of words are incomplete, as any list is, but a missing weight name now causes a refusal with the
option to paste, where it caused a wrong answer. Two gaps remain, because the file holds no evidence: three unnamed columns whose third is
a timestamp, and an identifier among coordinates whose name has no known word.

Partition keys are parsed from the whole path, because the reader does not know the input's root. A directory such as `length=10` may then
describe an experiment. So only the key `weight` is used without an option, and its synonyms are refused.

## Delimiters

"Explicit always wins" was the aim, but two readable kinds contradict it: Rocketfuel's `Perth,+WA Cairns,+QLD 7`, and `1 2 0,5`. In both,
the comma gives no usable table, so whitespace wins there, and only without a `.csv` name. `Main Street 1,5` fits both readings and is refused.

A decimal comma after the sample got an option. Accepting either mark for each value was rejected: one file could then have `1.234` for 1234
and `1,5`, which is refused today.

## Leading zeros

`00501` and `501` are one integer and two postal codes. The sample selects strings, but a later zero must be refused, and so every id needs a check.
The table gives the CPU time of parsing alone, as a ratio, from alternated splits in one JVM on a shared machine.

| Check | 6 digits | 9 digits | 19 digits | Compared with |
|---|---|---|---|---|
| Scalar loop over the first digits | 1.04-1.07 | 1.04 | 1.04 | No check |
| Vectorized, one loop per word; the first replaces the check of the digit count | 1.01 | 1.02-1.03 | 1.04-1.05 | No check |
| The same | 1.01-1.02 | 1.03-1.04 | 1.05-1.07 | 8a89c63 |
| Also no sign loops for decimals without signs | 1.00-1.01 | 1.02-1.03 | 1.05-1.06 | 8a89c63 |
| Also no check of words that all have 8 digits (chosen) | Not run | 1.01-1.03 | 1.01-1.04 | 8a89c63 |

The generator's files have fixed-scale weights, which gain nothing from the sign loops: 1.01-1.05 with dense ids and 1.04-1.06 with sparse ids.
String ids, which are checked for null markers, are at 0.99-1.01. `--id-type` turns the check of zeros off.

What failed:

- `Long.numberOfLeadingZeros` gives a shorter formula, but its loop takes 1.5 ns per element on AVX2, against 0.4 ns for the chosen comparison.
- Fusing `combineWords` with `accumulateWords` cost 10-16%, and one more addition in `consumePartialWords` cost 18-36%. The likely cause is that
  C2 no longer vectorizes these loops.
