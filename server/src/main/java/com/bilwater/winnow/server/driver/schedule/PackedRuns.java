package com.bilwater.winnow.server.driver.schedule;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Run;
import java.util.ArrayList;
import java.util.List;

/**
 * A list of runs in about 7 bytes each instead of 44. A driver keeps the inputs of every task until
 * the job ends, because any task may have to run again.
 */
final class PackedRuns {
  /** A run whose task is {@code taskDelta} after that of the previous run in its group. */
  record Range(int taskDelta, long offset, long recordCount, int localityGroup) {}

  /** Consecutive runs of one stage, kind and partition. */
  record Group(int stage, OutputKind kind, int partition, List<Range> ranges) {}

  record Content(List<Group> groups) {}

  private final byte[] bytes;

  PackedRuns(List<Run> runs) {
    List<Group> groups = new ArrayList<>();
    int previousTask = 0;
    for (Run run : runs) {
      Group last = groups.isEmpty() ? null : groups.getLast();
      if (last == null
          || last.stage() != run.stage()
          || last.kind() != run.kind()
          || last.partition() != run.partition()) {
        groups.add(new Group(run.stage(), run.kind(), run.partition(), new ArrayList<>()));
        previousTask = 0;
      }
      groups
          .getLast()
          .ranges()
          .add(
              new Range(
                  run.task() - previousTask, run.offset(), run.recordCount(), run.localityGroup()));
      previousTask = run.task();
    }
    bytes = RecordCodec.encode(Content.class, new Content(groups));
  }

  byte[] getBytes() {
    return bytes;
  }

  List<Run> unpackRuns() {
    List<Run> runs = new ArrayList<>();
    for (Group group : RecordCodec.decode(Content.class, bytes).groups()) {
      int task = 0;
      for (Range range : group.ranges()) {
        task += range.taskDelta();
        runs.add(
            new Run(
                group.stage(),
                task,
                group.kind(),
                range.offset(),
                range.recordCount(),
                group.partition(),
                range.localityGroup()));
      }
    }
    return runs;
  }
}
