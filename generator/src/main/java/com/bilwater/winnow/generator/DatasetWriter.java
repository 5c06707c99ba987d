package com.bilwater.winnow.generator;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import java.io.IOException;
import java.io.OutputStream;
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
 * Writes datasets as files. All cores encode chunks of rows, which the calling thread appends in
 * order. A file appears complete or not at all.
 */
public final class DatasetWriter {
  /** Covers a value of a Parquet row group, its dictionary entry and its encoded copies. */
  private static final int HEAP_BYTES_PER_PENDING_VALUE = 96;

  private static final int MAX_PENDING_CHUNKS =
      Math.min(64, 2 * Runtime.getRuntime().availableProcessors());
  private static final int MAX_PART_COUNT = 100_000;

  private final PartSelection selection;
  private final FileFormat format;
  private long nextPartNumber;

  /** Creates a writer of CSV. */
  public DatasetWriter(PartSelection selection) {
    this(selection, FileFormat.CSV);
  }

  public DatasetWriter(PartSelection selection, FileFormat format) {
    this.selection = selection;
    this.format = format;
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
        Path file =
            output.resolve(String.format(Locale.ROOT, "part-%05d%s", part, format.getExtension()));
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
        if (file.getFileName().toString().matches("part-[0-9]{5}\\.(csv|parquet)")) {
          Files.delete(file);
        }
      }
    }
  }

  private long writeFile(Dataset dataset, long fromRow, long toRow, Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new WinnowException(
          ErrorCode.INVALID_PARAMETER,
          "Output %s is a directory; name a file or set --parts".formatted(file));
    }
    Path directory =
        Files.createDirectories(Objects.requireNonNull(file.toAbsolutePath().getParent()));
    Path temporaryFile = directory.resolve("." + file.getFileName() + ".tmp");
    try {
      try (OutputStream stream = Files.newOutputStream(temporaryFile)) {
        writeRows(dataset, fromRow, toRow, stream);
      }
      return Files.size(Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE));
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  private void writeRows(Dataset dataset, long fromRow, long toRow, OutputStream stream)
      throws IOException {
    FileEncoder encoder = format.createEncoder(dataset);
    int chunkRowCount = encoder.getChunkRowCount();
    long chunkBytes =
        (long) HEAP_BYTES_PER_PENDING_VALUE * chunkRowCount * dataset.getFields().size();
    int maxPendingCount =
        Math.clamp(Runtime.getRuntime().maxMemory() / chunkBytes, 1, MAX_PENDING_CHUNKS);
    Deque<CompletableFuture<FileEncoder.Chunk>> chunks = new ArrayDeque<>();
    encoder.writeHeader(stream);
    for (long nextRow = fromRow; nextRow < toRow || !chunks.isEmpty(); ) {
      while (nextRow < toRow && chunks.size() < maxPendingCount) {
        long start = nextRow;
        long end = Math.min(toRow, start + chunkRowCount);
        chunks.add(CompletableFuture.supplyAsync(() -> encoder.encodeChunk(start, end)));
        nextRow = end;
      }
      chunks.remove().join().writeTo(stream);
    }
    encoder.writeFooter(stream);
  }
}
