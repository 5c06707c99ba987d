package com.bilwater.winnow.server.driver.input;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.schedule.Stage;
import com.bilwater.winnow.server.driver.schedule.Task;
import com.bilwater.winnow.server.driver.schedule.TaskScheduler;
import com.bilwater.winnow.stores.listing.SuccessMarker;
import com.bilwater.winnow.stores.source.RangeChecksum;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Compares an awaited export with its seal after a reader has rejected its content. That refusal
 * applies only to the sealed content, and any part may have caused it through the inspected layout.
 */
public final class SealComparison {
  private static final long MIN_TASK_BYTES = 64 << 20;

  private final Stage stage = new Stage("verifying the seal", Stage.Output.NONE);
  private final SealVerifier verifier = new SealVerifier();
  private final SourceLoader loader;
  private final WinnowException refusal;
  private final List<List<SourcePart>> copiesByPart;
  private final Map<SourcePart, Long> comparedBytesByCopy = new HashMap<>();

  /** Starts to checksum every responsive copy of the parts of {@code loader}. */
  public SealComparison(
      TaskScheduler scheduler, int slotCount, SourceLoader loader, WinnowException refusal) {
    this.loader = loader;
    this.refusal = refusal;
    // Change times may differ between the workers that share a path.
    SourceSet sources = loader.getSources().removeChangeTimes();
    long taskBytes = Math.max(MIN_TASK_BYTES, sources.countBytes() / Math.max(1, slotCount));
    Map<List<WorkerState>, List<SourcePart>> copiesByHolders = new LinkedHashMap<>();
    copiesByPart =
        sources.parts().stream()
            .filter(SourcePart::isChecksummed)
            .map(SealComparison::listDistinctCopies)
            .toList();
    copiesByPart.stream()
        .flatMap(List::stream)
        .forEach(
            copy ->
                copiesByHolders.computeIfAbsent(copy.holders(), _ -> new ArrayList<>()).add(copy));
    for (List<SourcePart> copies : copiesByHolders.values()) {
      new SourceSet(copies, sources.distinct(), sources.upload())
          .splitFiles(taskBytes)
          .forEach(this::addTask);
    }
    scheduler.submitStage(stage);
  }

  /** Returns whether a part that differs from its seal can explain a failure with {@code code}. */
  public static boolean isApplicable(SourceLoader loader, ErrorCode code) {
    return (code == ErrorCode.INPUT_MALFORMED
            || code == ErrorCode.INPUT_AMBIGUOUS
            || code == ErrorCode.INPUT_LIMIT_EXCEEDED
            || code == ErrorCode.INVALID_PARAMETER)
        && loader.isListed()
        && (loader.getUpload() == null || loader.getUpload().isComplete())
        && loader.getSources().parts().stream().anyMatch(SourcePart::isChecksummed);
  }

  /** A version includes the inode, so equal versions on one host are the same file. */
  private static List<SourcePart> listDistinctCopies(SourcePart part) {
    if (part.holders().isEmpty()) {
      return List.of(part);
    }
    Set<Map.Entry<String, String>> versions = new HashSet<>();
    List<SourcePart> copies = new ArrayList<>();
    part.visitCopies(
        (holder, file) -> {
          if (holder.isResponsive()
              && versions.add(Map.entry(holder.getInfo().getHostName(), file.version()))) {
            copies.add(part.retainCopy(holder));
          }
        });
    return copies;
  }

  private void addTask(List<SourceSet.FileRange> ranges) {
    stage.tasks.add(
        new SourceTask(
            stage,
            loader.describeSource(ranges, Long.MAX_VALUE),
            worker ->
                new TaskWork.ChecksumSplits(
                    SourceSet.locateSplits(ranges, worker, loader.getUpload())),
            summary ->
                addChecksums(
                    ranges, RecordCodec.decode(TaskWork.Checksums.class, summary).values())));
  }

  private void addChecksums(List<SourceSet.FileRange> ranges, long[] checksums) {
    List<Integer> terms = new ArrayList<>();
    for (SourceSet.FileRange range : ranges) {
      comparedBytesByCopy.merge(range.part(), range.end() - range.start(), Long::sum);
      terms.add(
          RangeChecksum.shiftChecksum(
              (int) checksums[terms.size()], range.part().file().sizeBytes() - range.end()));
    }
    verifier.addTerms(ranges, terms);
  }

  /**
   * Returns only while tasks are pending. Throws {@code INPUT_NOT_READY} if a part differs from its
   * seal, has changed or has only silent holders, and otherwise the reader's refusal.
   */
  public void throwIfFinished() {
    verifier.requireSealedContent();
    for (Task task : stage.tasks) {
      Reason failure = task.getFailure();
      if (failure != null) {
        throw SealVerifier.isPartChange(failure.code())
            ? SuccessMarker.createChangingPart(loader.getLocator().getLocation())
            : refusal;
      }
    }
    if (stage.tasks.stream().allMatch(task -> task.isFinished() || isHolderSilent(task))) {
      throw copiesByPart.stream().allMatch(copies -> copies.stream().anyMatch(this::isCompared))
          ? refusal
          : SuccessMarker.createNotReady(
              "a silent worker's parts of %s, to compare them with their seal"
                  .formatted(loader.getLocator().getLocation()));
    }
  }

  private boolean isCompared(SourcePart copy) {
    return comparedBytesByCopy.getOrDefault(copy, 0L) >= copy.file().sizeBytes();
  }

  private static boolean isHolderSilent(Task task) {
    return task.getRequiredWorkers().stream()
        .anyMatch(holder -> !holder.isResponsive() || task.isInputUnresponsive());
  }

  public Stage getStage() {
    return stage;
  }
}
