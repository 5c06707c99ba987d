package com.bilwater.winnow.server.simulation;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.input.MarkerIdentity;
import com.bilwater.winnow.core.input.MarkerRequirement;
import com.bilwater.winnow.protocol.api.UploadChunk;
import com.bilwater.winnow.protocol.api.UploadOffer;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.stores.listing.SuccessMarker;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A job's source files, which have rows of a fixed length. */
final class SimulatedInput {

  /** Who can read the files. */
  enum Location {
    SHARED,
    WORKERS,
    CLIENT
  }

  /** What the user does to the files once the job is accepted. */
  enum AfterAcceptance {
    DELETE,
    OVERWRITE,
    KEEP
  }

  private record Part(InputFile file, long byteOffset, List<String> holderAddresses) {}

  static final String EMPTY_PART_LOCATION = "/input/empty";

  static final MarkerIdentity MARKER = new MarkerIdentity("0:1", null, false);

  final Location location;
  final RecordRange rows;
  AfterAcceptance afterAcceptance;
  boolean accepted;

  /** Whether the job names the only part on the workers. */
  boolean singleFile;

  /** The workers whose listings find no marker. */
  final Set<String> unmarkedAddresses = new HashSet<>();

  /** The workers whose listings find only a part without rows, of {@link #emptyPartBytes}. */
  final Set<String> emptyPartAddresses = new HashSet<>();

  long emptyPartBytes;

  /** A worker's marker, by its address. */
  Function<String, MarkerIdentity> markerByAddress = _ -> MARKER;

  String inputVersion;
  String sideInput;
  long minRecords;
  Duration inputWait;
  String workerPartMode;

  /** The checksum of a worker's copies, by its address. */
  ToLongFunction<String> checksumByAddress = _ -> 0;

  /** The version of a worker's copies, by its address. Shared files must have one version. */
  UnaryOperator<String> versionByAddress;

  /** The change time of a worker's files, by its address. */
  ToLongFunction<String> changeTimeByAddress = _ -> 7;

  /** The workers whose files have other rows, although their sizes and versions are unchanged. */
  final Set<String> rewrittenAddresses = new HashSet<>();

  /** The workers that see no file, as with a missing mount. */
  final Set<String> blindAddresses = new HashSet<>();

  /** The workers whose input calls time out. */
  final Set<String> hungAddresses = new HashSet<>();

  /** Called with the address of a worker that is about to load. */
  BiConsumer<String, TaskWork.LoadInput> loadListener = (_, _) -> {};

  private final int rowBytes;
  private final Map<String, Part> parts = new LinkedHashMap<>();

  SimulatedInput(SimulatedCluster cluster, Location location, long rowCount, int fileCount) {
    this(cluster, location, rowCount, fileCount, cluster.loop.drawLogUniform(6, 32));
  }

  SimulatedInput(
      SimulatedCluster cluster, Location location, long rowCount, int fileCount, int rowBytes) {
    this.location = location;
    this.rowBytes = rowBytes;
    versionByAddress = address -> location == Location.WORKERS ? address : "1";
    long contentSeed = cluster.loop.random.nextLong();
    rows = new RecordRange(contentSeed, 0, rowCount);
    afterAcceptance =
        AfterAcceptance.values()[Math.floorMod(contentSeed, AfterAcceptance.values().length)];
    for (int index = 0; index < fileCount; index++) {
      long start = rowCount * index / fileCount * rowBytes;
      long end = rowCount * (index + 1) / fileCount * rowBytes;
      InputFile file = new InputFile("/input/part-%05d".formatted(index), end - start, "1");
      List<String> holders =
          List.of(
              cluster.loop.drawElement(cluster.addresses),
              cluster.loop.drawElement(cluster.addresses));
      parts.put(file.location(), new Part(file, start, holders));
    }
  }

  void setHolders(List<String> addresses) {
    parts.replaceAll((_, part) -> new Part(part.file(), part.byteOffset(), addresses));
  }

  /** Stores part {@code partIndex} on the disks of {@code addresses} only. */
  void setHolders(int partIndex, List<String> addresses) {
    Part part = List.copyOf(parts.values()).get(partIndex);
    parts.put(part.file().location(), new Part(part.file(), part.byteOffset(), addresses));
  }

  /** Deletes every part on the disk of {@code address}. */
  void removeHolder(String address) {
    parts.replaceAll(
        (_, part) ->
            new Part(
                part.file(),
                part.byteOffset(),
                part.holderAddresses().stream()
                    .filter(holder -> !holder.equals(address))
                    .toList()));
  }

