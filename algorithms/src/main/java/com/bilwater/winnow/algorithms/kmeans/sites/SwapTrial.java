package com.bilwater.winnow.algorithms.kmeans.sites;

/**
 * The swaps that the surveys have made since they measured the k previous and fixed candidates.
 * Loads near a swap are estimates, so one that pays for less overflow with more cost may make both
 * worse. A later survey must confirm such swaps, or the previous sites return. See
 * journal/previous-results.md.
 *
 * @param cost that of the previous sites
 * @param overflowShare that of the previous sites
 * @param requiredGain the change threshold times the own costs of the replaced sites
 * @param needsConfirmation whether only less overflow has justified some swap
 */
public record SwapTrial(
    double cost, double overflowShare, double requiredGain, boolean needsConfirmation) {
  /** A smaller relative change of the overflow may be a rounding error. */
  private static final double MIN_RELIEF = 1e-6;

  SwapTrial addSwap(double swapRequiredGain, boolean gainsCost) {
    return new SwapTrial(
        cost, overflowShare, requiredGain + swapRequiredGain, needsConfirmation || !gainsCost);
  }

  /** Returns whether the swaps stay, given what a survey has measured after them. */
  boolean isConfirmed(double surveyedCost, double surveyedOverflowShare) {
    return cost - surveyedCost >= requiredGain
        || (overflowShare > SwapEvaluator.TOLERATED_OVERFLOW_SHARE
            && surveyedOverflowShare < (1 - MIN_RELIEF) * overflowShare);
  }
}
