package com.bilwater.winnow.client;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.ChangeTimes;
import com.bilwater.winnow.core.job.FileLookup;
import com.bilwater.winnow.core.job.InputFile;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.LocalInputFiles;
import com.bilwater.winnow.core.job.SuccessMarker;
import com.bilwater.winnow.core.job.UnfinishedExport;
import com.bilwater.winnow.protocol.api.UploadOffer;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Lists the local files that a job's client offers to upload. */
final class OfferLister {
  /** How long the workers have to find a marker beside files that the client cannot list. */
  private static final Duration WORKER_TIMEOUT = Duration.ofSeconds(15);

  private final JobSpec spec;
  private final boolean forced;
  private final Map<String, InputFile> offeredFiles = new HashMap<>();
  private @Nullable Long firstFailureNanos;
  private @Nullable UnfinishedExport unfinishedExport;

  OfferLister(JobSpec spec, boolean forced) {
    this.spec = spec;
    this.forced = forced;
  }

  /**
   * Returns the offer, or null if there is nothing to offer. Until a required marker exists, it has
   * only side files, and if it is forced, it keeps the job waiting for this client.
   */
  @Nullable UploadOffer findOffer() {
    boolean waiting = spec.waitForInputSeconds() != null;
    offeredFiles.clear();
    try {
      List<InputFile> files = waiting ? listMarkedFiles() : listFiles(spec.input());
      List<InputFile> sideFiles = listSideFiles(waiting && files.isEmpty());
      if (waiting && files.isEmpty()) {
        recordExport();
      } else if (files.isEmpty()
          && hasMarker(0)
          && !isDenied(Path.of(spec.input()).toAbsolutePath())) {
        files = LocalInputFiles.listFiles(spec.input());
      }
      // Only the workers can read more files, and changeTimeSum shows whether they see these.
      boolean offered = forced || files.size() + sideFiles.size() <= UploadOffer.MAX_FILE_COUNT;
      return files.isEmpty()
              && sideFiles.isEmpty()
              && unfinishedExport == null
              && !(forced && isLocal(spec.input()))
              && !(waiting && spec.sideInput() != null && isLocal(spec.sideInput()))
          ? null
          : new UploadOffer(
              offered ? files : List.of(),
              sideFiles,
              forced,
              null,
              recordChangeTimes(files),
              recordChangeTimes(sideFiles),
              files.isEmpty() ? unfinishedExport : null);
    } catch (WinnowException failure) {
      // Without an offer, the workers would read whatever they have at that path.
      return UploadOffer.EMPTY.withFailure(failure.getReason());
    }
  }

  /**
   * Returns the offer that follows a failed upload. If only change times differ, it starts the
   * upload again; otherwise it refuses the job.
   */
  UploadOffer renewOffer(UploadOffer previous, Reason failure) {
    UploadOffer current = findOffer();
    return current != null && current.hasSameFiles(previous) && !current.equals(previous)
        ? current
        : previous.withFailure(failure);
  }

  /** Returns the files of the last offer by location, with change times in their versions. */
  Map<String, InputFile> getOfferedFiles() {
    return offeredFiles;
  }

  private @Nullable Long recordChangeTimes(List<InputFile> files) {
    List<InputFile> timedFiles = files.stream().map(ChangeTimes::addToVersion).toList();
    timedFiles.forEach(file -> offeredFiles.put(file.location(), file));
    return ChangeTimes.computeSum(timedFiles);
  }

  /** Keeps the first description, except that the input's own replaces that of its parent. */
  private void recordExport() {
    if (unfinishedExport == null || unfinishedExport.inputAbsent()) {
      UnfinishedExport current = findExport();
      if (unfinishedExport == null || (current != null && !current.inputAbsent())) {
        unfinishedExport = current;
      }
    }
  }

