package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.EdgeBuffer;
import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.JobPlan;
import com.bilwater.winnow.core.job.RoundBound;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The passes of a job.
 *
 * @param prefix if present, the first pass. The second is planned when its contraction is known.
 * @param wholeGraph the only pass; or the second, if the prefix contracts the graph too little. Any
 *     other second pass {@linkplain Pass#isWithinBounds stays within its bounds}.
 * @param loadLimit the most records that a task of any second pass may read from a shuffle
 * @param extensionRoundCount further rounds for {@linkplain PrefixExtension extensions}, which may
 *     also use those that the other passes leave
 */
record MsfPlan(
    @Nullable Pass prefix,
    Pass wholeGraph,
    ClusterLimits limits,
    long loadLimit,
    int extensionRoundCount) {
  MsfPlan(@Nullable Pass prefix, Pass wholeGraph, ClusterLimits limits, long loadLimit) {
    this(prefix, wholeGraph, limits, loadLimit, 0);
  }

  int getRoundCount() {
    return (prefix == null ? 0 : prefix.getRoundCount())
        + extensionRoundCount
        + wholeGraph.getRoundCount();
  }

  JobPlan toJobPlan() {
    JobPlan last = wholeGraph.toJobPlan();
    if (prefix == null) {
      return last;
    }
    JobPlan first = prefix.toJobPlan();
    List<RoundBound> rounds = new ArrayList<>(first.rounds());
    rounds.addAll(
        Collections.nCopies(extensionRoundCount, new RoundBound(Pass.EXTENSION_ROUND, 0, 0, 0, 0)));
    rounds.addAll(last.rounds());
    // The prefix may end early, so a round's bounds cover all later rounds.
    long shuffleRecords = 0;
    long outputRecords = 0;
    VertexDomain domain = prefix.getDomain();
    if (ExtensionPlanner.supportsDomain(domain) && rounds.size() > 2) {
      // After extensions of the prefix, any round may be the first of a pass.
      for (RoundBound round : last.rounds()) {
        shuffleRecords = Math.max(shuffleRecords, round.shuffleRecords());
        outputRecords =
            Math.max(outputRecords, round.outputRecords() + LabelWriter.getMaxRecordCount(domain));
      }
    }
    for (int index = rounds.size() - 1; index > 0; index--) {
      RoundBound round = rounds.get(index);
      shuffleRecords = Math.max(shuffleRecords, round.shuffleRecords());
      outputRecords = Math.max(outputRecords, round.outputRecords());
      rounds.set(
          index,
          new RoundBound(
              round.name(), limits.taskMemoryBytes(), loadLimit, shuffleRecords, outputRecords));
    }
    long retainedRecords = 2 * prefix.stages().getLast().outputRecords();
    // The labels have two replicas, and every worker caches them. Those of an extension and of its
    // predecessor have under half of this size each.
    long labelBytes =
        (limits.workerCount() + 2L) * LabelWriter.getMaxRecordCount(domain) * Long.BYTES;
    return new JobPlan(
        rounds,
        Math.max(first.storedRecords(), last.storedRecords() + retainedRecords),
        Math.max(first.diskBytes(), last.diskBytes())
            + retainedRecords * EdgeBuffer.getEdgeBytes(domain)
            + labelBytes,
        last.resultBytes());
  }
}
