package com.bilwater.winnow.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.job.InputOptions;
import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.core.memory.HeapAccount;
import com.bilwater.winnow.core.memory.HeapUse;
import com.bilwater.winnow.formats.parquet.ParquetReader;
import com.bilwater.winnow.formats.schema.InputRequest;
import com.bilwater.winnow.stores.InputStores;
import com.bilwater.winnow.stores.source.ByteSource;
import com.bilwater.winnow.stores.source.FileSignature;
import com.bilwater.winnow.stores.source.InputStore;
import com.bilwater.winnow.stores.source.OpenFile;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class MetadataPermitTest {
  @Test
  @Timeout(120)
  void inspectionHoldsNoPermitWhileItReadsPages(@TempDir Path directory) throws Exception {
    String columns =
        IntStream.range(0, 600)
            .mapToObj("i / 7 AS f%d"::formatted)
            .collect(Collectors.joining(","));
    byte[] content =
        DuckDb.exportParquet(
            directory,
            "SELECT i * 7919 % 5003 AS height, " + columns + " FROM range(100) t(i)",
            "");
    InputStore store = InputStores.createUnrestricted(Map.of());
    InputFile file =
        store
            .listFiles(Files.write(directory.resolve("wide.parquet"), content).toString())
            .getFirst();
    AtomicBoolean pageRead = new AtomicBoolean();

    try (ByteSource source = store.openFile(file)) {
      new ParquetReader(new OpenFile(file, source, FileSignature.PARQUET))
          .inspectFile(
              new InputRequest(InputShape.POINTS, InputOptions.DEFAULTS, null),
              () -> {
                acquireAllPermits();
                pageRead.set(true);
                return Arena.ofAuto().allocate(9 << 20, 64);
              });
    }

    assertThat(pageRead).isTrue();
  }

  @Test
  @Timeout(60)
  void inspectionHoldsNoPermitWhileItReadsALargeFooter(@TempDir Path directory) throws Exception {
    String columns =
        IntStream.range(0, 600)
            .mapToObj("0.5::FLOAT AS f%01000d"::formatted)
            .collect(Collectors.joining(","));
    String metadata =
        "{\"padding\":\"%s\",\"index_columns\":[\"name\"]}".formatted("x".repeat(200_000));
    byte[] content =
        DuckDb.exportParquet(
            directory,
            "SELECT 'a' AS name, " + columns,
            ", KV_METADATA {pandas: '" + metadata + "'}");
    ProbingSource source = new ProbingSource(content, new AtomicInteger());

    assertThat(inspectSource(source).schema().getCoordinateCount()).isEqualTo(600);
    // A buffered footer takes three reads with the signature.
    assertThat(source.readCount()).hasValueGreaterThan(10);
  }

  @Test
  @Timeout(60)
  void inspectionHoldsNoPermitWhileItResamplesWideText() {
    String header =
        IntStream.range(0, 1000).mapToObj("x%04d"::formatted).collect(Collectors.joining(","));
    String text = header + ",\"first\nsecond\"\n" + "0.5,".repeat(1000) + "0.5\n";
    ProbingSource source =
        new ProbingSource(text.getBytes(StandardCharsets.UTF_8), new AtomicInteger());

    // Only a multiline dialect needs a second sample.
    assertThat(Objects.requireNonNull(inspectSource(source).text()).isSplittable()).isFalse();
  }

  @Test
  void wideFooterStaysReservedUntilItsSplitHasBeenRead(@TempDir Path directory) throws Exception {
    String columns =
        IntStream.range(0, 600)
            .mapToObj("0.5::FLOAT AS f%01000d"::formatted)
            .collect(Collectors.joining(","));
    byte[] content = DuckDb.exportParquet(directory, "SELECT " + columns, "");
    List<Long> reservedBytes = new ArrayList<>();
    Runnable probe =
        () -> reservedBytes.add(HeapAccount.getInstance().getReservedBytes(HeapUse.FOOTERS));
    ProbingSource source = new ProbingSource(content, new AtomicInteger());
    InputFile file = new InputFile("s3://bucket/wide", content.length, "");
    InputLayout layout = inspectSource(source);

    new InputReader(_ -> source).readSplit(layout, file, 0, content.length, _ -> probe.run());

    assertThat(reservedBytes).singleElement().matches(byteCount -> byteCount > 600 * 1000);
    assertThat(HeapAccount.getInstance().getReservedBytes(HeapUse.FOOTERS)).isZero();
  }

  @Test
  @ExpectedToFail(
      value =
          "A stalled read keeps its footer, and a worker of 256 MiB has heap for one of the widest",
      withExceptions = AssertionError.class)
  void admitsAWideFooterBesideThatOfAStalledRead(@TempDir Path directory) throws Exception {
    String columns =
        IntStream.range(0, 4096)
            .mapToObj("0.5::FLOAT AS f%0255d"::formatted)
            .collect(Collectors.joining(","));
    byte[] content = DuckDb.exportParquet(directory, "SELECT " + columns, "");
    ProbingSource source = new ProbingSource(content, new AtomicInteger());
    InputFile file = new InputFile("s3://bucket/wide", content.length, "");
    AtomicLong footerBytes = new AtomicLong();
    new InputReader(_ -> source)
        .readSplit(
            inspectSource(source),
            file,
            0,
            content.length,
            _ -> footerBytes.set(HeapAccount.getInstance().getReservedBytes(HeapUse.FOOTERS)));
    HeapAccount account = new HeapAccount(35 << 20);
    var _ = account.tryReserve(HeapUse.FOOTERS, footerBytes.get());

    assertThat(account.tryReserve(HeapUse.FOOTERS, footerBytes.get())).isNotNull();
  }

  private static InputLayout inspectSource(ProbingSource source) {
    InputFile file = new InputFile("s3://bucket/wide", source.content().length, "");
    return new InputReader(_ -> source)
        .inspectInput(List.of(file), InputShape.POINTS, InputOptions.DEFAULTS);
  }

  /** Each read blocks until all permits are free. */
  private record ProbingSource(byte[] content, AtomicInteger readCount) implements ByteSource {
    @Override
    public int readBytes(long position, ByteBuffer target) {
      acquireAllPermits();
      readCount.incrementAndGet();
      int byteCount = target.remaining();
      target.put(content, (int) position, byteCount);
      return byteCount;
    }

    @Override
    public void close() {}
  }

  private static void acquireAllPermits() {
    HeapAccount.getInstance().requestBytes(HeapUse.METADATA, Long.MAX_VALUE).join().close();
  }
}
