package com.bilwater.winnow.algorithms.graph;

import com.bilwater.winnow.core.job.JobSpec;

/**
 * Tells a wrapped algorithm that its rows are not the loaded ones: edges are combined or excluded,
 * and self-loops stand for the vertices of removed rows. The input's statistics are then only upper
 * bounds on those of its edges.
 */
public final class DerivedInput {
  /** No job can set this parameter, because no algorithm declares it. */
  private static final String PARAMETER = "derived_input";

  private DerivedInput() {}

  public static JobSpec markSpec(JobSpec spec) {
    return spec.toBuilder().parameter(PARAMETER, "true").build();
  }

  public static boolean isMarked(JobSpec spec) {
    return spec.parameters().containsKey(PARAMETER);
  }
}
