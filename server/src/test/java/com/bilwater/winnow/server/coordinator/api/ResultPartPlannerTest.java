package com.bilwater.winnow.server.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.result.TableSegments;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.protocol.api.ResultPartList.Part;
import com.bilwater.winnow.protocol.message.ResultManifest;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResultPartPlannerTest {
  @ParameterizedTest
  @ValueSource(longs = {0, 1, 1 << 24, (1 << 24) + 1, 124_999_999, 2_100_000_003})
  void dividesEachHashedSegmentIntoWholeParts(long rowCount) {
    int segmentCount = TableSegments.countSegments(rowCount);
    List<Long> byteCounts = segmentCount == 1 ? List.of() : Collections.nCopies(segmentCount, 1L);
    ResultManifest.Table table =
        new ResultManifest.Table(
            "result", List.of(), List.of(), rowCount, "", 24 * rowCount, byteCounts);
    long[] rowCounts = new long[segmentCount];
    long nextRow = 0;
    for (Part part : ResultPartPlanner.divideRows(table)) {
      assertThat(part.firstRow()).isEqualTo(nextRow);
      nextRow += part.rowCount();
      rowCounts[part.segmentIndex()] += part.rowCount();
    }
    List<Run> runs =
        rowCount == 0
            ? List.of()
            : List.of(new Run(1, 0, OutputKind.ROUND_RECORDS, 0, rowCount, 0, 0));
    assertThat(rowCounts)
        .containsExactly(
            Runs.splitInOrder(runs, segmentCount).stream().mapToLong(Runs::countRecords).toArray());
  }
}
