package com.bilwater.winnow.server.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.job.InputOptions;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.ReplicatedSettings;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.PackedReplicas;
import com.bilwater.winnow.protocol.message.ResultManifest;
import com.bilwater.winnow.server.GoldenFiles;
import com.bilwater.winnow.server.coordinator.CoordinatorFixtures;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.catalog.CatalogFormat;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.coordinator.catalog.LogTime;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class CatalogFormatTest {
  @Test
  void decodesTheDefaultInputOptionsOfVersion1AsThoseOfANewJob() throws IOException {
    Catalog catalog = new Catalog();

    CatalogFormat.readSnapshot(
        catalog, new ByteArrayInputStream(GoldenFiles.readBytes("catalog-snapshot-v1")));

    assertThat(catalog.getJob(1).submission().spec().inputOptions())
        .isEqualTo(InputOptions.DEFAULTS);
  }

  @Test
  void restoresOneCatalogFromTheLogAndTheSnapshotOfVersion1() throws IOException {
    Catalog replayed = new Catalog();
    var log =
        new DataInputStream(new ByteArrayInputStream(GoldenFiles.readBytes("catalog-log-v1")));
    while (log.available() > 0) {
      var entry =
          CatalogFormat.decodeValue(CatalogFormat.LogEntry.class, log.readNBytes(log.readInt()));
      assertThat(replayed.applyRecord(entry.record(), entry.time())).isNull();
    }
    Catalog restored = new Catalog();
    CatalogFormat.readSnapshot(
        restored, new ByteArrayInputStream(GoldenFiles.readBytes("catalog-snapshot-v1")));

    assertThat(List.copyOf(restored.getJobs()))
        .usingRecursiveComparison()
        .ignoringFieldsMatchingRegexes(".*events.*", ".*compressedManifest")
        .isEqualTo(List.copyOf(replayed.getJobs()));
    // Replaying encodes the manifest again, with the components that have been appended since.
    assertThat(restored.getResult(1).decodeManifest())
        .isEqualTo(replayed.getResult(1).decodeManifest());
    for (Catalog catalog : List.of(replayed, restored)) {
      double storedFraction = catalog.getMaxInputFraction();
      var time = new LogTime(1_000_000, 0);
      catalog.applyRecord(
          new CatalogRecord.ResumeCatalog(
              List.of(1L), CatalogRecord.ResumeCatalog.Cause.MAJORITY_RESTART, 0, null),
          time);
      catalog.applyRecord(
          new CatalogRecord.InitializeCluster(0.01, new ReplicatedSettings(0.01, 1, 2, 3)), time);
      assertThat(catalog.getSettings()).isEqualTo(new ReplicatedSettings(storedFraction, 1, 2, 3));
      assertThat(catalog.getLastJobId()).isEqualTo(3);
      assertThat(catalog.getJobs())
          .extracting(JobEntry::getState)
          .containsExactly(JobState.SUCCEEDED, JobState.RUNNING);
      assertThat(catalog.getWorkers().getEntries())
          .extracting(worker -> worker.getId() + " " + worker.getState())
          .containsExactly("a UP", "b DRAINING", "c DOWN");
      JobEntry running = catalog.getJob(2);
      assertThat(running.submission().spec().seed()).isEqualTo(5);
      assertThat(running.submission().spec().priority()).isEqualTo(3);
      assertThat(running.execution().rounds())
          .containsExactly(CoordinatorFixtures.createCommit(running.getLease(), 0).report());
      ResultManifest manifest =
          CoordinatorFixtures.createPublication(running.getLease(), "a", "b").manifest();
      var storedBlock =
          new ResultManifest.Replicas(new BlockInfo(9, 5, 10, true), List.of("a", "b"));
      assertThat(catalog.getResult(1).decodeManifest())
          .isEqualTo(manifest.withBlocks(PackedReplicas.packReplicas(List.of(storedBlock))));
      assertThat(catalog.getResult(1).needsMigration()).isTrue();
    }
  }
}
