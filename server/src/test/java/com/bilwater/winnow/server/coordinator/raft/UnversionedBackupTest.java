package com.bilwater.winnow.server.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.server.coordinator.BackupReplacement;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.catalog.CatalogHistory;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord.ResumeCatalog.Cause;
import com.bilwater.winnow.server.coordinator.catalog.LogTime;
import com.bilwater.winnow.server.coordinator.service.CatalogStateMachine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup of release 2.0.0 has no catalog version, so its jobs show whether it is newer. */
class UnversionedBackupTest {
  private static final List<CatalogRecord> RECORDS =
      List.of(
          new CatalogRecord.SubmitJob(
              new SubmitRequest("r", JobSpec.builder("test", "/input").build(), null),
              1,
              null,
              null),
          new CatalogRecord.EndJob(1, new Reason(ErrorCode.CANCELLED, "")),
          new CatalogRecord.DeleteJobs(List.of(1L)));
  private static final int BACKUP_RECORD_COUNT = 2;

  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void isNotReplacedByAnOlderCopyEvenAfterARecovery(int recordCount) throws IOException {
    Path previous = writeBackup("previous", createCatalog(BACKUP_RECORD_COUNT));
    Catalog copy = createCatalog(recordCount);
    Path older = resumeAndWriteBackup(copy, Cause.MAJORITY_RESTART);

    assertThatThrownBy(() -> BackupReplacement.checkReplacement(older, previous))
        .hasMessageContaining("has changes that the coordinators lack");
    Path recovered = resumeAndWriteBackup(copy, Cause.RECOVERY);
    assertThatThrownBy(() -> BackupReplacement.checkReplacement(recovered, previous))
        .hasMessageContaining("has changes that the coordinators lack");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void isReplacedByTheCurrentCatalog(int recordCount) throws IOException {
    BackupReplacement.checkReplacement(
        resumeAndWriteBackup(createCatalog(recordCount), Cause.MAJORITY_RESTART),
        writeBackup("previous", createCatalog(BACKUP_RECORD_COUNT)));
  }

  @Test
  void isReplacedAfterItsOwnRestore() throws IOException {
    BackupReplacement.checkReplacement(
        resumeAndWriteBackup(createCatalog(BACKUP_RECORD_COUNT), Cause.RECOVERY),
        writeBackup("previous", createCatalog(BACKUP_RECORD_COUNT)));
  }

  @Test
  void isNotReplacedByACatalogThatHasAbandonedIt() throws IOException {
    Path previous = writeBackup("previous", createCatalog(BACKUP_RECORD_COUNT));
    Catalog other = createCatalog(0);
    other.applyRecord(
        new CatalogRecord.ResumeCatalog(
            List.of(1L), Cause.RECOVERY, 1, new CatalogHistory.Update(7, 0, List.of(0L), 0)),
        new LogTime(2_000, 0));
    Path download = writeBackup("new", other);

    assertThatThrownBy(() -> BackupReplacement.checkReplacement(download, previous))
        .hasMessageContaining("is a backup of catalog 0");
  }

  @Test
  void isReplacedIfCorruptButNotIfUnreadable() throws IOException {
    Path empty = writeBackup("empty", createCatalog(0));
    Path unreadable = Files.createSymbolicLink(directory.resolve("loop"), Path.of("loop"));

    assertThatThrownBy(() -> BackupReplacement.checkReplacement(empty, unreadable))
        .isInstanceOf(WinnowException.class)
        .hasMessageContaining("Cannot read " + unreadable);
    BackupReplacement.checkReplacement(empty, Files.writeString(directory.resolve("corrupt"), "x"));
  }

  private static Catalog createCatalog(int recordCount) {
    var catalog = new Catalog();
    for (CatalogRecord record : RECORDS.subList(0, recordCount)) {
      assertThat(catalog.applyRecord(record, new LogTime(1_000, 0))).isNull();
    }
    return catalog;
  }

  private Path resumeAndWriteBackup(Catalog catalog, Cause cause) throws IOException {
    catalog.applyRecord(
        new CatalogRecord.ResumeCatalog(
            List.of(1L), cause, 1, new CatalogHistory.Update(0, 0, List.of(), 0)),
        new LogTime(2_000, 0));
    return writeBackup("new", catalog);
  }

  private Path writeBackup(String name, Catalog catalog) throws IOException {
    Path file = directory.resolve(name);
    BackupFile.writeFile(
        file, "cluster", TermIndex.valueOf(1, 1), new CatalogStateMachine(catalog));
    return file;
  }
}
