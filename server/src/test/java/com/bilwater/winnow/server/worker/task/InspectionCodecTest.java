package com.bilwater.winnow.server.worker.task;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.formats.InputLayout;
import com.bilwater.winnow.formats.schema.ColumnSelection;
import com.bilwater.winnow.formats.text.TextLayout;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.stores.source.FileSignature;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class InspectionCodecTest {
  /** What releases before 3.0.0 stored. */
  record EarlierLayout(
      ColumnSelection selection,
      @Nullable TextLayout text,
      FileSignature signature,
      boolean hasRecords) {}

  private static final InputSchema SCHEMA =
      new InputSchema(
          Stream.of("height", "pair_0", "pair_1", "x2")
              .map(name -> new Column(name, ColumnType.FLOAT64))
              .toList(),
          false,
          false,
          0);
  private static final InputLayout LAYOUT =
      new InputLayout(
          new ColumnSelection(
              SCHEMA, List.of(3, 0, 0, 1), List.of("pair", "", "unselected", "height")),
          null,
          FileSignature.PARQUET,
          true);

  @Test
  void encodesEachNameOnce() {
    TaskWork.Inspection inspection = InspectionCodec.createInspection(LAYOUT, 0);

    assertThat(
            new String(
                RecordCodec.encode(TaskWork.Inspection.class, inspection),
                StandardCharsets.ISO_8859_1))
        .containsOnlyOnce("height");
    assertThat(InspectionCodec.decodeLayout(inspection)).isEqualTo(LAYOUT);
    assertThat(inspection.listSourceColumns()).containsExactly("height", "pair", "pair", "2");
  }

  @Test
  void decodesTheLayoutOfAnEarlierRelease() {
    TaskWork.Inspection inspection =
        new TaskWork.Inspection(
            SCHEMA,
            LAYOUT.sourceColumns(),
            RecordCodec.encode(
                EarlierLayout.class,
                new EarlierLayout(
                    LAYOUT.selection(), LAYOUT.text(), LAYOUT.signature(), LAYOUT.hasRecords())),
            0,
            0);

    assertThat(InspectionCodec.decodeLayout(inspection)).isEqualTo(LAYOUT);
  }
}
