package com.bilwater.winnow.server.coordinator.catalog;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.api.ReplicatedSettings;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * The stored form of log entries and snapshots. A value is a format version byte, a compression
 * flag byte and a {@link RecordCodec} encoding. A snapshot is a sequence of length-prefixed values
 * (header, workers, jobs, batches), so neither writing nor reading it holds a second copy of the
 * catalog.
 */
public final class CatalogFormat {
  private static final int FORMAT_VERSION = 1;
  private static final int MIN_COMPRESSED_BYTES = 1024;

  /** The content of one log entry. */
  public record LogEntry(CatalogRecord record, LogTime time) {}

  private CatalogFormat() {}

  public static <T> byte[] encodeValue(Class<T> type, T value) {
    byte[] encoded = RecordCodec.encode(type, value);
    boolean compressed = encoded.length >= MIN_COMPRESSED_BYTES;
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    bytes.write(FORMAT_VERSION);
    bytes.write(compressed ? 1 : 0);
    try (OutputStream output = compressed ? new DeflaterOutputStream(bytes) : bytes) {
      output.write(encoded);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return bytes.toByteArray();
  }

  public static <T> T decodeValue(Class<T> type, byte[] encoded) {
    ByteArrayInputStream bytes = new ByteArrayInputStream(encoded);
    int version = bytes.read();
    if (version != FORMAT_VERSION) {
      throw new WinnowException(
          ErrorCode.INCOMPATIBLE_VERSION,
          "The catalog has format version %d but this release reads version %d; run the release that wrote it"
              .formatted(version, FORMAT_VERSION));
    }
    try (InputStream input = bytes.read() == 1 ? new InflaterInputStream(bytes) : bytes) {
      return RecordCodec.decode(type, input.readAllBytes());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  public static void writeSnapshot(Catalog catalog, OutputStream output) throws IOException {
    DataOutputStream data = new DataOutputStream(output);
    writeValue(data, Catalog.Header.class, catalog.createHeader());
    for (WorkerEntry worker : catalog.getWorkers().getEntries()) {
      writeValue(data, WorkerEntry.class, worker);
    }
    for (JobEntry job : catalog.getJobs()) {
      writeValue(data, JobEntry.class, job);
    }
    for (BatchEntry batch : catalog.getBatches().getEntries()) {
      writeValue(data, BatchEntry.class, batch);
    }
  }

  /** Replaces the content of {@code catalog} with a snapshot. */
  public static void readSnapshot(Catalog catalog, InputStream input) throws IOException {
    DataInputStream data = new DataInputStream(input);
    Catalog.Header header = readValue(data, Catalog.Header.class);
    catalog.resetState(header);
    for (int index = 0; index < header.workerCount(); index++) {
      catalog.getWorkers().putEntry(readValue(data, WorkerEntry.class));
    }
    for (int index = 0; index < header.jobCount(); index++) {
      catalog.putJob(readValue(data, JobEntry.class).withInternedEvents());
    }
    for (int index = 0; index < header.batchCount(); index++) {
      catalog.getBatches().putEntry(readValue(data, BatchEntry.class));
    }
  }

  /** Reads the job ids of a snapshot, each with the time at which its job finished, if it has. */
  public static Map<Long, Optional<LogTime>> readFinishTimes(InputStream input) throws IOException {
    DataInputStream data = new DataInputStream(input);
    Catalog.Header header = readValue(data, Catalog.Header.class);
    for (int index = 0; index < header.workerCount(); index++) {
      readValue(data, WorkerEntry.class);
    }
    Map<Long, Optional<LogTime>> timesByJobId = new HashMap<>();
    for (int index = 0; index < header.jobCount(); index++) {
      JobEntry job = readValue(data, JobEntry.class);
      timesByJobId.put(job.id(), Optional.ofNullable(job.outcome()).map(JobEntry.Outcome::time));
    }
    return timesByJobId;
  }

  /** Reads only the last job id of a snapshot. */
  public static long readLastJobId(InputStream input) throws IOException {
    return readValue(new DataInputStream(input), Catalog.Header.class).lastJobId();
  }

  /** Reads only the settings of a snapshot. */
  public static Optional<ReplicatedSettings> readSettings(InputStream input) throws IOException {
    return Optional.ofNullable(
        readValue(new DataInputStream(input), Catalog.Header.class).settings());
  }

  /** Reads only the history from a snapshot. */
  public static CatalogHistory readHistory(InputStream input) throws IOException {
    return Objects.requireNonNullElse(
        readValue(new DataInputStream(input), Catalog.Header.class).history(),
        CatalogHistory.LEGACY);
  }

  /** Reads only the versions of a snapshot. */
  public static CatalogVersions readVersions(InputStream input) throws IOException {
    return Objects.requireNonNullElse(
        readValue(new DataInputStream(input), Catalog.Header.class).versions(),
        CatalogVersions.NONE);
  }

  private static <T> void writeValue(DataOutputStream output, Class<T> type, T value)
      throws IOException {
    byte[] bytes = encodeValue(type, value);
    output.writeInt(bytes.length);
    output.write(bytes);
  }

  private static <T> T readValue(DataInputStream input, Class<T> type) throws IOException {
    return decodeValue(type, input.readNBytes(input.readInt()));
  }
}
