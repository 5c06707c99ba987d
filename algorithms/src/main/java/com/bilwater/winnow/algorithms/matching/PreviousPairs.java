package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.algorithms.changes.ChangeWriter;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.core.round.StageOutput;
import com.bilwater.winnow.core.round.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The driver's state of the previous pairs: those that no round has reached, and the changes. */
final class PreviousPairs {
  private final double threshold;
  private final List<Run> changes;
  private List<Run> remaining;
  private long addedCount;

  /** Starts from the output of a {@link ValidPairsTask}. */
  PreviousPairs(double threshold, StageOutput output) {
    this.threshold = threshold;
    changes = new ArrayList<>(ChangeWriter.selectRuns(output));
    remaining =
        Runs.groupByPartition(output.runs()).getOrDefault(ValidPairsTask.PARTITION, List.of());
  }

  List<Run> getRemainingRuns() {
    return remaining;
  }

  List<Run> listRetainedRuns() {
    return Stream.concat(remaining.stream(), changes.stream()).toList();
  }

  StableMatcher.Options createOptions(boolean coversAllEdges) {
    return new StableMatcher.Options(threshold, remaining.size(), coversAllEdges);
  }

  /** Records a round whose first reduce task has run a {@link StableMatcher}. */
  void recordRound(StageOutput reduceOutput, StableMatcher.Progress progress) {
    changes.addAll(ChangeWriter.selectRuns(reduceOutput));
    addedCount += progress.addedCount();
    long pairCount = progress.pairCount();
    remaining =
        remaining.stream()
            .filter(run -> run.recordCount() > pairCount)
            .map(run -> run.slice(pairCount, run.recordCount() - pairCount))
            .toList();
  }

  Step.Finish appendChanges(Step.Finish result) {
    return ChangeWriter.appendTable(result, changes, addedCount);
  }
}
