package com.bilwater.winnow.systemtest.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.job.InputOptions;
import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.formats.InputLayout;
import com.bilwater.winnow.formats.InputReader;
import com.bilwater.winnow.generator.DatasetWriter;
import com.bilwater.winnow.generator.FileFormat;
import com.bilwater.winnow.generator.GraphDataset;
import com.bilwater.winnow.generator.GraphSpec;
import com.bilwater.winnow.generator.PartSelection;
import com.bilwater.winnow.mocks3.MockS3Server;
import com.bilwater.winnow.mocks3.MockS3Server.Fault;
import com.bilwater.winnow.stores.InputStores;
import com.bilwater.winnow.stores.source.ByteSourceOpener;
import com.bilwater.winnow.stores.source.InputStore;
import com.bilwater.winnow.stores.source.ReadAheadOpener;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Splits on S3 have the rows of the local files, and take few requests. */
class S3RequestCountTest {
  private static final FileFormat PARQUET = new FileFormat(FileFormat.Codec.NONE, 40_000);

  private final AtomicInteger requestCount = new AtomicInteger();
  @TempDir Path directory;
  private MockS3Server server;
  private InputStore store;
  private InputLayout layout;
  private List<InputFile> objects;
  private long expectedHash;

  private static final class RowHasher implements RecordWriter {
    private long hash;

    @Override
    public void writeBatch(RecordBatch batch) {
      for (int row = 0; row < batch.getRowCount(); row++) {
        hash = 31 * hash + batch.getLongs(0)[row];
        hash = 31 * hash + batch.getLongs(1)[row];
        hash = 31 * hash + Double.hashCode(batch.getDoubles(2)[row]);
      }
    }
  }

  @BeforeEach
  void startServer() throws IOException {
    server = new MockS3Server();
    store = InputStores.createUnrestricted(server.getEnvironment());
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void mergesChunksOfManyRowGroupsAndResumesBrokenResponses() throws IOException {
    uploadGraph(PARQUET, 1_500_000, 1);
    assertThat(objects.getFirst().sizeBytes())
        .as("more than the buffer")
        .isBetween(40L << 20, 48L << 20);

    assertThat(hashSplits(store, 1)).isEqualTo(expectedHash);
    assertThat(requestCount.getAndSet(0)).as("the footer and 5 ranges").isEqualTo(6);
    assertThat(hashSplits(store, 3)).isEqualTo(expectedHash);
    assertThat(requestCount.getAndSet(0)).as("a footer and a range per split").isEqualTo(6);

    server.setFaultSelector(
        _ -> requestCount.incrementAndGet() <= 5 ? Fault.TRUNCATED_BODY : Fault.NONE);
    assertThat(hashSplits(store, 1)).isEqualTo(expectedHash);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void readsEachSmallPartWithOneRequest(boolean parquet) throws IOException {
    uploadGraph(parquet ? PARQUET : FileFormat.CSV, 200_000, 20);
    assertThat(hashSplits(store, 1)).isEqualTo(expectedHash);
    assertThat(requestCount.getAndSet(0)).isEqualTo(20);
    try (ReadAheadOpener opener = new ReadAheadOpener(store)) {
      opener.announceFiles(objects);
      assertThat(hashSplits(opener, 1)).isEqualTo(expectedHash);
    }
    assertThat(requestCount).hasValue(20);
  }

  @Test
  void requestsNextPartsBeforeTheyAreOpened() throws Exception {
    uploadGraph(PARQUET, 400, 4);
    Semaphore requests = new Semaphore(0);
    server.setFaultSelector(
        _ -> {
          requests.release();
          return Fault.NONE;
        });
    try (ReadAheadOpener opener = new ReadAheadOpener(store)) {
      opener.announceFiles(objects);
      opener.openFile(objects.getFirst()).close();
      assertThat(requests.tryAcquire(3, 1, TimeUnit.MINUTES)).isTrue();
    }
  }

  @Test
  void refusesPartWithFooterButWithoutSignature() throws IOException {
    uploadGraph(PARQUET, 400, 2);
    byte[] content = server.findObject("edges/part-00001.parquet").orElseThrow();
    content[0] = '1';
    server.putObject("edges/part-00001.parquet", content);
    objects = store.listFiles("s3://bucket/edges/");
    assertThatThrownBy(() -> hashSplits(store, 2))
        .hasMessageContaining("part-00001.parquet: the file is not Parquet");
  }

  private void uploadGraph(FileFormat format, int edgeCount, int partCount) throws IOException {
    GraphSpec spec =
        new GraphSpec(
            1,
            edgeCount,
            1_000_000,
            GraphSpec.Topology.UNIFORM,
            GraphSpec.Weights.LATENCY,
            GraphSpec.Ids.DENSE,
            0);
    new DatasetWriter(PartSelection.ALL, format)
        .writeDataset(new GraphDataset(spec), directory, partCount);
    List<InputFile> files = store.listFiles(directory.toString());
    InputReader reader = new InputReader(store);
    layout = reader.inspectInput(files, InputShape.EDGES, InputOptions.DEFAULTS);
    RowHasher hasher = new RowHasher();
    reader.readFiles(layout, files, hasher);
    expectedHash = hasher.hash;
    for (InputFile file : files) {
      Path path = Path.of(file.location());
      server.putObject("edges/" + path.getFileName(), Files.readAllBytes(path));
    }
    objects = store.listFiles("s3://bucket/edges/");
    server.setFaultSelector(
        _ -> {
          requestCount.incrementAndGet();
          return Fault.NONE;
        });
  }

  private long hashSplits(ByteSourceOpener opener, int splitsPerFile) {
    RowHasher hasher = new RowHasher();
    for (InputFile file : objects) {
      long splitBytes = Math.ceilDiv(file.sizeBytes(), splitsPerFile);
      for (long start = 0; start < file.sizeBytes(); start += splitBytes) {
        new InputReader(opener).readSplit(layout, file, start, start + splitBytes, hasher);
      }
    }
    return hasher.hash;
  }
}
