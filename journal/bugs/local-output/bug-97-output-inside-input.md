# Bug 97: An earlier result is read as input

**Found by** a model tester.

**Symptom.** With outputs below the input directory, the second night's forest had the first night's edges.

**Cause.** Only an output that already was an input file was refused.

**Fix.** That of [bug 4](bug-4-output-replaces-input.md).

**Tests.** `LocalOutputTest.refusesAnOutputThatAnInputWouldSelect` failed before the fix. Its script exits with 0 in the default variant.

**Cost.** Such an output is a usage error.