  /** Appends a file named {@code fileLocation} with the content of the first part. */
  void addCopy(String fileLocation, List<String> addresses) {
    InputFile file = parts.values().iterator().next().file();
    parts.put(
        fileLocation,
        new Part(new InputFile(fileLocation, file.sizeBytes(), file.version()), 0, addresses));
  }

  long getUploadBytes() {
    return location == Location.CLIENT ? rows.recordCount() * rowBytes : 0;
  }

  String getUri() {
    if (singleFile) {
      return "worker:///input/part-00000";
    }
    return location == Location.WORKERS ? "worker:///input" : "/input";
  }

  @Nullable UploadOffer createUploadOffer() {
    return location == Location.CLIENT
        ? new UploadOffer(
            parts.values().stream().map(Part::file).toList(),
            List.of(),
            false,
            null,
            7L,
            null,
            null)
        : null;
  }

  List<InputFile> listVisibleFiles(String address) {
    return listVisibleFiles(address, null);
  }

  List<InputFile> listVisibleFiles(String address, @Nullable MarkerRequirement requirement) {
    if (unmarkedAddresses.contains(address)) {
      throw SuccessMarker.createNotReady(getUri() + "/_SUCCESS");
    }
    if (emptyPartAddresses.contains(address)) {
      return List.of(new InputFile(EMPTY_PART_LOCATION, emptyPartBytes, getListedVersion(address)));
    }
    List<InputFile> files =
        parts.values().stream().filter(part -> isVisible(part, address)).map(Part::file).toList();
    boolean markerRequired = requirement != null && requirement.isMarkerRequired();
    if (files.isEmpty() && !(markerRequired && location == Location.WORKERS)) {
      throw new WinnowException(ErrorCode.INPUT_NOT_FOUND, address + " sees no input file");
    }
    return files.stream()
        .map(file -> new InputFile(file.location(), file.sizeBytes(), getListedVersion(address)))
        .toList();
  }

  private String getListedVersion(String address) {
    return "%s#%011d"
        .formatted(versionByAddress.apply(address), changeTimeByAddress.applyAsLong(address));
  }

  void requireVisible(InputFile file, String address) {
    if (file.location().equals(EMPTY_PART_LOCATION) && emptyPartAddresses.contains(address)) {
      return;
    }
    if (!isVisible(parts.get(file.location()), address)) {
      throw new WinnowException(ErrorCode.INPUT_NOT_FOUND, address + " does not see " + file);
    }
    if (!file.version().equals(versionByAddress.apply(address))
        && !file.version().equals(getListedVersion(address))) {
      throw new WinnowException(
          ErrorCode.INPUT_CHANGED, address + " has another version of " + file);
    }
  }

  private boolean isVisible(Part part, String address) {
    if (hungAddresses.contains(address)) {
      throw new WinnowException(ErrorCode.INPUT_UNRESPONSIVE, "The mount does not respond");
    }
    return !(accepted && afterAcceptance == AfterAcceptance.DELETE)
        && !blindAddresses.contains(address)
        && (location == Location.SHARED
            || (location == Location.WORKERS && part.holderAddresses().contains(address)));
  }

  /** Returns the rows that a worker now reads in a byte range. */
  RecordRange getRows(String address, String fileLocation, long offset, long byteCount) {
    RecordRange content =
        (accepted && afterAcceptance == AfterAcceptance.OVERWRITE)
                || rewrittenAddresses.contains(address)
            ? new RecordRange(0, 0, rows.recordCount())
            : rows;
    return sliceRows(content, fileLocation, offset, byteCount);
  }

  /** Returns the rows of an upload chunk, which its client reads before it changes the files. */
  RecordRange getChunkRows(UploadChunk chunk) {
    return sliceRows(rows, chunk.location(), chunk.offset(), chunk.length());
  }

  /** Returns the rows that start in a byte range of a file. */
  private RecordRange sliceRows(
      RecordRange content, String fileLocation, long offset, long byteCount) {
    if (fileLocation.equals(EMPTY_PART_LOCATION)) {
      return content.sliceRange(0, 0);
    }
    long start = parts.get(fileLocation).byteOffset() + offset;
    long firstRow = Math.ceilDiv(start, rowBytes);
    return content.sliceRange(firstRow, Math.ceilDiv(start + byteCount, rowBytes) - firstRow);
  }
}
