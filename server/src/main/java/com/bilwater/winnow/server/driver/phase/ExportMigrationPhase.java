package com.bilwater.winnow.server.driver.phase;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.protocol.api.JobExplanation.Activity;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.MigrationMessage;
import com.bilwater.winnow.protocol.message.PackedReplicas;
import com.bilwater.winnow.protocol.message.ResultManifest;
import com.bilwater.winnow.server.driver.schedule.Stage;
import com.bilwater.winnow.server.migration.ChecksumClient;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Logs the checksums of a result that an earlier release has published, before its export. */
public final class ExportMigrationPhase implements Phase {
  private final JobServices job;
  private final CatalogMessage.PublishedResult result;
  private final Function<CatalogMessage.PublishedResult, Phase> exportFactory;
  private final BlockMigration migration;
  private final Stage stage = new Stage("recovering", Stage.Output.NONE);
  private CatalogMessage.@Nullable PublishedResult migratedResult;
  private boolean commitStarted;

  public ExportMigrationPhase(
      JobServices job,
      CatalogMessage.PublishedResult result,
      Function<CatalogMessage.PublishedResult, Phase> exportFactory) {
    this.job = job;
    this.result = result;
    this.exportFactory = exportFactory;
    migration =
        new BlockMigration(job, List.of(new MigrationMessage.ResultBlocks(result.manifest())));
  }

  @Override
  public Phase advancePhase() {
    migration.startSearches();
    if (!migration.isFinished() && migration.hasTriedAll()) {
      job.context.reportWait(
          ErrorCode.RESULT_LOST,
          "files that reproduce the digest that an earlier release has published; check the"
              + " workers' mounts");
    } else if (migration.isFinished() && !commitStarted) {
      commitStarted = true;
      commitChecksums(ChecksumClient.applyChecksums(result.manifest(), migration.getChecksums()));
    }
    return migratedResult == null ? this : exportFactory.apply(migratedResult);
  }

  private void commitChecksums(List<ResultManifest.Replicas> blocks) {
    if (blocks.isEmpty()) {
      migratedResult = result;
      return;
    }
    job.context.commitEntry(
        new CatalogMessage.RecordReplicas(job.context.lease, blocks),
        () -> {
          migratedResult =
              new CatalogMessage.PublishedResult(
                  result.manifest().withBlocks(PackedReplicas.packReplicas(blocks)),
                  result.capRecords(),
                  result.exporting());
          job.context.requestAdvance();
        });
  }

  @Override
  public boolean hasReplicaTargets() {
    return false;
  }

  @Override
  public Activity getActivity() {
    return Activity.PUBLISHING;
  }

  @Override
  public Stage getCurrentStage() {
    return stage;
  }
}
