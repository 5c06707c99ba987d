package com.bilwater.winnow.server.simulation;

import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.ApiJson;
import java.util.Map;

/**
 * The parameters of a {@link SyntheticAlgorithm} job.
 *
 * @param samplePercent the share of its input that a round keeps
 * @param accumulating if set, each round reads the input and adds to the result, as matching does;
 *     otherwise it reads and replaces the previous round's output, as a spanning forest does
 * @param summaryBytes the size of each task's summary; large ones force manifests into blocks
 * @param threadCount the cores of each task
 */
record JobShape(
    int roundCount,
    int mapTaskCount,
    int partitionCount,
    int samplePercent,
    boolean accumulating,
    int summaryBytes,
    int threadCount) {
  private static final String PARAMETER_NAME = "shape";

  /** Creates a shape with one thread per task. */
  JobShape(
      int roundCount,
      int mapTaskCount,
      int partitionCount,
      int samplePercent,
      boolean accumulating,
      int summaryBytes) {
    this(roundCount, mapTaskCount, partitionCount, samplePercent, accumulating, summaryBytes, 1);
  }

  static JobShape parseShape(JobSpec spec) {
    return ApiJson.GSON.fromJson(spec.parameters().get(PARAMETER_NAME), JobShape.class);
  }

  Map<String, String> toParameters() {
    return Map.of(PARAMETER_NAME, ApiJson.GSON.toJson(this));
  }
}
