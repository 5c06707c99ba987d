package com.bilwater.winnow.server.driver.phase;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.protocol.api.JobExplanation.Activity;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.ColumnHeap;
import com.bilwater.winnow.protocol.message.JobAssignment;
import com.bilwater.winnow.protocol.message.ManifestPointer;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.MigrationMessage;
import com.bilwater.winnow.protocol.message.ReplicaFailure;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.ReplicaCounts;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.commit.Manifest;
import com.bilwater.winnow.server.driver.input.SourceTask;
import com.bilwater.winnow.server.driver.output.Block;
import com.bilwater.winnow.server.driver.schedule.Stage;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Rebuilds an accepted job's state from its committed manifests and the workers' inventories. */
public final class RecoveryPhase implements Phase {
  private static final long READ_TIMEOUT_MILLIS = 5000;
  private static final long MISMATCH_RETRY_MILLIS = 1000;

  private final JobServices job;
  private final Algorithm algorithm;
  private final Stage stage = new Stage("recovering", Stage.Output.NONE);
  private final List<byte[]> manifests = new ArrayList<>();
  private final Set<Block> referencedBlocks = new HashSet<>();
  private ByteArrayOutputStream readParts = new ByteArrayOutputStream();
  private int readPartCount;
  private boolean readPending;
  private @Nullable ManifestPartCheck partCheck;
  private long nextReadMillis;
  private boolean heapReserved;
  private Planner.@Nullable Choice cachedChoice;

  public RecoveryPhase(JobServices job, Algorithm algorithm) {
    this.job = job;
    this.algorithm = algorithm;
  }

  private static Supplier<Phase> createFactory(JobServices job, Algorithm algorithm) {
    return () -> new RecoveryPhase(job, algorithm);
  }

  @Override
  public Phase advancePhase() {
    JobAssignment assignment = job.context.assignment;
    // The rounds of an earlier algorithm version cannot be replayed, so only the input is kept.
    List<ManifestPointer> pointers =
        assignment.algorithmVersion() == algorithm.getVersion()
            ? assignment.manifests()
            : assignment.manifests().subList(0, 1);
    while (manifests.size() < pointers.size()) {
      switch (pointers.get(manifests.size())) {
        case ManifestPointer.Inline inline -> manifests.add(inline.bytes());
        case ManifestPointer.Stored stored -> {
          if (readPartCount < stored.blockIds().size()) {
            HeapDemand demand = estimateManifestDemand(stored);
            if (!heapReserved && !readPending && HeapQueuePhase.requiresOtherHost(job, demand)) {
              endManifestRead();
              return new HeapQueuePhase(job, demand, createFactory(job, algorithm));
            }
            readManifestPart(stored);
            return this;
          }
          byte[] bytes = readParts.toByteArray();
          endManifestRead();
          if (manifests.isEmpty() && !ManifestPartCheck.describesInput(stored, bytes, assignment)) {
            nextReadMillis = job.context.getTimeMillis() + MISMATCH_RETRY_MILLIS;
            return this;
          }
          manifests.add(bytes);
        }
      }
      if (!heapReserved) {
        HeapDemand demand = estimateHeapDemand(pointers);
        heapReserved = HeapQueuePhase.tryReserve(job, demand);
        if (!heapReserved) {
          return new HeapQueuePhase(job, demand, createFactory(job, algorithm));
        }
      }
    }
    Planner.Choice choice = cachedChoice == null ? choosePlan() : cachedChoice;
    cachedChoice = choice;
    if (!job.context.ensureVersionPinned(algorithm.getVersion(), choice::plan)
        || !job.storage.inventory.isComplete()) {
      return this;
    }
    if (job.inputMigration == null) {
      Manifest.Input input = decodeInput();
      if (!choice.limits().equals(getStoredLimits(input))) {
        job.replanner.changeLimits(choice, /* keepsRounds= */ false);
        return this;
      }
      if (hasRoundWithoutChecksums()) {
        job.replanner.repeatRounds(choice, "The rounds of an earlier release are repeated");
        return this;
      }
      job.inputMigration =
          new BlockMigration(
              job,
              input.tasks().stream()
                  .map(task -> new MigrationMessage.InputBlocks(task.output()))
                  .toList());
    }
    // A task whose files are not found is reloaded like any lost one, while its search continues.
    return job.inputMigration.hasTriedAll() ? replayManifests(decodeInput(), choice) : this;
  }