  /** Returns null if this client lacks the export's directory, or may not list it. */
  private @Nullable UnfinishedExport findExport() {
    if (!isLocal(spec.input()) || isDenied(Path.of(spec.input()).toAbsolutePath())) {
      return null;
    }
    try {
      Path directory = SuccessMarker.resolvePath(Path.of(spec.input())).resolveSibling("");
      boolean inputAbsent = !FileLookup.isPresent(directory);
      if (inputAbsent) {
        LocalInputFiles.requireNoDanglingLink(directory);
        directory = directory.resolveSibling("");
        if (!FileLookup.isPresent(directory)) {
          return null;
        }
      }
      // Removing the previous marker modifies the directory.
      return new UnfinishedExport(
          Math.max(Files.getLastModifiedTime(directory).toMillis(), findNewestPartMillis()),
          UnfinishedExport.readInode(directory),
          inputAbsent);
    } catch (IOException | WinnowException _) {
      // The export may be running behind a missed mount or an I/O error.
      return new UnfinishedExport(System.currentTimeMillis(), 0, false);
    }
  }

  private long findNewestPartMillis() {
    try {
      return listFiles(spec.input()).stream()
          .mapToLong(LocalInputFiles::getModificationMillis)
          .max()
          .orElse(0);
    } catch (WinnowException _) {
      return 0;
    }
  }

  private List<InputFile> listMarkedFiles() {
    if (!hasMarker(0) || (SuccessMarker.requiresParts(spec.input()) && !hasParts())) {
      return List.of();
    }
    List<InputFile> files;
    try {
      files = listFiles(spec.input());
    } catch (WinnowException failure) {
      if (hasMarker(Long.MAX_VALUE)) {
        throw failure;
      }
      return List.of();
    }
    if (files.isEmpty()) {
      if (firstFailureNanos == null) {
        firstFailureNanos = System.nanoTime();
      } else if (System.nanoTime() - firstFailureNanos > WORKER_TIMEOUT.toNanos()) {
        files = LocalInputFiles.listFiles(spec.input());
      }
    }
    return hasMarker(Long.MAX_VALUE) ? files : List.of();
  }

  /** Any other failure is left to the full listing. */
  private boolean hasParts() {
    try {
      return !LocalInputFiles.listFiles(spec.input(), 0, _ -> {}).isEmpty();
    } catch (WinnowException failure) {
      return failure.getCode() != ErrorCode.INPUT_NOT_FOUND;
    }
  }

  /** While the job waits for its main input, the side input may not have been written either. */
  private List<InputFile> listSideFiles(boolean waiting) {
    try {
      return spec.sideInput() == null ? List.of() : listFiles(spec.sideInput());
    } catch (WinnowException failure) {
      if (waiting
          && (failure.getCode() == ErrorCode.INPUT_NOT_FOUND
              || failure.getCode() == ErrorCode.INPUT_INCOMPLETE)) {
        return List.of();
      }
      throw failure;
    }
  }

  /** Returns no files for a location that only the workers can see. */
  private List<InputFile> listFiles(String location) {
    try {
      return isLocal(location) ? LocalInputFiles.listFiles(location) : List.of();
    } catch (WinnowException failure) {
      boolean invisible =
          failure.getCode() == ErrorCode.INPUT_NOT_FOUND
              || (failure.getCause() instanceof AccessDeniedException
                  && isDenied(Path.of(location).toAbsolutePath()));
      if (forced || !invisible) {
        throw failure;
      }
      return List.of();
    }
  }

  /** Returns whether this user may not list the nearest visible directory of {@code path}. */
  private static boolean isDenied(Path path) {
    Path parent = path.getParent();
    return (parent != null && !Files.isDirectory(path))
        ? isDenied(parent)
        : !(Files.isReadable(path) && Files.isExecutable(path));
  }

  private static boolean isLocal(String location) {
    return !location.contains("://");
  }

  /** A failure to compare the marker with the parts is left to the listing. */
  private boolean hasMarker(long maxEntryCount) {
    if (!isLocal(spec.input())) {
      return false;
    }
    try {
      LocalInputFiles.requireMarker(spec.input(), maxEntryCount, _ -> {});
      return true;
    } catch (WinnowException failure) {
      return maxEntryCount > 0 && failure.getCode() != ErrorCode.INPUT_NOT_READY;
    }
  }
}
