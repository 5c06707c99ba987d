package com.bilwater.winnow.generator;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Writes datasets as CSV files. All cores format chunks of rows, which the calling thread appends
 * in order. A file appears complete or not at all.
 */
public final class DatasetWriter {
  private static final int CHUNK_VALUE_COUNT = 32 * 1024;
  private static final int MAX_PENDING_CHUNKS =
      Math.min(64, 2 * Runtime.getRuntime().availableProcessors());
  private static final int MAX_PART_COUNT = 100_000;

  private final PartSelection selection;
  private long nextPartNumber;

  public DatasetWriter(PartSelection selection) {
    this.selection = selection;
  }

  /**
   * Writes {@code dataset} and returns the number of bytes written.
   *
   * @param output a file if {@code partCount} is 0; otherwise a directory, whose previous part
   *     files are replaced with the selected parts
   */
  public long writeDataset(Dataset dataset, Path output, int partCount) throws IOException {
    Parameters.checkRange(
        "--parts", partCount, selection.machineCount() > 1 ? 1 : 0, MAX_PART_COUNT);
    long recordCount = dataset.getRecordCount();
    if (partCount == 0) {
      return writeFile(dataset, 0, recordCount, output);
    }
    deleteParts(Files.createDirectories(output));
    long byteCount = 0;
    for (int part = 0; part < partCount; part++) {
      if (selection.includesPart(nextPartNumber++)) {
        Path file = output.resolve(String.format(Locale.ROOT, "part-%05d.csv", part));
        byteCount +=
            writeFile(
                dataset,
                recordCount * part / partCount,
                recordCount * (part + 1) / partCount,
                file);
      }
    }
    return byteCount;
  }

  private static void deleteParts(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.toList()) {
        if (file.getFileName().toString().matches("part-[0-9]{5}\\.csv")) {
          Files.delete(file);
        }
      }
    }
  }

  private static long writeFile(Dataset dataset, long fromRow, long toRow, Path file)
      throws IOException {
    if (Files.isDirectory(file)) {
      throw new WinnowException(
          ErrorCode.INVALID_PARAMETER,
          "Output %s is a directory; name a file or set --parts".formatted(file));
    }
    Path directory =
        Files.createDirectories(Objects.requireNonNull(file.toAbsolutePath().getParent()));
    Path temporaryFile = directory.resolve("." + file.getFileName() + ".tmp");
    int chunkRowCount = CHUNK_VALUE_COUNT / dataset.getFields().size();
    Deque<CompletableFuture<ByteBuffer>> chunks = new ArrayDeque<>();
    chunks.add(CompletableFuture.completedFuture(CsvEncoder.encodeHeader(dataset)));
    try {
      try (OutputStream stream = Files.newOutputStream(temporaryFile)) {
        long nextRow = fromRow;
        while (!chunks.isEmpty()) {
          while (nextRow < toRow && chunks.size() <= MAX_PENDING_CHUNKS) {
            long start = nextRow;
            long end = Math.min(toRow, start + chunkRowCount);
            chunks.add(
                CompletableFuture.supplyAsync(() -> CsvEncoder.encodeRows(dataset, start, end)));
            nextRow = end;
          }
          ByteBuffer text = chunks.remove().join();
          stream.write(text.array(), text.arrayOffset() + text.position(), text.remaining());
        }
      }
      return Files.size(Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE));
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }
}
