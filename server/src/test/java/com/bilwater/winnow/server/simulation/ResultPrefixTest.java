package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.bilwater.winnow.protocol.message.Attempt;
import com.bilwater.winnow.protocol.message.TaskWork;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Jobs that write the start of their result long before their end. */
class ResultPrefixTest extends ScriptedScenario {
  private static final long DELAY_MILLIS = 10_000;

  private void startJob(Predicate<SyntheticTask> delayedTasks, JobShape shape) {
    startCluster(8, 1, LARGE_DISK_BYTES);
    delayTasks(delayedTasks, DELAY_MILLIS);
    submitJob(shape, 2_000_000, 1);
    waitUntil("the prefix is being hashed", () -> !listDigestWorkers().isEmpty());
  }

  @Test
  void hashesAndReplicatesThePrefixDuringTheLastRound() {
    startJob(task -> task.roundIndex() == 1, new JobShape(2, 2, 1, 50, true, 8));
    loop.advanceTime(DELAY_MILLIS / 2);
    TaskWork.DigestTable prefix = (TaskWork.DigestTable) getStartedAttempts().getLast().work();
    List<SimulatedBlock> blocks =
        prefix.runs().stream()
            .flatMap(run -> run.slices().stream())
            .map(slice -> job.blocks.get(slice.blockId()))
            .toList();
    assertThat(haveReplicaCount(blocks, 3)).isTrue();
    assertThat(getEntry().isFinished()).isFalse();

    assertJobSucceeds();
    TaskWork.DigestTable table = (TaskWork.DigestTable) getStartedAttempts().getLast().work();
    assertThat(table.resumedCheckpointId()).isNotZero().isEqualTo(prefix.savedCheckpointId());
    assertThat(listDigestWorkers()).hasSize(2).containsOnly(listDigestWorkers().getFirst());
  }

  @Test
  void hashesTheTableElsewhereIfTheWorkerWithTheStateIsLost() {
    startJob(task -> task.roundIndex() == 1, new JobShape(2, 2, 1, 50, true, 8));
    loop.advanceTime(DELAY_MILLIS / 2);
    faults.destroyWorker(cluster.getWorker(listDigestWorkers().getFirst()));
    assertJobSucceeds();
    assertThat(listDigestWorkers().getLast()).isNotEqualTo(listDigestWorkers().getFirst());
  }

  @Test
  void hashesTheOutputOfTheFirstTasksWhileTheLastOneRuns() {
    startJob(
        task -> task.isReduceTask() && task.taskIndex() == 2, new JobShape(1, 2, 3, 100, true, 8));
    loop.advanceTime(DELAY_MILLIS / 2);
    TaskWork.DigestTable prefix = listDigests().getLast();
    assertThat(prefix.runs()).extracting(run -> run.run().task()).containsExactly(0, 1);

    assertJobSucceeds();
    assertThat(listDigests().getLast().resumedCheckpointId()).isEqualTo(prefix.savedCheckpointId());
    assertThat(listDigestWorkers()).containsOnly(listDigestWorkers().getFirst());
  }

  @Test
  void resumesNoCheckpointOfRowsThatAreNotInTheResult() {
    startJob(
        task -> task.roundIndex() == 0 && task.isReduceTask() && task.taskIndex() == 1,
        new JobShape(2, 2, 2, 100, false, 8));
    long discardedId = listDigests().getFirst().savedCheckpointId();
    assertJobSucceeds();
    assertThat(listDigests()).noneMatch(digest -> digest.resumedCheckpointId() == discardedId);
  }

  @Test
  void hashesALongTableInSegmentsOnSeveralWorkers() {
    startCluster(8, 1, LARGE_DISK_BYTES);
    submitJob(new JobShape(1, 2, 3, 100, true, 8), 40_000_000, 1);
    assertJobSucceeds();
    List<TaskWork.DigestTable> segments =
        listDigests().stream().filter(digest -> digest.savedCheckpointId() == 0).toList();
    assertThat(segments)
        .extracting(ResultPrefixTest::countRows)
        .containsExactlyInAnyOrder(13_333_334L, 13_333_333L, 13_333_333L);
    assertThat(segments).filteredOn(TaskWork.DigestTable::hasHeader).hasSize(1);
    assertThat(Set.copyOf(listDigestWorkers())).hasSizeGreaterThan(1);
  }

  @Test
  void hashesTheSegmentsOfALongPrefixIfTheRowCountIsAsExpected() {
    startCluster(8, 1, LARGE_DISK_BYTES);
    delayTasks(task -> task.roundIndex() == 1, DELAY_MILLIS);
    submitJob(new JobShape(2, 2, 1, 100, true, 8), 20_000_000, 1);
    assertJobSucceeds();
    List<TaskWork.DigestTable> prefixes =
        listDigests().stream().filter(digest -> digest.savedCheckpointId() != 0).toList();
    assertThat(prefixes)
        .extracting(ResultPrefixTest::countRows, TaskWork.DigestTable::hasHeader)
        .containsExactlyInAnyOrder(tuple(13_333_334L, true), tuple(6_666_666L, false));
    assertThat(listDigests())
        .filteredOn(digest -> digest.savedCheckpointId() == 0)
        .extracting(TaskWork.DigestTable::resumedCheckpointId)
        .containsExactlyInAnyOrder(
            prefixes.getFirst().savedCheckpointId(), prefixes.getLast().savedCheckpointId(), 0L);
  }

  @Test
  void resumesNoCheckpointOfASegmentThatStartsAtAnotherRow() {
    startCluster(8, 1, LARGE_DISK_BYTES);
    delayTasks(task -> task.roundIndex() == 1, DELAY_MILLIS);
    submitJob(new JobShape(2, 2, 1, 90, true, 8), 20_000_000, 1);
    assertJobSucceeds();
    assertThat(listDigests()).filteredOn(digest -> digest.savedCheckpointId() != 0).hasSize(2);
    assertThat(listDigests()).allMatch(digest -> digest.resumedCheckpointId() == 0);
  }

  private static long countRows(TaskWork.DigestTable digest) {
    return digest.runs().stream().mapToLong(run -> run.run().recordCount()).sum();
  }

  private List<TaskWork.DigestTable> listDigests() {
    return getStartedAttempts().stream()
        .map(Attempt::work)
        .filter(TaskWork.DigestTable.class::isInstance)
        .map(TaskWork.DigestTable.class::cast)
        .toList();
  }

  private List<String> listDigestWorkers() {
    return findWorkers(TaskWork.DigestTable.class).toList();
  }
}
