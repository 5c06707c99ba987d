package com.bilwater.winnow.formats;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.page.PageEncoder;
import com.bilwater.winnow.core.round.TaskMemory;
import com.bilwater.winnow.formats.schema.RowSelection;
import com.bilwater.winnow.stores.source.ByteRange;
import com.bilwater.winnow.stores.source.ByteSource;
import com.bilwater.winnow.stores.source.ByteSourceOpener;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Extrapolates the size of a file's records from its start, or from a Parquet footer. */
public final class InputSampler {
  /** Large enough that the bytes in the readers' buffers change the estimate by a few percent. */
  private static final long SAMPLE_BYTES = 4 << 20;

  private static final long MAX_RECORD_BYTES = 16 * SAMPLE_BYTES;

  private long sourceBytes;
  private long recordBytes;
  private long recordCount;

  private InputSampler() {}

  /** Returns the estimated size of the selected columns of {@code file} without compression. */
  public static long estimateRecordBytes(
      ByteSourceOpener opener, @Nullable TaskMemory memory, InputLayout layout, InputFile file) {
    List<ColumnType> types = layout.schema().getTypes();
    if (layout.text() == null && !types.contains(ColumnType.STRING)) {
      return countRows(new InputReader(opener), layout, file) * types.size() * Long.BYTES;
    }
    InputSampler sample = new InputSampler();
    InputReader reader =
        new InputReader(opened -> sample.new CountingSource(opener.openFile(opened)), memory);
    try {
      // A text file may have no matching row for gigabytes.
      long endByte =
          layout.text() == null || layout.rows().conditions().isEmpty()
              ? file.sizeBytes()
              : Math.min(file.sizeBytes(), MAX_RECORD_BYTES);
      reader.readSplit(layout, file, 0, endByte, sample::addBatch);
      return endByte == file.sizeBytes()
          ? sample.recordBytes
          : (long)
              ((double) sample.recordBytes
                  * (double) file.sizeBytes()
                  / (double) Math.min(file.sizeBytes(), sample.sourceBytes));
    } catch (ReadStoppedException _) {

      double sampledShare =
          layout.text() == null
              ? (double) sample.recordCount / (double) countRows(reader, layout, file)
              : (double) sample.sourceBytes / (double) file.sizeBytes();
      return (long) ((double) sample.recordBytes / Math.min(1, sampledShare));
    }
  }

  /** Without skipping and conditions, the footer alone gives the row count of a Parquet file. */
  private static long countRows(InputReader reader, InputLayout layout, InputFile file) {
    return reader.countRecords(
        layout.withSkipping(false).withRows(RowSelection.ALL),
        file,
        0,
        file.sizeBytes(),
        Long.MAX_VALUE);
  }

  private void addBatch(RecordBatch batch) {
    recordCount += batch.getRowCount();
    recordBytes += PageEncoder.getMaxByteCount(batch, 0, batch.getRowCount());
    if (sourceBytes >= SAMPLE_BYTES || recordBytes >= MAX_RECORD_BYTES) {
      throw new ReadStoppedException();
    }
  }

  private final class CountingSource implements ByteSource {
    private final ByteSource source;

    CountingSource(ByteSource source) {
      this.source = source;
    }

    @Override
    public int readBytes(long position, ByteBuffer target) throws IOException {
      int byteCount = source.readBytes(position, target);
      sourceBytes += Math.max(0, byteCount);
      return byteCount;
    }

    @Override
    public void announceRanges(List<ByteRange> ranges) {
      source.announceRanges(ranges);
    }

    @Override
    public void checkUnchanged() throws IOException {
      source.checkUnchanged();
    }

    @Override
    public void close() throws IOException {
      source.close();
    }
  }
}
