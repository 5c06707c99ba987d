package com.bilwater.winnow.server.driver.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.core.statistics.InputStatistics;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.TaskOutput;
import com.bilwater.winnow.server.GoldenFiles;
import com.bilwater.winnow.server.driver.schedule.TaskRecord;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ManifestFormatTest {
  @Test
  void readsVersion1() {
    var stream =
        new TaskOutput.Stream(
            OutputKind.ROUND_RECORDS,
            List.of(new BlockInfo(1, 2, 3, true)),
            new int[] {4},
            new long[] {5});
    var tasks =
        List.of(new TaskRecord(new TaskOutput(List.of(stream), new byte[] {6}, 7), 8, List.of()));
    var schema = new InputSchema(List.of(new Column("x", ColumnType.FLOAT64)), true, false, 9);
    var input =
        new Manifest.Input(
            // Version 1 has no bindings, and its omitted rows are unknown rather than 0.
            new InputStatistics(
                schema,
                10,
                11,
                12,
                13,
                14,
                List.of(-0.5),
                List.of(1.5),
                0,
                null,
                null,
                0,
                0,
                0,
                Map.of()),
            new ClusterLimits(15, 16, 17, 19, 18, 0.25),
            tasks,
            List.of());
    var round = new Manifest.Round(tasks, List.of(), null, null);

    assertThat(Manifest.decodeManifest(GoldenFiles.readBytes("input-manifest-v1")))
        .usingRecursiveComparison()
        .isEqualTo(input);
    assertThat(Manifest.decodeManifest(GoldenFiles.readBytes("round-manifest-v1")))
        .usingRecursiveComparison()
        .isEqualTo(round);
  }

  @Test
  void rejectsAnotherVersion() {
    byte[] bytes = GoldenFiles.readBytes("round-manifest-v1");
    bytes[0] = 2;
    assertThatThrownBy(() -> Manifest.decodeManifest(bytes))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INCOMPATIBLE_VERSION);
  }
}
