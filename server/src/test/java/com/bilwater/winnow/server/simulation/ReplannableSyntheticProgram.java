package com.bilwater.winnow.server.simulation;

import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.Step;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** A {@link SyntheticProgram} whose remaining tasks get the resources of the latest limits. */
final class ReplannableSyntheticProgram extends SyntheticProgram {
  private final Function<ClusterLimits, SyntheticProgram> factory;

  ReplannableSyntheticProgram(
      JobShape shape,
      List<Run> input,
      Function<ClusterLimits, SyntheticProgram> factory,
      ClusterLimits limits) {
    super(shape, input, 0, 0, 0);
    this.factory = factory;
    applyLimits(limits);
  }

  private void applyLimits(ClusterLimits limits) {
    SyntheticProgram program = factory.apply(limits);
    maxBufferedRecords = program.maxBufferedRecords;
    taskMemoryBytes = program.taskMemoryBytes;
    threadCount = program.threadCount;
  }

  @Override
  public boolean canWidenRounds() {
    return true;
  }

  @Override
  public Optional<Step> replanRounds(ClusterLimits limits) {
    applyLimits(limits);
    return Optional.of(repeatRound());
  }
}
