package com.bilwater.winnow.stores.listing;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.FileLookup;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.input.MarkerIdentity;
import com.bilwater.winnow.core.input.MarkerRequirement;
import com.bilwater.winnow.core.input.SealHeader;
import com.bilwater.winnow.core.job.WorkerPartMode;
import com.bilwater.winnow.runtime.NodeRuntime;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Lists an input together with its {@link SuccessMarker}, and so decides whether the export is
 * complete. Workers and the Java client share it. An incomplete export is {@code INPUT_NOT_READY},
 * with a message that names what is missing. See journal/sealed-inputs.md.
 */
public final class ExportLister {
  /**
   * The parts of an input in name order, and its marker if it has one. Only a worker that has the
   * marker of a {@code worker://} input can list no part.
   */
  public record Export(List<InputFile> files, @Nullable MarkerIdentity marker) {}

  private record FoundMarker(MarkerFile file, boolean inputAbsent) {
    MarkerIdentity createIdentity(@Nullable Seal seal) {
      return new MarkerIdentity(
          file.version(),
          seal == null ? null : seal.getHeader(),
          inputAbsent,
          file.realLocation(),
          file.modificationMillis(),
          seal == null ? null : seal.getPartChecksums());
    }
  }

  private final ExportStore store;
  private final String location;
  private final MarkerRequirement requirement;
  private final boolean onWorkerDisk;

  public ExportLister(ExportStore store, String location, MarkerRequirement requirement) {
    this.store = store;
    this.location = location;
    this.requirement = requirement;
    onWorkerDisk = location.startsWith(WorkerPartMode.SCHEME);
  }

  /**
   * Lists the input. With a null {@code requirement}, as for a side input, it looks for no marker.
   */
  public static Export listExport(
      ExportStore store,
      String location,
      long maxListingBytes,
      @Nullable MarkerRequirement requirement) {
    if (requirement == null) {
      return new Export(store.listFiles(location, maxListingBytes), null);
    }
    ExportLister lister = new ExportLister(store, location, requirement);
    if (requirement.inputVersion() != null) {
      return lister.listSealedExport(maxListingBytes);
    }
    return requirement.waiting()
        ? lister.listAwaitedExport(maxListingBytes)
        : lister.listUncheckedExport(maxListingBytes);
  }

  /** Returns the required marker without listing any part. */
  public MarkerIdentity readMarker() {
    FoundMarker marker = requireMarker();
    return marker.createIdentity(
        requirement.inputVersion() == null ? null : readSeal(marker.file(), null));
  }

  private Export listUncheckedExport(long maxListingBytes) {
    List<InputFile> files =
        onWorkerDisk ? findFiles(maxListingBytes) : store.listFiles(location, maxListingBytes);
    MarkerIdentity marker = null;
    try {
      marker = readMarker();
    } catch (WinnowException failure) {
      // An input root or a policy may allow a single file but not its directory.
      if (failure.getCode() != ErrorCode.INPUT_NOT_READY
          && failure.getCode() != ErrorCode.INPUT_NOT_ALLOWED) {
        throw failure;
      }
    }
    if (files.isEmpty() && marker == null) {
      throw createNotFound();
    }
    return new Export(files, marker);
  }

  /**
   * The marker must be the same before and after the listing, because an export may start again.
   */
  private Export listAwaitedExport(long maxListingBytes) {
    FoundMarker marker = requireMarker();
    List<InputFile> files;
    try {
      files = findFiles(maxListingBytes);
    } catch (WinnowException failure) {
      // An export that is running beside the previous one's marker may have caused the failure.
      if (failure.getCode() == ErrorCode.INPUT_INCOMPLETE
          || failure.getCode() == ErrorCode.INPUT_CHANGED
          || failure.getCode() == ErrorCode.INPUT_AMBIGUOUS) {
        requireUnchanged(marker);
      }
      throw failure;
    }
    requireUnchanged(marker);
    if (files.isEmpty() && !onWorkerDisk) {
      throw SuccessMarker.createMissingParts(location);
    }
    return new Export(files, marker.createIdentity(null));
  }

  private void requireUnchanged(FoundMarker marker) {
    if (!marker.inputAbsent() && !store.requireMarker(location, true).equals(marker.file())) {
      throw SuccessMarker.createNotReady(
          marker.file().file().location() + " to stay unchanged during a listing");
    }
  }

