package com.bilwater.winnow.formats.parquet;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.RowCondition;
import com.bilwater.winnow.formats.schema.RowSelection;
import com.bilwater.winnow.formats.schema.ValuePredicate;
import com.bilwater.winnow.stores.source.InputErrors;
import com.bilwater.winnow.stores.source.OpenFile;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.apache.parquet.format.Type;

/**
 * Applies {@code --where} to one row group at a time. It skips a group by its statistics, or else
 * marks the rejected rows.
 */
final class RowSelector {
  private static final int MAX_TESTED_VALUE_BYTES = 64 << 10;

  private record FieldTest(RowSelection.FieldCondition source, ValuePredicate predicate) {
    boolean mayMatchGroup(ParquetFooter.RowGroupMetadata group) {
      ChunkMetadata chunk = group.chunks().get(source.field());
      return predicate.mayMatchBounds(chunk.minValue(), chunk.maxValue());
    }
  }

  @FunctionalInterface
  private interface MatchConsumer {
    void acceptRow(int row, boolean matches);
  }

  private final OpenFile file;
  private final List<ParquetColumn> columns;
  private final List<FieldTest> tests = new ArrayList<>();
  private final List<FieldTest> conflicts = new ArrayList<>();
  private final ColumnReader.SplitState split;

  /** One bit for each row of the current group: 1 if it is rejected. */
  private MemorySegment mask = MemorySegment.NULL;

  RowSelector(
      OpenFile file, List<ParquetColumn> columns, List<RowSelection.FieldCondition> conditions) {
    this.file = file;
    this.columns = columns;
    for (RowSelection.FieldCondition entry : conditions) {
      tests.add(new FieldTest(entry, createPredicate(entry, entry.condition())));
      RowCondition conflict = entry.conflict();
      if (conflict != null) {
        conflicts.add(new FieldTest(entry, createPredicate(entry, conflict)));
      }
    }
    split = new ColumnReader.SplitState(file, MAX_TESTED_VALUE_BYTES, this::isRejected);
  }

  private ValuePredicate createPredicate(
      RowSelection.FieldCondition entry, RowCondition condition) {
    ParquetColumn column = columns.get(entry.field());
    return column
        .createPredicate(condition, entry.widened())
        .orElseThrow(
            () ->
                InputErrors.createInvalidParameter(
                    "%s: %s cannot be applied, because %s"
                        .formatted(
                            file.getLocation(), condition.formatOption(), column.describeType())));
  }

  /**
   * Marks the matching rows of {@code group} at the start of {@code workspace}. Returns the
   * remainder, or nothing if no row matches.
   */
  Optional<MemorySegment> selectRows(
      ParquetFooter.RowGroupMetadata group, MemorySegment workspace) {
    mask = MemorySegment.NULL;
    for (FieldTest conflict : conflicts) {
      if (conflict.mayMatchGroup(group)) {
        testValues(
            conflict,
            group,
            workspace,
            false,
            (_, matches) -> {
              if (matches) {
                throw InputErrors.createAmbiguous(
                    file.getLocation(), conflict.source.describeConflict());
              }
            });
      }
    }
    if (!tests.stream().allMatch(test -> test.mayMatchGroup(group))) {
      return Optional.empty();
    }
    if (group.rowCount() > workspace.byteSize() * Byte.SIZE / 4) {
      throw InputErrors.createLimitExceeded(
          file.getLocation(),
          "a row group has %d rows, but the limit with --where is %d; write smaller row groups"
              .formatted(group.rowCount(), workspace.byteSize() * Byte.SIZE / 4));
    }
    mask =
        workspace.asSlice(0, Math.ceilDiv(group.rowCount(), Long.SIZE) * Long.BYTES).fill((byte) 0);
    MemorySegment remainder = workspace.asSlice(mask.byteSize());
    markRejectedRows(group, remainder);
    for (long row = 0; row < group.rowCount(); row++) {
      if (!isRejected(row)) {
        return Optional.of(remainder);
      }
    }
    return Optional.empty();
  }

  /** Refuses a value that cannot be compared only if no other condition rejects its row. */
  private void markRejectedRows(ParquetFooter.RowGroupMetadata group, MemorySegment workspace) {
    List<FieldTest> deferredTests = new ArrayList<>();
    for (FieldTest test : tests) {
      try {
        testValues(test, group, workspace, false, this::markRow);
      } catch (WinnowException e) {
        if (e.getCode() != ErrorCode.INVALID_PARAMETER) {
          throw e;
        }
        deferredTests.add(test);
      }
    }
    // The first of them marks its rows before the others are strict.
    deferredTests.stream()
        .skip(1)
        .forEach(test -> testValues(test, group, workspace, true, this::markRow));
    deferredTests.forEach(test -> testValues(test, group, workspace, false, this::markRow));
  }

