package com.bilwater.winnow.server.driver.input;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.driver.cluster.WorkerFixtures;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import java.util.List;
import org.junit.jupiter.api.Test;

class SourceSetTest {
  private static final long GROUP_BYTES = 1000;

  private final WorkerState first = createWorker("a");
  private final WorkerState second = createWorker("b");
  private final WorkerState third = createWorker("c");

  private final SourceSet sources =
      new SourceSet(
          List.of(
              createPart(0, first, second),
              createPart(1, first, second),
              createPart(2, second, third),
              createPart(3, first, third),
              createPart(4, third)),
          false,
          null);

  private static WorkerState createWorker(String id) {
    return WorkerFixtures.createWorker(
        new WorkerInfo(id, 1, id + ":1", "", id, "", 1, 1, 1, WorkerInfo.State.UP));
  }

  private static SourcePart createPart(int index, WorkerState... holders) {
    return new SourcePart(new InputFile("part-" + index, 10, ""), List.of(holders));
  }

  @Test
  void splitFilesStartsAGroupWhereTheHoldersChange() {
    assertThat(sources.splitFiles(GROUP_BYTES)).map(List::size).containsExactly(2, 1, 1, 1);
  }

  @Test
  void splitFilesCanIgnoreTheHolders() {
    assertThat(sources.splitFiles(GROUP_BYTES, Long.MAX_VALUE)).map(List::size).containsExactly(5);
  }

  @Test
  void splitFilesReadsOnlySmallPartsRemotely() {
    SourcePart large = new SourcePart(new InputFile("part-2", 100, ""), List.of(first));
    List<SourcePart> parts =
        List.of(
            createPart(0, first),
            createPart(1, second),
            large,
            createPart(3, first),
            createPart(4, third));

    assertThat(new SourceSet(parts, false, null).splitFiles(GROUP_BYTES, 10))
        .map(List::size)
        .containsExactly(2, 2, 1);
  }
}
