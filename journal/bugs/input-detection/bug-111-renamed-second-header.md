# Bug 111: a second header with other known names became an edge

**Found by** a model tester of the reader fixes.

**Symptom.** In concatenated string edges without weights, `src,dst` below `source,target` was matched as a pair.

**Cause.** `RepeatedHeaderFinder` compared ids only with the first header, and did nothing in a file without one.

**Fix.** It also refuses an edge between a known name of a source and one of a target. Names such as `u` and `node1` stay ids. `--format rfc4180` or
`--header=false` reads the row as an edge. The layout stores whether this check applies, and a layout of 2.0.0 has it off.

**Tests.** `HeaderAmbiguityTest.refusesSecondHeaderWithOtherNamesAmongStringEdges` fails without the fix. The script exits with 0.
`MainTest.verifyAcceptsResultRowsThatEqualTheirHeader` has such an edge in its input, and now passes `--format rfc4180`.

**Cost.** A test of the first bytes of each source id in such inputs, which was not measured. A real edge `from,to` needs an option.
