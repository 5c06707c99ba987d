package com.bilwater.winnow.server.coordinator.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.job.InputOptions;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.ApiJson;
import com.bilwater.winnow.protocol.api.InputReport;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.protocol.api.UploadOffer;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.server.coordinator.CoordinatorFixtures;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CatalogHeapTest {
  private static final List<String> COLUMNS =
      IntStream.range(0, 4_096).mapToObj(index -> "embedding_" + index).toList();

  /** Catalogs that take more than {@link Replay}'s heap as plain objects. */
  enum Content {
    REPORTED_COLUMNS,
    SELECTED_COLUMNS,
    OFFERS,
    HEALTH_CHANGES
  }

  /** Replays a log that no budget has limited, and then opens its snapshot. */
  static final class Replay {
    private static final WorkerProcess HOST = new WorkerProcess("a", 1);

    private final Catalog catalog = new Catalog();

    private void applyRecord(CatalogRecord record) {
      byte[] encoded = CatalogFormat.encodeValue(CatalogRecord.class, record);
      assertThat(
              catalog.applyRecord(
                  CatalogFormat.decodeValue(CatalogRecord.class, encoded), new LogTime(1, 1)))
          .isNull();
    }

    private JobLease submitJob(@Nullable List<String> columns, @Nullable UploadOffer offer) {
      JobSpec spec =
          JobSpec.builder("test", "/input")
              .inputOptions(InputOptions.builder().columns(columns).build())
              .build();
      applyRecord(
          new CatalogRecord.SubmitJob(
              new SubmitRequest("id-" + catalog.getLastJobId(), spec, offer), 1, null, HOST));
      return new JobLease(catalog.getLastJobId(), 1);
    }

    private void addJob(Content content) {
      switch (content) {
        case REPORTED_COLUMNS -> {
          JobLease lease = submitJob(null, null);
          applyRecord(
              new CatalogRecord.ApplyDriverRequest(
                  CoordinatorFixtures.createAcceptance(lease, COLUMNS)));
          applyRecord(
              new CatalogRecord.ApplyDriverRequest(
                  CoordinatorFixtures.createPublication(lease, "a")));
        }
        case SELECTED_COLUMNS -> submitJob(COLUMNS, null);
        case OFFERS ->
            submitJob(
                null,
                new UploadOffer(
                    IntStream.range(0, 250)
                        .mapToObj(index -> new InputFile("x".repeat(1_000) + index, 1, "1"))
                        .toList(),
                    List.of(),
                    false));
        case HEALTH_CHANGES -> IntStream.range(0, 20).forEach(_ -> submitJob(null, null));
      }
    }

    private static long measureUsedHeap() {
      System.gc();
      return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }

    public static void main(String[] arguments) throws IOException {
      Content content = Content.valueOf(arguments[0]);
      Replay replay = new Replay();
      IntStream.range(0, 150).forEach(_ -> replay.addJob(content));
      for (int index = 0; index < 48; index++) {
        replay.applyRecord(new CatalogRecord.AnnounceHealthChange("x".repeat(200) + index));
      }
      Catalog catalog = replay.catalog;
      int jobCount = catalog.getJobs().size();
      var snapshot = new ByteArrayOutputStream();
      CatalogFormat.writeSnapshot(catalog, snapshot);
      catalog.resetState(catalog.createHeader());
      CatalogFormat.readSnapshot(catalog, new ByteArrayInputStream(snapshot.toByteArray()));
      assertThat(catalog.getJobs()).hasSize(jobCount);

      long estimatedBytes = catalog.getJobs().stream().mapToLong(CatalogHeap::estimateBytes).sum();
      long fullBytes = measureUsedHeap();
      catalog.resetState(catalog.createHeader());
      long usedBytes = fullBytes - measureUsedHeap();
      assertThat(usedBytes).isPositive().isLessThan(estimatedBytes * 5 / 4);
    }
  }

  @ParameterizedTest
  @EnumSource
  void opensALargeCatalogInASmallHeapAndEstimatesItsSize(Content content) throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx24m",
                "-XX:+UseSerialGC",
                "-XX:MarkSweepDeadRatio=0",
                "-XX:-UseTLAB",
                "-XX:+UseCompactObjectHeaders",
                "-XX:+ExitOnOutOfMemoryError",
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=off",
                "-cp",
                System.getProperty("java.class.path"),
                Replay.class.getName(),
                content.name())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
  }

  @Test
  void packedColumnsAreEqualAndHaveTheSameStoredAndJsonForm() {
    var report = new InputReport(COLUMNS, 1, 2, 3, "euclidean");

    InputReport packed = CatalogHeap.packReport(report);

    assertThat(packed.columns()).isInstanceOf(PackedList.class);
    assertThat(packed).isEqualTo(report).hasSameHashCodeAs(report);
    assertThat(report).isEqualTo(packed);
    assertThat(packed.columns().getLast()).isEqualTo("embedding_4095");
    assertThat(RecordCodec.encode(InputReport.class, packed))
        .isEqualTo(RecordCodec.encode(InputReport.class, report));
    assertThat(ApiJson.GSON.toJson(packed)).isEqualTo(ApiJson.GSON.toJson(report));
  }
}
