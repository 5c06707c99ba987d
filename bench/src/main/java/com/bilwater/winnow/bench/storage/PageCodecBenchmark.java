package com.bilwater.winnow.bench.storage;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.page.PageDecoder;
import com.bilwater.winnow.core.page.PageEncoder;
import com.bilwater.winnow.core.page.PageFormat;
import com.bilwater.winnow.generator.Dataset;
import com.bilwater.winnow.generator.NightJob;
import com.bilwater.winnow.generator.NightSpec;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Measures the page codec on one core, on the first pages of each large job of a generated night.
 * The pages stay in the CPU cache, as they do between the parser, the codec and the kernel.
 */
public final class PageCodecBenchmark {
  private static final int PAGE_COUNT = 4;
  private static final int PASS_COUNT = 200;
  private static final int SAMPLE_COUNT = 9;
  private static final long MIN_RECORD_COUNT = 2_000_000;

  private final PageEncoder encoder = new PageEncoder();
  private final PageDecoder decoder = new PageDecoder();
  private final MemorySegment pages =
      Arena.ofAuto().allocate((long) PAGE_COUNT * PageFormat.MAX_PAGE_BYTES);
  private final List<RecordBatch> batches = new ArrayList<>();
  private final RecordBatch decoded;
  private long byteCount;

  private PageCodecBenchmark(Dataset dataset) {
    decoded = new RecordBatch(Column.getTypes(dataset.getColumns()));
    for (long page = 0; page < PAGE_COUNT; page++) {
      RecordBatch batch = new RecordBatch(decoded.getTypes());
      dataset.fillBatch(page * batch.getCapacity(), batch.getCapacity(), batch);
      batches.add(batch);
    }
  }

  /** Prints one line per job, and their totals. The optional argument is the night's seed. */
  public static void main(String[] arguments) {
    long seed = arguments.length == 0 ? 1 : Long.parseLong(arguments[0]);
    double totalBytes = 0;
    double totalEncodeNanos = 0;
    double totalDecodeNanos = 0;
    System.out.println(
        "job,records,columns,bytes_per_record,encode_ns_per_value,decode_ns_per_value");
    for (NightJob job :
        new NightSpec(seed, 1, NightSpec.Preset.STANDARD, NightSpec.IdMix.MIXED).createJobs()) {
      long recordCount = job.dataset().getRecordCount();
      if (recordCount < MIN_RECORD_COUNT) {
        continue;
      }
      PageCodecBenchmark benchmark = new PageCodecBenchmark(job.dataset());
      double encodeNanos = benchmark.measureNanosPerRecord(benchmark::encodePages);
      double decodeNanos = benchmark.measureNanosPerRecord(benchmark::decodePages);
      double recordBytes = (double) benchmark.byteCount / benchmark.getRecordCount();
      int columnCount = job.dataset().getFields().size();
      System.out.printf(
          "%s,%d,%d,%.2f,%.2f,%.2f%n",
          job.name(),
          recordCount,
          columnCount,
          recordBytes,
          encodeNanos / columnCount,
          decodeNanos / columnCount);
      totalBytes += recordBytes * recordCount;
      totalEncodeNanos += encodeNanos * recordCount;
      totalDecodeNanos += decodeNanos * recordCount;
    }
    System.out.printf(
        "Extrapolated to all records: %.2f GB, %.2f core-s to encode, %.2f core-s to decode%n",
        totalBytes / 1e9, totalEncodeNanos / 1e9, totalDecodeNanos / 1e9);
  }

  private int getRecordCount() {
    return PAGE_COUNT * decoded.getCapacity();
  }

  private double measureNanosPerRecord(Runnable pass) {
    long[] sampleNanos = new long[SAMPLE_COUNT];
    for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
      long startNanos = System.nanoTime();
      for (int count = 0; count < PASS_COUNT; count++) {
        pass.run();
      }
      sampleNanos[sample] = System.nanoTime() - startNanos;
    }
    Arrays.sort(sampleNanos);
    return (double) sampleNanos[SAMPLE_COUNT / 2] / PASS_COUNT / getRecordCount();
  }

  private void encodePages() {
    byteCount = 0;
    for (RecordBatch batch : batches) {
      byteCount += encoder.encodePage(batch, 0, batch.getRowCount(), pages.asSlice(byteCount), 0);
    }
  }

  private void decodePages() {
    for (long offset = 0; offset < byteCount; offset += PageFormat.getByteCount(pages, offset)) {
      if (!PageFormat.isValidPage(pages, offset, 0)) {
        throw new IllegalStateException("The page at offset " + offset + " fails verification");
      }
      decoder.openPage(pages.asSlice(offset), 0, decoded.getCapacity());
      decoder.decodeRows(decoded);
    }
  }
}