  private Export listSealedExport(long maxListingBytes) {
    FoundMarker marker;
    try {
      marker = requireMarker();
    } catch (WinnowException failure) {
      // The other workers' seals show whether this one should have parts.
      if (onWorkerDisk
          && failure.getCode() == ErrorCode.INPUT_NOT_READY
          && findFiles(maxListingBytes).isEmpty()) {
        throw createNotFound();
      }
      throw failure;
    }
    // A wrong token is reported before any defect of the parts.
    var _ = readSeal(marker.file(), null);
    List<InputFile> files;
    try {
      files = findFiles(maxListingBytes);
    } catch (AmbiguousPartsException failure) {
      if (requirement.waiting()) {
        // A file that the seal does not list may be a temporary one of a running copy.
        var _ = readSeal(marker.file(), failure.getFiles());
      }
      throw failure;
    } catch (WinnowException failure) {
      throw failure.getCode() == ErrorCode.INPUT_INCOMPLETE
              || failure.getCode() == ErrorCode.INPUT_CHANGED
          ? SuccessMarker.createNotReady(
              "the end of the export (%s)".formatted(failure.getReason().message()))
          : failure;
    }
    MarkerIdentity identity = marker.createIdentity(readSeal(marker.file(), files));
    SealHeader seal = Objects.requireNonNull(identity.seal());
    if (!onWorkerDisk && seal.shardCount() > 1) {
      throw new WinnowException(
          ErrorCode.INPUT_INCOMPLETE,
          "%s is sealed as shard %d/%d of an export; read all shards with %s%1$s, or seal it without --shard"
              .formatted(location, seal.shardIndex(), seal.shardCount(), WorkerPartMode.SCHEME));
    }
    if (!onWorkerDisk && files.isEmpty()) {
      throw createNotFound();
    }
    return new Export(files, identity);
  }

  /** Also compares the seal with {@code files}, unless that is null. */
  private Seal readSeal(MarkerFile marker, @Nullable List<InputFile> files) {

    try (InputStream content = store.openMarker(marker.file())) {
      Seal seal = new Seal(marker, content, Objects.requireNonNull(requirement.inputVersion()));
      if (files != null) {
        seal.requireEqualParts(files);
      }
      return seal;
    } catch (IOException e) {
      throw explainReadFailure(
          marker,
          new WinnowException(
              ErrorCode.INPUT_UNREADABLE,
              "Cannot read %s: %s".formatted(marker.file().location(), e),
              e));
    } catch (WinnowException failure) {
      throw explainReadFailure(marker, failure);
    }
  }

  private WinnowException explainReadFailure(MarkerFile marker, WinnowException failure) {
    // The marker may have been deleted or replaced since its lookup.
    return failure.getCode() != ErrorCode.INPUT_NOT_READY && !requireMarker().file().equals(marker)
        ? SuccessMarker.createNotReady(marker.file().location())
        : failure;
  }

  private FoundMarker requireMarker() {
    try {
      return new FoundMarker(store.requireMarker(location, false), false);
    } catch (WinnowException failure) {
      if (failure.getCode() == ErrorCode.INPUT_NOT_ALLOWED
          && requirement.waiting()
          && !location.contains("://")) {
        throw SuccessMarker.createNotReady(
            "the %s of %s at the client, because the workers may not read it"
                .formatted(SuccessMarker.NAME, location));
      }
      if (failure.getCode() == ErrorCode.INPUT_NOT_READY && onWorkerDisk) {
        return findMarkerBesideAbsentPath().orElseThrow(() -> failure);
      }
      throw failure;
    }
  }

  /** A worker cannot tell whether a path that it lacks is a directory or a file. */
  private Optional<FoundMarker> findMarkerBesideAbsentPath() {
    try {
      return FileLookup.isPresent(
              NodeRuntime.parsePath(location.substring(WorkerPartMode.SCHEME.length())))
          ? Optional.empty()
          : Optional.of(
              new FoundMarker(
                  store.requireMarker(SuccessMarker.toFileGlob(location), false), true));
    } catch (WinnowException _) {
      return Optional.empty();
    }
  }

  private List<InputFile> findFiles(long maxListingBytes) {
    try {
      return store.listFiles(location, maxListingBytes);
    } catch (WinnowException failure) {
      if (failure.getCode() != ErrorCode.INPUT_NOT_FOUND) {
        throw failure;
      }
      return List.of();
    }
  }

  private WinnowException createNotFound() {
    return new WinnowException(
        ErrorCode.INPUT_NOT_FOUND, "Input %s does not exist or has no files".formatted(location));
  }
}
