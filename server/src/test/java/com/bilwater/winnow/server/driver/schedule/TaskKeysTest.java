package com.bilwater.winnow.server.driver.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.protocol.message.TaskIdentity;
import com.bilwater.winnow.protocol.message.TaskKey;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A change to anything that can determine an output must change the task's key. */
class TaskKeysTest {
  private static final OutputKind KIND = OutputKind.ROUND_RECORDS;

  static final class Components {
    long jobId = 7;
    long submittedAtMillis = 1000;
    JobSpec spec = JobSpec.builder("msf", "/input").build();
    int algorithmVersion = 3;
    ClusterLimits limits = new ClusterLimits(8, 8, 8, 1 << 26, 1 << 26, 0.5);
    ColumnType columnType = ColumnType.FLOAT64;
    List<long[]> digests = List.of(new long[] {1, 2}, new long[] {3});
    boolean resultRejected;
    int taskIndex = 2;
    byte[] arguments = {1};
    Run input = new Run(1, 0, KIND, 0, 10, 0, 0);
    Run broadcast = new Run(1, 0, OutputKind.ROUND_STATE, 0, 10, 0, 0);
    Task.Resources resources = new Task.Resources(100, 10, 1);

    TaskKeys createKeys() {
      TaskKeys keys =
          new TaskKeys(new TaskKeys.Job(jobId, submittedAtMillis, spec, algorithmVersion));
      keys.setLimits(
          limits,
          new InputSchema(List.of(new Column("x", columnType)), false, false, 0),
          resultRejected);
      digests.forEach(keys::addStage);
      return keys;
    }

    TaskIdentity createIdentity() {
      TaskKey operationKey =
          TaskKeys.deriveOperationKey(TaskKeys.deriveBroadcastKey(List.of(broadcast)), arguments);
      return createKeys()
          .createIdentity(
              taskIndex,
              TaskKeys.deriveWorkKey(operationKey, new PackedRuns(List.of(input)), resources));
    }
  }

  static Stream<Named<Consumer<Components>>> listMutations() {
    return Map.<String, Consumer<Components>>ofEntries(
            Map.entry("job id", task -> task.jobId++),
            Map.entry("submission time", task -> task.submittedAtMillis++),
            Map.entry("seed", task -> task.spec = task.spec.toBuilder().seed(99).build()),
            Map.entry("algorithm version", task -> task.algorithmVersion++),
            Map.entry("task memory", task -> task.limits = task.limits.withTaskMemory(1 << 25)),
            Map.entry("machine count", task -> task.limits = task.limits.withMaxMachineCount(7)),
            Map.entry("schema", task -> task.columnType = ColumnType.INT64),
            Map.entry("rejected result", task -> task.resultRejected = true),
            Map.entry("load digest", task -> task.digests.getFirst()[1]++),
            Map.entry("producer digest", task -> task.digests.getLast()[0]++),
            Map.entry(
                "stage boundary",
                task -> task.digests = List.of(new long[] {1}, new long[] {2, 3})),
            Map.entry("stage index", task -> task.digests = task.digests.subList(0, 1)),
            Map.entry("task index", task -> task.taskIndex++),
            Map.entry("arguments", task -> task.arguments[0]++),
            Map.entry("input stage", task -> task.input = new Run(0, 0, KIND, 0, 10, 0, 0)),
            Map.entry("input task", task -> task.input = new Run(1, 1, KIND, 0, 10, 0, 0)),
            Map.entry("input kind", task -> task.input = task.broadcast),
            Map.entry("input offset", task -> task.input = new Run(1, 0, KIND, 1, 10, 0, 0)),
            Map.entry("input length", task -> task.input = task.input.slice(0, 9)),
            Map.entry("input partition", task -> task.input = new Run(1, 0, KIND, 0, 10, 1, 0)),
            Map.entry("broadcast", task -> task.broadcast = task.broadcast.slice(0, 9)),
            Map.entry("buffer", task -> task.resources = new Task.Resources(100, 11, 1)),
            Map.entry("thread count", task -> task.resources = new Task.Resources(100, 10, 2)))
        .entrySet()
        .stream()
        .sorted(Map.Entry.comparingByKey())
        .map(mutation -> Named.of(mutation.getKey(), mutation.getValue()));
  }

  @ParameterizedTest
  @MethodSource("listMutations")
  void mutationChangesTheKey(Consumer<Components> mutation) {
    Components mutated = new Components();
    mutation.accept(mutated);
    assertThat(mutated.createIdentity().key())
        .isNotEqualTo(new Components().createIdentity().key());
  }

  @Test
  void equalComponentsGiveEqualIdentities() {
    assertThat(new Components().createIdentity()).isEqualTo(new Components().createIdentity());
  }

  @Test
  void passedStagesAndOtherLimitsAreUnreachable() {
    Components components = new Components();
    TaskKeys keys = components.createKeys();
    TaskIdentity identity = components.createIdentity();
    components.limits = components.limits.withMaxSlotCount(4);

    assertThat(keys.isReachable(identity)).isTrue();
    assertThat(keys.isReachable(components.createIdentity())).isFalse();
    keys.addStage(new long[] {4});
    assertThat(keys.isReachable(identity)).isFalse();
  }
}
