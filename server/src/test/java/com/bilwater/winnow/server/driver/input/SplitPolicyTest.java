package com.bilwater.winnow.server.driver.input;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.driver.cluster.WorkerFixtures;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SplitPolicyTest {
  private static final int WORKER_COUNT = 10;
  private static final int PART_COUNT = 200;

  /** The parts alternate between the workers, and a task should read 40 MB. */
  @ParameterizedTest
  @CsvSource({
    "100000, true, 1, false",
    "1000000, true, 10, true",
    "1000000, false, 5, false",
    "10000000, true, 50, true",
    "10000000, false, 200, true",
    "80000000, true, 400, true"
  })
  void readsPartsRemotelyOnlyIfThatSavesMostTasks(
      long partBytes, boolean interleavable, int expectedTaskCount, boolean expectedLocal) {
    List<WorkerState> workers =
        IntStream.range(0, WORKER_COUNT)
            .mapToObj(index -> "worker-" + index)
            .map(
                id ->
                    WorkerFixtures.createWorker(
                        new WorkerInfo(id, 1, id + ":1", "", id, "", 1, 1, 1, WorkerInfo.State.UP)))
            .toList();
    List<SourcePart> parts =
        IntStream.range(0, PART_COUNT)
            .mapToObj(
                index ->
                    new SourcePart(
                        new InputFile("part-" + index, partBytes, ""),
                        List.of(workers.get(index % WORKER_COUNT))))
            .toList();

    List<List<SourceSet.FileRange>> groups =
        SplitPolicy.splitSources(
            new SourceSet(parts, false, null), 40_000_000, 1, 1000, interleavable);

    assertThat(groups).hasSize(expectedTaskCount);
    assertThat(
            groups.stream()
                .allMatch(
                    group ->
                        group.stream().map(range -> range.part().holders()).distinct().count()
                            == 1))
        .isEqualTo(expectedLocal);
  }
}