  /** A stored manifest without checksums may be another catalog's, so its own prove nothing. */
  private boolean hasRoundWithoutChecksums() {
    return job.context.assignment.manifests().subList(1, manifests.size()).stream()
            .anyMatch(
                pointer ->
                    pointer instanceof ManifestPointer.Stored stored
                        && stored.partChecksums().isEmpty())
        || manifests.stream()
            .skip(1)
            .map(Manifest::decodeManifest)
            .flatMap(
                manifest ->
                    manifest instanceof Manifest.Round round
                        ? Stream.concat(round.mapTasks().stream(), round.reduceTasks().stream())
                        : Stream.empty())
            .flatMap(task -> task.output().streams().stream())
            .anyMatch(stream -> !stream.blocks().stream().allMatch(BlockInfo::hasChecksum));
  }

  private Manifest.Input decodeInput() {
    return (Manifest.Input) Manifest.decodeManifest(manifests.getFirst());
  }

  /** All parts but the last have the same size. */
  private HeapDemand estimateManifestDemand(ManifestPointer.Stored manifest) {
    long partBytes = readParts.size() / Math.max(1, readPartCount);
    return new HeapDemand(0, partBytes * (manifest.blockIds().size() - 1), 0, 0, 0, 0);
  }

  private HeapDemand estimateHeapDemand(List<ManifestPointer> pointers) {
    Manifest.Input input = decodeInput();
    long columnBytes =
        input.sources().stream()
            .mapToLong(source -> ColumnHeap.estimateBytes(source.inspection()))
            .sum();
    return new HeapDemand(columnBytes, 0, 0, input.tasks().size(), 0, 0)
        .withRounds(
            findChangedLimits(pointers).map(Manifest.Limits::limits).orElse(input.limits()),
            input.statistics().byteCount());
  }

  private Optional<Manifest.Limits> findChangedLimits() {
    return findChangedLimits(job.context.assignment.manifests().subList(0, manifests.size()));
  }

  private static Optional<Manifest.Limits> findChangedLimits(List<ManifestPointer> pointers) {
    for (ManifestPointer pointer : pointers.subList(1, pointers.size()).reversed()) {
      if (pointer instanceof ManifestPointer.Inline inline
          && Manifest.decodeManifest(inline.bytes()) instanceof Manifest.Limits limits) {
        return Optional.of(limits);
      }
    }
    return Optional.empty();
  }

  private ClusterLimits getStoredLimits(Manifest.Input input) {
    return findChangedLimits().map(Manifest.Limits::limits).orElse(input.limits());
  }

  /** Keeps the stored limits, unless a new version of the algorithm refuses them. */
  private Planner.Choice choosePlan() {
    Manifest.Input input = decodeInput();
    ClusterLimits limits = getStoredLimits(input);
    if (findChangedLimits().filter(Manifest.Limits::resultRejected).isPresent()) {
      job.replanner.markResultRejected();
    }
    findChangedLimits()
        .map(Manifest.Limits::restartParameters)
        .ifPresent(job.replanner::setRestartParameters);
    job.replanner.enableReplans(algorithm, input.statistics(), limits);
    try {
      return new Planner.Choice(
          limits, algorithm.planJob(job.context.assignment.spec(), input.statistics(), limits));
    } catch (WinnowException refusal) {
      return job.replanner.findPlanForMembers().orElseThrow(() -> refusal);
    }
  }

  /** Discards the parts that were read, so that other drivers of the host can read theirs. */
  private void endManifestRead() {
    readParts = new ByteArrayOutputStream();
    readPartCount = 0;
    partCheck = null;
    job.context.environment.getDriverHeap().endManifestRead(job.context.lease);
  }

  private void readManifestPart(ManifestPointer.Stored manifest) {
    List<Long> blockIds = manifest.blockIds();
    if (readPending) {
      return;
    }
    if (job.context.getTimeMillis() < nextReadMillis) {
      job.context.reportWait(
          ErrorCode.INPUT_LOST,
          "files of its manifest that match each other and the catalog; check the workers' mounts");
      return;
    }
    for (long blockId : blockIds.subList(readPartCount, blockIds.size())) {
      Block block = job.storage.blocks.findBlock(blockId);
      if (block == null || !block.isAvailable()) {
        endManifestRead();
        job.context.reportWait(ErrorCode.INPUT_LOST, "a replica of manifest block " + blockId);
        return;
      }
    }
    if (heapReserved
        || job.context.environment.getDriverHeap().tryStartManifestRead(job.context.lease)) {
      long blockId = blockIds.get(readPartCount);
      Block block = Objects.requireNonNull(job.storage.blocks.findBlock(blockId));
      partCheck =
          Objects.requireNonNullElseGet(
              partCheck, () -> new ManifestPartCheck(manifest, readPartCount));
      ManifestPartCheck check = partCheck;
      List<WorkerState> holders =
          block.getHolders().stream().filter(WorkerState::isResponsive).toList();
      WorkerState holder =
          holders.stream()
              .filter(worker -> !check.hasRead(worker.getInfo().id()))
              .findFirst()
              .orElse(null);
      if (holder == null) {
        endManifestRead();
        nextReadMillis = job.context.getTimeMillis() + MISMATCH_RETRY_MILLIS;
        return;
      }
      readPending = true;
      long requestId = job.context.createId();
      Message request = new BlockMessage.GetRawBlock(job.context.lease.jobId(), blockId);
      job.context.callWorker(
          holder,
          request,
          READ_TIMEOUT_MILLIS,
          reply -> {
            readPending = false;
            if (reply instanceof BlockMessage.RawBlock raw) {
              List<String> holderIds =
                  holders.stream().map(worker -> worker.getInfo().id()).toList();
              if (check.acceptPart(holder.getInfo().id(), raw.bytes(), holderIds)) {
                readParts.writeBytes(raw.bytes());
                readPartCount++;
                partCheck = null;
                referencedBlocks.add(block);
              }
            } else {
              endManifestRead();
              boolean missing = DriverContext.hasCode(reply, ErrorCode.BLOCK_UNAVAILABLE);
              job.storage
                  .blocks
                  .applyReplicaFailures(
                      List.of(new ReplicaFailure(blockId, holder.getInfo().address(), missing)),
                      requestId)
                  .forEach(job.workers::markUnreadable);
            }
          });
    }
  }