  private void testValues(
      FieldTest test,
      ParquetFooter.RowGroupMetadata group,
      MemorySegment workspace,
      boolean ignoresMismatches,
      MatchConsumer consumer) {
    SelectedChunk chunk = SelectedChunk.selectLeaf(file, columns, test.source.field(), group);
    chunk.readValues(
        split,
        group.rowCount(),
        new Tester(chunk, test.predicate, ignoresMismatches, consumer),
        workspace);
  }

  /** Returns whether a condition that has been tested rejects {@code row} of the current group. */
  boolean isRejected(long row) {
    return row / Byte.SIZE < mask.byteSize()
        && ((mask.getAtIndex(ValueLayout.JAVA_LONG_UNALIGNED, row / Long.SIZE) >>> row) & 1) != 0;
  }

  private void markRow(int row, boolean matches) {
    long word = mask.getAtIndex(ValueLayout.JAVA_LONG_UNALIGNED, row / Long.SIZE);
    mask.setAtIndex(
        ValueLayout.JAVA_LONG_UNALIGNED, row / Long.SIZE, word | ((matches ? 0L : 1L) << row));
  }

  /** Reports whether each value of one column meets a condition. */
  private final class Tester implements ValueSink {
    private static final long JULIAN_DAY_OF_1970 = 2_440_588;

    private final ParquetColumn column;
    private final ValuePredicate predicate;
    private final ValueConverter formatter;
    private final boolean ignoresMismatches;
    private final MatchConsumer consumer;

    Tester(
        SelectedChunk chunk,
        ValuePredicate predicate,
        boolean ignoresMismatches,
        MatchConsumer consumer) {
      this.ignoresMismatches = ignoresMismatches;
      this.consumer = consumer;
      column = chunk.column();
      this.predicate = predicate;
      formatter = ValueConverter.createFormatter(chunk);
    }

    @Override
    public boolean acceptsNulls() {
      return true;
    }

    @Override
    public void storeNull(int row) {
      consumer.acceptRow(row, false);
    }

    @Override
    public int storeWords(long[] words, int count, int startRow) {
      Type type = column.isUnsigned() ? Type.BYTE_ARRAY : column.getType();
      for (int index = 0; index < count; index++) {
        long word = words[index];
        consumer.acceptRow(
            startRow + index,
            switch (type) {
              case INT32 -> predicate.matchesInteger((word << Integer.SIZE) >> Integer.SIZE);
              case INT64 -> predicate.matchesInteger(word);
              case BOOLEAN -> predicate.matchesInteger(word == 0 ? 0 : 1);
              case FLOAT -> predicate.matchesNumber(Float.intBitsToFloat((int) word));
              case DOUBLE -> predicate.matchesNumber(Double.longBitsToDouble(word));
              case FIXED_LEN_BYTE_ARRAY ->
                  predicate.matchesNumber(Float.float16ToFloat((short) word));
              default -> predicate.matchesText(formatter.formatWord(word));
            });
      }
      return count;
    }

    @Override
    public boolean storeBinary(byte[] bytes, int length, int row) {
      if (isRejected(row)) {
        // As in text, a later condition cannot refuse the value of such a row.
        return true;
      }
      if (column.getType() == Type.INT96) {
        ByteBuffer time = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        long nanoseconds = time.getLong();
        long microseconds =
            Math.floorDiv(nanoseconds, 1000)
                + TimeUnit.DAYS.toMicros(time.getInt() - JULIAN_DAY_OF_1970);
        consumer.acceptRow(
            row, predicate.matchesFraction(microseconds, Math.floorMod(nanoseconds, 1000)));
      } else if (column.isDecimal() || column.isUuid()) {
        consumer.acceptRow(row, predicate.matchesText(formatter.formatBinary(bytes, length)));
      } else {
        consumer.acceptRow(row, matchesText(bytes, length));
      }
      return true;
    }

    private boolean matchesText(byte[] bytes, int length) {
      try {
        return predicate.matchesText(bytes, 0, length);
      } catch (WinnowException e) {
        if (ignoresMismatches) {
          return true;
        }
        throw e;
      }
    }
  }
}
