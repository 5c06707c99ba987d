package com.bilwater.winnow.protocol.api;

import java.util.List;

/**
 * The body of {@code POST /v1/batches}, which declares the jobs that a client is going to submit.
 *
 * @param runId a random id that the client repeats in {@link SubmitRequest#batchRunId}
 */
public record BatchRun(String batchId, String runId, List<String> jobNames) {
  /** Returns a new run, which the cluster does not know yet. */
  public static BatchRun create(String batchId, List<String> jobNames) {
    return new BatchRun(batchId, RandomIds.createId(), jobNames);
  }
}
