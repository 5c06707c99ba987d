package com.bilwater.winnow.server.driver.cluster;

/** Why an input is listed, which decides its heap reservation and the workers that it may skip. */
public enum ListingPurpose {
  /** The first listing of a job's main input. */
  LOAD,

  /**
   * A side input, or the main input again without skipping. It bypasses the {@link ListingBudget},
   * because its job already holds disk space that the budget's holder may be waiting for.
   */
  LOAD_COMPLETE,

  /** The source of an accepted job's lost blocks. Any worker may be skipped. */
  RELOAD
}
