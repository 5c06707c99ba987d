package com.bilwater.winnow.server.driver.input;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.ChangeTimes;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.input.MarkerIdentity;
import com.bilwater.winnow.core.job.WorkerPartMode;
import com.bilwater.winnow.core.result.DigestSink;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Merges the workers' lists of parts, and refuses lists that contradict each other. */
final class WorkerPartTable {
  private static final int MAX_LISTED_COPIES = 4;

  private final String location;
  private final boolean distinct;
  private final long maxBytes;
  private final Map<String, SourcePart> partsByKey = new TreeMap<>();

  /** Parts share equal lists of holders, which would otherwise take a fifth of their heap. */
  private final Map<List<WorkerState>, List<WorkerState>> holderLists = new HashMap<>();

  private @Nullable WinnowException refusal;
  private @Nullable String cachedSha256;
  private long listingBytes;
  private boolean hasCopies;
  private boolean hasData;

  /** Creates a table for lists of at most {@code maxListingBytes} each. */
  WorkerPartTable(String location, boolean distinct, long maxListingBytes) {
    this.location = location;
    this.distinct = distinct;
    maxBytes = MAX_LISTED_COPIES * maxListingBytes;
  }

  void addFiles(WorkerState worker, List<InputFile> files, @Nullable MarkerIdentity marker) {
    cachedSha256 = null;
    listingBytes += InputFile.getListingBytes(ChangeTimes.removeFromVersions(files));
    if (listingBytes > maxBytes) {
      refusal =
          new WinnowException(
              ErrorCode.INPUT_LIMIT_EXCEEDED,
              "The workers' listings of %s take over %d bytes; use fewer parts or copies, or a plain path if all workers see the same files"
                  .formatted(location, maxBytes));
      return;
    }
    for (int index = 0; index < files.size(); index++) {
      InputFile file = files.get(index);
      long checksum = MarkerIdentity.getChecksum(marker, index);
      hasData |= file.sizeBytes() > 0;
      partsByKey.compute(
          SourceSet.getPartKey(file, distinct ? worker : null),
          (_, known) -> shareHolders(addCopy(known, worker, file, checksum)));
    }
  }

  private SourcePart addCopy(
      @Nullable SourcePart known, WorkerState worker, InputFile file, long checksum) {
    if (known == null) {
      return new SourcePart(file, List.of(worker), checksum);
    }
    hasCopies = true;
    if (known.file().sizeBytes() != file.sizeBytes()) {
      refusal =
          createConflict(
              "%s has %d bytes on %s but %d on %s"
                  .formatted(
                      file.location(),
                      known.file().sizeBytes(),
                      known.holders().getFirst().getInfo().id(),
                      file.sizeBytes(),
                      worker.getInfo().id()));
    } else if (known.isChecksummed()
        && checksum != MarkerIdentity.NO_CHECKSUM
        && checksum != known.sealedChecksum()) {
      refusal =
          createConflict(
              "%s is sealed with different checksums on %s and %s"
                  .formatted(
                      file.location(),
                      known.holders().getFirst().getInfo().id(),
                      worker.getInfo().id()));
    }
    SourcePart part = known.addCopy(worker, file.version());
    return known.isChecksummed() ? part : new SourcePart(part.file(), part.holders(), checksum);
  }

  static WinnowException createConflict(String difference) {
    return new WinnowException(
        ErrorCode.INPUT_AMBIGUOUS,
        difference
            + "; make the files equal, or pass --worker-parts distinct to read each machine's"
            + " file of a main input. The different parts of a side input need different names");
  }

  private SourcePart shareHolders(SourcePart part) {
    return new SourcePart(
        part.file(),
        holderLists.computeIfAbsent(part.holders(), list -> list),
        part.sealedChecksum());
  }

  /** Throws if the lists so far refuse the input. */
  void checkLists() {
    if (refusal != null) {
      throw refusal;
    }
  }

  /** Forgets the copies of {@code worker} that other workers have too. */
  void removeCopies(WorkerState worker) {
    partsByKey.replaceAll(
        (_, part) ->
            part.holders().size() > 1 && part.holders().contains(worker)
                ? shareHolders(part.removeCopy(worker))
                : part);
  }

  boolean hasCopies() {
    return hasCopies;
  }

  /** Returns whether the location names a file, on the workers that have listed it. */
  boolean isSingleFile() {
    Path path = Path.of(location.substring(WorkerPartMode.SCHEME.length()));
    return !partsByKey.isEmpty()
        && partsByKey.values().stream()
            .allMatch(part -> Path.of(part.file().location()).equals(path));
  }

  /** Returns whether a listed part has more than 0 bytes. */
  boolean hasData() {
    return hasData;
  }

  boolean isEmpty() {
    return partsByKey.isEmpty();
  }

  /** Returns a digest of the key and size of every part. */
  String getSha256() {
    if (cachedSha256 == null) {
      DigestSink digest = new DigestSink();
      partsByKey.forEach(
          (key, part) -> {
            byte[] bytes =
                RecordCodec.encode(
                    InputFile.class, new InputFile(key, part.file().sizeBytes(), ""));
            digest.write(bytes, 0, bytes.length);
          });
      cachedSha256 = digest.finishDigest();
    }
    return cachedSha256;
  }

  SourceSet getSources() {
    return new SourceSet(List.copyOf(partsByKey.values()), distinct, null);
  }
}
