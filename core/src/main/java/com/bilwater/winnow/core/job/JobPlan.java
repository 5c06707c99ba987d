package com.bilwater.winnow.core.job;

import java.util.ArrayList;
import java.util.List;

/**
 * The upper bounds that admission promises. A job may finish in fewer rounds.
 *
 * @param storedRecords the peak of the records stored on all machines: 2 x (input + retained round
 *     output + new round output) + shuffle during a round, and 2 x input + 3 x result at the end
 * @param diskBytes the peak of the bytes stored on all machines
 * @param resultBytes one replica of all tables of the result
 */
public record JobPlan(
    List<RoundBound> rounds, long storedRecords, long diskBytes, long resultBytes) {
  /** Returns bounds that also hold for {@code other}. The longer plan names the rounds. */
  public JobPlan includePlan(JobPlan other) {
    if (other.rounds.size() > rounds.size()) {
      return other.includePlan(this);
    }
    List<RoundBound> bounds = new ArrayList<>(rounds);
    for (int index = 0; index < other.rounds.size(); index++) {
      bounds.set(index, rounds.get(index).includeBound(other.rounds.get(index)));
    }
    return new JobPlan(
        bounds,
        Math.max(storedRecords, other.storedRecords),
        Math.max(diskBytes, other.diskBytes),
        Math.max(resultBytes, other.resultBytes));
  }
}
