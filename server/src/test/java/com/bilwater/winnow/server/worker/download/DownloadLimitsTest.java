package com.bilwater.winnow.server.worker.download;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.job.RecordCap;
import com.bilwater.winnow.core.round.ResultMetrics;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.ResultManifest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DownloadLimitsTest {
  @ParameterizedTest
  @CsvSource({"0.5, 10", "0.5, 8223", "0.02, 4000000", "0.13, 77777777", "0.003, 300000000000"})
  void keepsConcurrentDownloadsWithinTheCap(double fraction, long recordCount) {
    for (int machineCount = 2; machineCount <= 2000; machineCount++) {
      RecordCap cap = RecordCap.create(fraction, recordCount, machineCount);
      DownloadLimits limits = createLimits(fraction, recordCount, machineCount, true, false);
      DownloadLimits exportLimits = createLimits(fraction, recordCount, machineCount, true, true);
      long pageRecords = Math.min(cap.bufferedRecords() / 8, RecordBatch.getMaxCapacity(1));
      long downloadRecords = 4 * limits.bufferRecords();

      assertThat(limits.maxDownloadCount()).isGreaterThanOrEqualTo(2);
      assertThat(exportLimits.maxDownloadCount()).isBetween(1L, limits.maxDownloadCount() / 2);
      assertThat(limits.bufferRecords()).isGreaterThanOrEqualTo(pageRecords);
      assertThat(cap.storedRecords() + limits.maxDownloadCount() * downloadRecords)
          .isLessThanOrEqualTo(RecordCap.computeTotalRecords(fraction, recordCount));
    }
  }

  @Test
  void doesNotLimitResultsWithoutACap() {
    assertThat(createLimits(1, 10, 2, true, false).maxDownloadCount()).isGreaterThan(1000);
    assertThat(createLimits(0.5, 10, 2, false, false).maxDownloadCount()).isGreaterThan(1000);
  }

  private static DownloadLimits createLimits(
      double fraction, long recordCount, int machineCount, boolean capped, boolean exporting) {
    ResultManifest manifest =
        new ResultManifest(
            List.of(),
            List.of(new ResultManifest.Replicas(new BlockInfo(1, 1, 8, capped), List.of())),
            new ResultMetrics(Map.of(), Map.of(), Map.of()),
            RecordCap.create(fraction, recordCount, machineCount).storedRecords());
    return DownloadLimits.create(
        new CatalogMessage.PublishedResult(
            manifest, RecordCap.computeTotalRecords(fraction, recordCount), exporting));
  }
}
