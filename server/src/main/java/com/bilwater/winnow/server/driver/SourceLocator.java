package com.bilwater.winnow.server.driver;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.InputFile;
import com.bilwater.winnow.core.job.InputPattern;
import com.bilwater.winnow.protocol.message.TaskWork;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds an input's files: on shared storage, on the workers' own disks, or at the client. */
final class SourceLocator {
  private static final String WORKER_SCHEME = "worker://";
  private static final int MAX_LISTED_COPIES = 4;

  private final Engine engine;
  private final String location;
  private final List<InputFile> clientFiles;
  private final Stage stage = new Stage("listing the input", false);

  /**
   * Starts the search.
   *
   * @param clientFiles the files that the client offers to upload, or none
   */
  SourceLocator(Engine engine, String location, List<InputFile> clientFiles, boolean uploadForced) {
    this.engine = engine;
    this.location = location;
    this.clientFiles = clientFiles;
    if (location.startsWith(WORKER_SCHEME)) {
      for (WorkerState worker : engine.workers.getRing()) {
        // A stage per worker, because a worker without parts fails its task and not the others.
        stage.tasks.add(
            submitListing(
                new Stage(stage.name, false),
                location.substring(WORKER_SCHEME.length()),
                List.of(worker)));
      }
    } else if (!uploadForced || clientFiles.isEmpty()) {
      submitListing(stage, location, List.of());
    }
  }

  private Task submitListing(Stage listingStage, String path, List<WorkerState> holders) {
    Task task =
        new SourceTask(
            listingStage,
            engine.placement,
            new SourceTask.Source(0, holders, null),
            () -> new TaskWork.ListInput(path),
            null);
    listingStage.tasks.add(task);
    engine.scheduler.submitStage(listingStage);
    return task;
  }

  Stage getStage() {
    return stage;
  }

  /** Returns the files once they are known. */
  @Nullable SourceSet findSources() {
    if (location.startsWith(WORKER_SCHEME)) {
      return mergeWorkerListings();
    }
    if (!stage.checkFinished()) {
      return null;
    }
    List<InputFile> files = stage.tasks.isEmpty() ? List.of() : getFiles(stage.tasks.getFirst());
    return clientFiles.isEmpty() || clientFiles.equals(files)
        ? new SourceSet(files, Map.of(), null)
        : startUpload();
  }

  /** Returns whether an upload can replace a source that failed with {@code code}. */
  boolean canUploadAfter(ErrorCode code) {
    return !clientFiles.isEmpty()
        && (code == ErrorCode.INPUT_NOT_FOUND
            || code == ErrorCode.INPUT_NOT_ALLOWED
            || code == ErrorCode.INPUT_UNREADABLE);
  }

  SourceSet startUpload() {
    boolean mainInput = location.equals(engine.context.assignment.spec().input());
    return new SourceSet(clientFiles, Map.of(), new Upload(engine, clientFiles, mainInput));
  }

  private static List<InputFile> getFiles(Task task) {
    return task.decodeSummary(TaskWork.Listing.class).files();
  }

  /** A silent worker may hold parts that no other has, so only a record guard lets us skip it. */
  private boolean haveWorkersAnswered() {
    boolean answered = true;
    for (Task task : stage.tasks) {
      WorkerState worker = task.getRequiredWorkers().getFirst();
      if (task.failure != null && task.failure.code() != ErrorCode.INPUT_NOT_FOUND) {
        throw new WinnowException(task.failure);
      }
      if (task.output != null || task.failure != null || !engine.workers.isMember(worker)) {
        continue;
      }
      if (worker.isResponsive()) {
        answered = false;
      } else if (engine.context.assignment.spec().minRecords() == 0) {
        answered = false;
        engine.context.reportWait(
            ErrorCode.INPUT_INCOMPLETE,
            "worker %s to list its parts of %s; restart or remove it, or set --min-records to load without it"
                .formatted(worker.info.id(), location));
      }
    }
    return answered;
  }

  /** Refuses the input before the workers' listings, which include copies, exhaust the heap. */
  private void checkListingBytes() {
    long maxBytes =
        MAX_LISTED_COPIES * InputPattern.getMaxListingBytes(Runtime.getRuntime().maxMemory());
    long listingBytes =
        stage.tasks.stream()
            .mapToLong(task -> task.output == null ? 0 : task.output.summary().length)
            .sum();
    if (listingBytes > maxBytes) {
      throw new WinnowException(
          ErrorCode.INPUT_LIMIT_EXCEEDED,
          "The workers' listings of %s take over %d bytes; use fewer parts or copies, or a plain path if all workers see the same files"
              .formatted(location, maxBytes));
    }
  }

  private @Nullable SourceSet mergeWorkerListings() {
    checkListingBytes();
    if (!haveWorkersAnswered()) {
      return null;
    }
    Map<String, InputFile> files = new TreeMap<>();
    Map<String, List<WorkerState>> holders = new HashMap<>();
    for (Task task : stage.tasks) {
      engine.scheduler.withdrawTask(task);
      WorkerState worker = task.getRequiredWorkers().getFirst();
      for (InputFile file : task.output == null ? List.<InputFile>of() : getFiles(task)) {
        InputFile known = files.putIfAbsent(file.location(), file);
        List<WorkerState> fileHolders =
            holders.computeIfAbsent(file.location(), _ -> new ArrayList<>());
        if (known != null && known.sizeBytes() != file.sizeBytes()) {
          throw new WinnowException(
              ErrorCode.INPUT_AMBIGUOUS,
              "%s has %d bytes on %s but %d on %s; parts with one name must be copies of one file"
                  .formatted(
                      file.location(),
                      known.sizeBytes(),
                      fileHolders.getFirst().info.id(),
                      file.sizeBytes(),
                      worker.info.id()));
        }
        if (known != null && !known.equals(file)) {
          // Copies have their own modification times, so readers compare only the size.
          files.put(file.location(), new InputFile(file.location(), file.sizeBytes(), ""));
        }
        fileHolders.add(worker);
      }
    }
    stage.tasks.clear();
    if (files.isEmpty()) {
      throw new WinnowException(ErrorCode.INPUT_NOT_FOUND, "No worker has a file at " + location);
    }
    return new SourceSet(List.copyOf(files.values()), holders, null);
  }
}
