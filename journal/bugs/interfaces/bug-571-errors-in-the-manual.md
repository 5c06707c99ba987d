# Bug 571: The manual has errors and contradictions

Found by a model tester, and by a model that listed the promises.

## Symptom

Sixteen statements were wrong or incomplete, sixteen pairs contradicted each other, and 13 of 19 known issues had no expected failure.

## Fix

The pages that they name have since been [rewritten](../../manual.md), and each fix corrects its own sentences. A model then compared both lists with the new pages, and corrected what was left.

## Tests

`ManualTest` checks only links and generated pages.
