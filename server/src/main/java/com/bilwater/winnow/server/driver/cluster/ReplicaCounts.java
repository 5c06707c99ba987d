package com.bilwater.winnow.server.driver.cluster;

/** The numbers of machines that hold a block. */
public final class ReplicaCounts {
  /** Required before a log entry may reference a block. */
  public static final int MIN_DURABLE_REPLICAS = 2;

  /** For results, manifests and the input of a long job. */
  public static final int FULL_REPLICAS = 3;

  private ReplicaCounts() {}
}
