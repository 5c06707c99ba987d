package com.bilwater.winnow.client.upload;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.ChangeTimes;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.input.MarkerIdentity;
import com.bilwater.winnow.core.input.MarkerRequirement;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.formats.schema.RowSelection;
import com.bilwater.winnow.protocol.api.ApiJson;
import com.bilwater.winnow.protocol.api.UploadOffer;
import com.bilwater.winnow.protocol.message.FileSetDigest;
import com.bilwater.winnow.stores.listing.ExportLister;
import com.bilwater.winnow.stores.listing.ExportStore;
import com.bilwater.winnow.stores.listing.InputPattern;
import com.bilwater.winnow.stores.listing.LocalInputFiles;
import com.bilwater.winnow.stores.listing.MarkerFile;
import com.bilwater.winnow.stores.listing.SuccessMarker;
import com.bilwater.winnow.stores.listing.TableInputException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.zip.DeflaterInputStream;
import org.jspecify.annotations.Nullable;

/** Lists the local files that a job's client offers to upload. */
public final class OfferLister {
  /** The local file system, with the user's own permissions. */
  private static final class ClientStore implements ExportStore {
    @Override
    public List<InputFile> listFiles(String location, long maxListingBytes) {
      return LocalInputFiles.listFiles(location);
    }

    @Override
    public MarkerFile requireMarker(String location, boolean partsCompared) {
      return LocalInputFiles.requireMarker(location, partsCompared, _ -> {});
    }

    @Override
    public InputStream openMarker(InputFile file) throws IOException {
      return Files.newInputStream(Path.of(file.location()));
    }
  }

  private static final ExportLister.Export NO_EXPORT = new ExportLister.Export(List.of(), null);

  // The limits of a request and of a log entry, less room for the job's options.
  private static final int MAX_JSON_BYTES = 8_000_000;
  private static final int MAX_COMPRESSED_BYTES = 1_000_000;

  private final JobSpec spec;
  private final boolean forced;
  private final Map<String, InputFile> offeredFiles = new HashMap<>();

  public OfferLister(JobSpec spec, boolean forced) {
    this.spec = spec;
    this.forced = forced;
  }

  /**
   * Returns the offer, or null if there is nothing to offer. Until a required marker exists, it has
   * only side files, and if it is forced, it keeps the job waiting for this client.
   */
  public @Nullable UploadOffer findOffer() {
    boolean waiting = spec.waitForInputSeconds() != null;
    MarkerFile marker = waiting ? findMarker() : null;
    UploadOffer offer = createOffer(this::listExport);
    if (!waiting || offer == null || offer.failure() == null) {
      return offer;
    }
    // An export that starts again replaces its marker before its parts. A sealed one may be copied
    // in any order, and the failure for a part that is deleted during a listing does not repeat.
    if (!Objects.equals(marker, findMarker())
        || (spec.inputVersion() != null && !offer.equals(createOffer(this::listExport)))) {
      return createOffer(() -> NO_EXPORT);
    }
    // The cluster ignores the failure of an export that cannot end the wait.
    MarkerIdentity identity = marker == null ? null : findIdentity();
    return new UploadOffer(List.of(), List.of(), forced, offer.failure(), 0L, 0L, identity);
  }

  private @Nullable MarkerIdentity findIdentity() {
    try {
      return new ExportLister(new ClientStore(), spec.input(), MarkerRequirement.fromSpec(spec))
          .readMarker();
    } catch (WinnowException _) {
      return null;
    }
  }

  private @Nullable UploadOffer createOffer(Supplier<ExportLister.Export> exportLister) {
    boolean waiting = spec.waitForInputSeconds() != null;
    offeredFiles.clear();
    try {
      ExportLister.Export export = exportLister.get();
      List<InputFile> files = export.files();
      recordChangeTimes(files);
      List<InputFile> sideFiles = new ArrayList<>();
      Map<String, UploadOffer.SideRange> sideRanges = new TreeMap<>();
      spec.getSideInputs()
          .forEach(
              (name, location) -> {
                List<InputFile> listed = listSideFiles(location, waiting && files.isEmpty());
                sideRanges.put(
                    name,
                    new UploadOffer.SideRange(
                        sideFiles.size(), listed.size(), sumChangeTimes(listed)));
                sideFiles.addAll(listed);
              });
      // Only the workers can read more files, and changeTimeSum shows whether they see these.
      boolean offered =
          forced
              || fitsRequest(
                  Stream.concat(files.stream(), sideFiles.stream()).toList(), export.marker());
      return files.isEmpty()
              && sideFiles.isEmpty()
              && !(forced && isLocal(spec.input()))
              && !(waiting && spec.getSideInputs().values().stream().anyMatch(OfferLister::isLocal))
          ? null
          : new UploadOffer(
                  offered ? files : List.of(),
                  sideFiles,
                  forced,
                  null,
                  sumChangeTimes(files),
                  sumChangeTimes(sideFiles),
                  offered || export.marker() == null
                      ? export.marker()
                      : export.marker().withoutChecksums())
              .withSideRanges(sideRanges.size() > 1 ? sideRanges : Map.of())
              .withSelection(digestSelectedFiles(files));
    } catch (WinnowException failure) {
      // Without an offer, the workers would read whatever they have at that path.
      return UploadOffer.EMPTY.withFailure(failure.getReason());
    } catch (InvalidPathException e) {
      throw new WinnowException(
          ErrorCode.INVALID_PARAMETER,
          "The path %s is invalid, or this JVM's file name encoding %s cannot represent it; for names that are not ASCII, start the JVM with LC_ALL=C.UTF-8"
              .formatted(e.getInput(), System.getProperty("native.encoding")),
          e);
    }
  }

