package com.bilwater.winnow.server.driver;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.job.InputFile;
import com.bilwater.winnow.protocol.message.TaskWork;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds an input's files: on shared storage, on the workers' own disks, or at the client. */
final class SourceLocator {
  private final Engine engine;
  private final String location;
  private final List<InputFile> clientFiles;
  private final Stage stage = new Stage("listing the input", false);
  private @Nullable WorkerPartListing workerListing;

  /**
   * Starts the search.
   *
   * @param clientFiles the files that the client offers to upload, or none
   */
  SourceLocator(Engine engine, String location, List<InputFile> clientFiles, boolean uploadForced) {
    this.engine = engine;
    this.location = location;
    this.clientFiles = clientFiles;
    if (location.startsWith(WorkerPartListing.SCHEME)) {
      workerListing = new WorkerPartListing(engine, stage, location);
    } else if (!uploadForced || clientFiles.isEmpty()) {
      submitListing(engine, stage, location, List.of());
    }
  }

  static Task submitListing(
      Engine engine, Stage listingStage, String path, List<WorkerState> holders) {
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
    if (workerListing != null) {
      return workerListing.findSources();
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

  static List<InputFile> getFiles(Task task) {
    return task.decodeSummary(TaskWork.Listing.class).files();
  }
}
