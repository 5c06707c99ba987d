package com.bilwater.winnow.algorithms.graph;

import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.job.JobSpec;

/**
 * Tells a wrapped algorithm that its rows are not the loaded ones: edges are combined or excluded,
 * and self-loops stand for the vertices of removed rows. The input's statistics are then only upper
 * bounds on those of its edges.
 */
public final class DerivedInput {
  /** No job can set this parameter, because no algorithm declares it. */
  private static final String PARAMETER = "derived_input";

  /** The context of a task whose input lacks some of the loaded edges. */
  public interface NameSource {
    /**
     * Writes the names, but not the addresses, of the endpoints of the edges that the task has
     * read, as column 0 of each batch. The task must have released its memory.
     */
    void writeEndpointNames(RecordWriter writer);
  }

  private DerivedInput() {}

  public static JobSpec markSpec(JobSpec spec) {
    return spec.toBuilder().parameter(PARAMETER, "true").build();
  }

  public static boolean isMarked(JobSpec spec) {
    return spec.parameters().containsKey(PARAMETER);
  }
}
