package com.bilwater.winnow.reference;

/**
 * Checks one result. Construction checks what needs no input. The input can then be scanned in any
 * number of disjoint parts, on any machines. Each step throws {@link InvalidResultException} when
 * it finds a counterexample.
 */
public interface Checker {
  /** Checks the records of {@code input} on all cores. */
  Evidence scanInput(BatchInput input);

  /** Returns the statistics of a valid result, given the combined evidence of the whole input. */
  Record finishCheck(Evidence evidence);

  /**
   * Completes {@link #finishCheck}. It reads the whole input only if the evidence is not decisive.
   */
  default void recheckInput(BatchInput input, Evidence evidence) {}
}
