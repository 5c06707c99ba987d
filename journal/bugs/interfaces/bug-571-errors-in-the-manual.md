# Bug 571: The manual has errors and contradictions

Found by a model tester, and by a model that listed the promises. It is open.

## Symptom

Sixteen statements were wrong or incomplete, sixteen pairs contradicted each other, and 13 of 19 known issues had no expected failure.

## Fix

The pages that they name have since been [rewritten](../../manual.md), and each fix corrects its own sentences. The two lists have not been checked against the new pages.

## Tests

`ManualTest` checks only links and generated pages.