  private UploadOffer.@Nullable Selection digestSelectedFiles(List<InputFile> files) {
    List<InputFile> selected = RowSelection.selectOfferedFiles(spec, files);
    return files.isEmpty() || RowSelection.parseUnsealedSelection(spec).conditions().isEmpty()
        ? null
        : FileSetDigest.ofOffer(selected, sumChangeTimes(selected)).toSelection();
  }

  private static boolean fitsRequest(List<InputFile> files, @Nullable MarkerIdentity marker) {
    if (files.size() > UploadOffer.MAX_FILE_COUNT) {
      return false;
    }
    byte[] json =
        ApiJson.GSON.toJson(Arrays.asList(files, marker)).getBytes(StandardCharsets.UTF_8);
    if (json.length <= MAX_COMPRESSED_BYTES || json.length > MAX_JSON_BYTES) {
      return json.length <= MAX_JSON_BYTES;
    }
    try (InputStream compressed = new DeflaterInputStream(new ByteArrayInputStream(json))) {
      return compressed.transferTo(OutputStream.nullOutputStream()) <= MAX_COMPRESSED_BYTES;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Returns the offer that follows a failed upload. If only change times differ, it starts the
   * upload again; otherwise it reports the failure, which is a change if a sealed part is gone.
   */
  public UploadOffer renewOffer(UploadOffer previous, Reason failure) {
    UploadOffer current = findOffer();
    if (current != null && current.hasSameFiles(previous) && !current.equals(previous)) {
      return current;
    }
    boolean sealedPartsChanged =
        MarkerRequirement.fromSpec(spec).awaitsSeal()
            && !previous.files().equals(current == null ? List.of() : current.files());
    return previous.withFailure(
        sealedPartsChanged ? new Reason(ErrorCode.INPUT_CHANGED, failure.message()) : failure);
  }

  /** Returns the files of the last offer by location, with change times in their versions. */
  public Map<String, InputFile> getOfferedFiles() {
    return offeredFiles;
  }

  private void recordChangeTimes(List<InputFile> files) {
    files.forEach(file -> offeredFiles.put(file.location(), ChangeTimes.addToVersion(file)));
  }

  private @Nullable Long sumChangeTimes(List<InputFile> files) {
    return ChangeTimes.computeSum(
        files.stream().map(file -> offeredFiles.get(file.location())).toList());
  }

  /** Returns no files for an export that is still awaited, or that only the workers can see. */
  private ExportLister.Export listExport() {
    if (!isLocal(spec.input())) {
      return NO_EXPORT;
    }
    MarkerRequirement requirement = MarkerRequirement.fromSpec(spec);
    try {
      return ScopedValue.where(
              InputPattern.EXCLUSION_TEST,
              RowSelection.createExclusionTest(RowSelection.parseUnsealedSelection(spec)))
          .call(
              () ->
                  ExportLister.listExport(
                      new ClientStore(), spec.input(), Long.MAX_VALUE, requirement));
    } catch (WinnowException failure) {
      if (failure instanceof TableInputException && !forced) {
        return NO_EXPORT;
      }
      boolean notReady = failure.getCode() == ErrorCode.INPUT_NOT_READY;
      // A lookup of the marker may fail until the export's file system is mounted.
      if (requirement.waiting() && (notReady || !hasMarker())) {
        return NO_EXPORT;
      }
      if (!forced
          && (isDenied(Path.of(spec.input()).toAbsolutePath())
              || (!hasMarker() && listFiles(spec.input()).isEmpty()))) {
        return NO_EXPORT;
      }
      throw notReady
          ? new WinnowException(SuccessMarker.createRefusal(spec, failure.getReason().message()))
          : failure;
    }
  }

  /** While the job waits for its main input, a side input may be in any state of its writing. */
  private List<InputFile> listSideFiles(String location, boolean waiting) {
    try {
      List<InputFile> files = listFiles(location);
      recordChangeTimes(files);
      return files;
    } catch (WinnowException failure) {
      if (waiting) {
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
              || failure instanceof TableInputException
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

  private boolean hasMarker() {
    return findMarker() != null;
  }

  private @Nullable MarkerFile findMarker() {
    try {
      return isLocal(spec.input())
          ? LocalInputFiles.requireMarker(spec.input(), false, _ -> {})
          : null;
    } catch (WinnowException _) {
      return null;
    }
  }
}
