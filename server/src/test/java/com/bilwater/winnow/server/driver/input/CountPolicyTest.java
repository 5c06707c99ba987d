package com.bilwater.winnow.server.driver.input;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.job.RecordCap;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CountPolicyTest {
  private static final int MACHINE_COUNT = 1000;
  private static final int TASK_COUNT = 100;
  private static final long TASK_BYTES = 1 << 20;
  private static final double FRACTION = 0.05;

  /** A row has one byte. The load starts when 80% of the selected splits are counted. */
  @Test
  void fewerTasksThanMachinesProveAShareWithRoomBesideOneOutput() {
    SourceSet sources =
        SourceSet.createShared(
            IntStream.range(0, TASK_COUNT)
                .mapToObj(index -> new InputFile("part-" + index, TASK_BYTES, ""))
                .toList(),
            null);

    List<List<SourceSet.FileRange>> counted =
        CountPolicy.selectWholeSplits(
            sources, sources.splitFiles(TASK_BYTES), FRACTION, MACHINE_COUNT, MACHINE_COUNT);

    assertThat(counted).hasSizeLessThan(TASK_COUNT);
    long provenRecordCount = counted.size() * TASK_BYTES * 4 / 5;
    assertThat(RecordCap.create(FRACTION, provenRecordCount, MACHINE_COUNT).storedRecords())
        .isGreaterThanOrEqualTo(TASK_BYTES * 7 / 4);
  }
}
