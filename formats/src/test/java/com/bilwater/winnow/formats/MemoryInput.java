package com.bilwater.winnow.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.data.SideColumn;
import com.bilwater.winnow.core.data.SideDeclaration;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.input.MarkerRequirement;
import com.bilwater.winnow.core.job.InputOptions;
import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.core.round.TaskMemory;
import com.bilwater.winnow.core.statistics.OmittedRows;
import com.bilwater.winnow.core.statistics.WeightLimits;
import com.bilwater.winnow.stores.listing.ExportLister;
import com.bilwater.winnow.stores.source.ByteSource;
import com.bilwater.winnow.stores.source.ByteSourceOpener;
import com.bilwater.winnow.stores.source.InputStore;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** An input whose parts are byte arrays, read through the public API. */
final class MemoryInput {
  private final InputShape shape;
  private final Map<InputFile, byte[]> parts = new LinkedHashMap<>();
  private final Map<String, String> options = new HashMap<>();
  private final List<String> conditions = new ArrayList<>();
  private final ByteSourceOpener opener = file -> new ArraySource(parts.get(file));
  private InputReader reader = new InputReader(opener);

  MemoryInput(InputShape shape, byte[]... contents) {
    this.shape = shape;
    for (byte[] content : contents) {
      parts.put(new InputFile("part-" + parts.size(), content.length, "1"), content);
    }
  }

  static MemoryInput createEdges(String... texts) {
    return new MemoryInput(InputShape.EDGES, encodeTexts(texts));
  }

  static MemoryInput createPoints(String... texts) {
    return new MemoryInput(InputShape.POINTS, encodeTexts(texts));
  }

  private static byte[][] encodeTexts(String... texts) {
    return Stream.of(texts)
        .map(text -> text.getBytes(StandardCharsets.UTF_8))
        .toArray(byte[][]::new);
  }

  MemoryInput setTaskMemory(TaskMemory memory) {
    reader = new InputReader(opener, memory);
    return this;
  }

  MemoryInput addPart(String location, String text) {
    return addPart(location, text.getBytes(StandardCharsets.UTF_8));
  }

  MemoryInput addPart(String location, byte[] content) {
    parts.put(new InputFile(location, content.length, "1"), content);
    return this;
  }

  MemoryInput skipInvalidRows(Consumer<OmittedRows> consumer) {
    reader = reader.withSkipConsumer(consumer);
    return setOption("max-invalid-fraction", "1");
  }

  MemoryInput setWeightLimits(double min, double max) {
    reader = reader.withWeightLimits(new WeightLimits(min, max));
    return this;
  }

  MemoryInput addConditions(String... texts) {
    conditions.addAll(List.of(texts));
    return this;
  }

  MemoryInput requireTerminators() {
    reader = reader.withRequiredTerminators();
    return this;
  }

  MemoryInput setOption(String name, String value) {
    options.put(name, value);
    return this;
  }

  /** Inspects the input, and passes the layout through the codec as a cluster does. */
  InputLayout inspectInput() {
    InputOptions inputOptions =
        new InputOptions(
            options.get("format"),
            options.get("delimiter"),
            options.containsKey("header") ? Boolean.valueOf(options.get("header")) : null,
            options.containsKey("columns") ? List.of(options.get("columns").split(",")) : null,
            options.get("weight-column"),
            options.get("id-type"),
            options.get("metric"),
            null,
            options.get("quoting"),
            options.get("decimal-mark"),
            options.containsKey("max-invalid-fraction")
                ? Double.valueOf(options.get("max-invalid-fraction"))
                : null,
            options.get("id-column"),
            null,
            conditions,
            options.get("null-markers"));
    InputLayout layout = reader.inspectInput(List.copyOf(parts.keySet()), shape, inputOptions);
    return RecordCodec.decode(InputLayout.class, RecordCodec.encode(InputLayout.class, layout));
  }

  InputLayout inspectSideInput(MemoryInput mainInput) {
    return inspectSideInput(mainInput, List.of(SideColumn.createCoordinates()));
  }

  InputLayout inspectSideInput(MemoryInput mainInput, List<SideColumn> columns) {
    return inspectSideInput(mainInput, "vertex_table", columns);
  }

  InputLayout inspectSideInput(MemoryInput mainInput, String name, List<SideColumn> columns) {
    return reader.inspectSideInput(
        List.copyOf(parts.keySet()),
        mainInput.inspectInput(),
        new SideDeclaration(name, 1, columns),
        null);
  }

  List<List<Object>> readRows() {
    return readRows(inspectInput(), Integer.MAX_VALUE);
  }

  List<List<Object>> readRows(InputLayout layout, int splitBytes) {
    return readSplits(reader, layout, List.copyOf(parts.keySet()), splitBytes);
  }

  static List<List<Object>> readSplits(
      InputReader reader, InputLayout layout, List<InputFile> files, int splitBytes) {
    List<List<Object>> rows = new ArrayList<>();
    for (InputFile file : files) {
      for (long start = 0; start < file.sizeBytes(); start += splitBytes) {
        reader.readSplit(layout, file, start, start + splitBytes, createCollector(rows));
      }
    }
    return rows;
  }

  private static RecordWriter createCollector(List<List<Object>> rows) {
    return batch -> {
      for (int row = 0; row < batch.getRowCount(); row++) {
        rows.add(BatchRows.getValues(batch, row));
      }
      int stringColumn = batch.getTypes().indexOf(ColumnType.STRING);
      if (stringColumn >= 0) {
        assertThat(batch.getStrings(stringColumn).getOffset(batch.getRowCount() - 1))
            .isLessThan(RecordBatch.MAX_STRING_BYTES);
      }
    };
  }

  void assertRefused(ErrorCode expectedCode, String... expectedTexts) {
    assertRefused(this::readRows, expectedCode, expectedTexts);
  }

  static void assertRefused(
      ThrowingCallable action, ErrorCode expectedCode, String... expectedTexts) {
    assertThatThrownBy(action)
        .hasMessageContainingAll(expectedTexts)
        .isInstanceOfSatisfying(
            WinnowException.class,
            error -> assertThat(error.getCode()).as(error.getMessage()).isEqualTo(expectedCode));
  }

  private record ArraySource(byte[] bytes) implements ByteSource {
    @Override
    public int readBytes(long position, ByteBuffer target) {
      if (position >= bytes.length) {
        return -1;
      }
      // Short reads, as a network source returns.
      int byteCount =
          (int)
              Math.min(
                  Math.min(target.remaining(), bytes.length - position),
                  1 + position * 31 % 50_021);
      target.put(bytes, (int) position, byteCount);
      return byteCount;
    }

    @Override
    public void close() {}
  }

  /** Lists {@code location} as a job that waits for its input does. */
  static List<InputFile> listAwaitedFiles(InputStore store, String location) {
    return ExportLister.listExport(
            store, location, Long.MAX_VALUE, new MarkerRequirement(true, null))
        .files();
  }
}
