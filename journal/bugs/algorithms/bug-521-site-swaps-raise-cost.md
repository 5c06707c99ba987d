# Bug 521: `--previous` replaces sites and raises the cost

Found by a model tester.

## Symptom

On unchanged input with an overflow of 0.083%, 13 of 250 sites were replaced, and the cost rose by 0.4%.

## Cause

Swaps were justified by estimated loads and costs, which nothing compared with those of the previous sites.

## Fix

Surveys measure the open sites exactly, and a later survey confirms the swaps that only less overflow justifies, or restores the previous sites (`SwapTrial`). [Previous results](../../previous-results.md) has the attempts and their numbers.

## Tests

`SiteSelectionTest.replacesPreviousSitesOnlyForLessCostOrLessOverflow`, and the two tests `appliesTheChangeThreshold...`. The script passes.
`verify` also accepted all of 80 random jobs on a cluster, with and without candidates, and with k - 1 to k + 2 previous sites.

## Cost

A job with such swaps uses a further survey round. A job with other than k valid previous sites has no measured start, so its swaps are not confirmed.