  private Phase replayManifests(Manifest.Input input, Planner.Choice choice) {
    referencedBlocks.stream()
        .sorted(Comparator.comparingLong(Block::getId))
        .forEach(
            block -> job.storage.blocks.requireReplicas(block, ReplicaCounts.FULL_REPLICAS, true));
    Stage loadStage = new Stage("loading", Stage.Output.DURABLE);
    for (int index = 0; index < input.tasks().size(); index++) {
      loadStage.tasks.add(SourceTask.createAccepted(loadStage));
    }
    loadStage.restoreOutputs(input.tasks(), job.storage.blocks);
    job.reloader.enableReloads(input.sources());
    job.storage.replicator.setInputReplicaCount(
        ReplicaCounts.MIN_DURABLE_REPLICAS + input.limits().extraInputCopyCount());
    job.scheduler.adoption.setCommittedStageCount(1);
    findChangedLimits().ifPresent(_ -> job.storage.placement.recordChangedLimits());
    job.storage.blocks.chargeRetiredChunks(
        input.statistics().recordCount(), input.statistics().byteCount());
    job.replanner.setRecoveredChoice(choice);

    ClusterLimits initialLimits = input.limits();
    int firstIndex = 1;
    // A program cannot be planned again before its first round, so it starts with the last limits.
    while (firstIndex < manifests.size()
        && Manifest.decodeManifest(manifests.get(firstIndex))
            instanceof Manifest.Limits(ClusterLimits limits, _, _)) {
      initialLimits = limits;
      firstIndex++;
    }
    ComputePhase compute =
        new ComputePhase(job, algorithm, loadStage, input.statistics(), initialLimits, choice);
    Set<Block> roundBlocks = Set.of();
    int roundCount = 0;
    for (byte[] bytes : manifests.subList(firstIndex, manifests.size())) {
      Manifest manifest = Manifest.decodeManifest(bytes);
      if (manifest instanceof Manifest.Limits(ClusterLimits limits, _, _)) {
        if (!compute.replayLimits(limits)) {
          job.replanner.repeatRounds(
              choice, "The new plan cannot continue from the committed rounds");
          return this;
        }
      } else {
        roundCount++;
        Optional<Set<Block>> liveBlocks = compute.replayRound((Manifest.Round) manifest);
        if (liveBlocks.isEmpty()) {
          job.replanner.repeatRounds(
              choice,
              "Round %d was committed for other tasks than this driver plans"
                  .formatted(roundCount));
          return this;
        }
        roundBlocks = liveBlocks.get();
      }
    }
    retainBlocks(loadStage.getBlocks(_ -> true), true);
    loadStage.getBlocks(_ -> true).forEach(Block::markAccepted);
    referencedBlocks.forEach(block -> block.markReferenced(ReplicaCounts.MIN_DURABLE_REPLICAS));
    retainBlocks(roundBlocks, false);
    job.storage.inventory.retainAdoptable(referencedBlocks);
    job.context.logEvent("resumes after round " + roundCount);
    return compute;
  }

  private void retainBlocks(Collection<Block> blocks, boolean durable) {
    blocks.forEach(
        block ->
            job.storage.blocks.requireReplicas(block, ReplicaCounts.MIN_DURABLE_REPLICAS, durable));
    referencedBlocks.addAll(blocks);
  }

  @Override
  public boolean hasReplicaTargets() {
    return false;
  }

  @Override
  public Activity getActivity() {
    return Activity.RECOVERING;
  }

  @Override
  public Stage getCurrentStage() {
    return stage;
  }
}
