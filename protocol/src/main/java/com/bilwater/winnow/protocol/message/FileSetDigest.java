package com.bilwater.winnow.protocol.message;

import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.input.ChangeTimes;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.protocol.api.UploadOffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the files that one client or worker has listed, in any order.
 *
 * @param hashSum covers the location, size, and modification time or entity tag of every file
 * @param changeTimeSum the {@link ChangeTimes} of local files; null if the lister reported none
 */
public record FileSetDigest(int fileCount, long hashSum, @Nullable Long changeTimeSum) {
  public static final FileSetDigest EMPTY = new FileSetDigest(0, 0, null);

  /** Digests a worker's listing, whose versions include the change times. Reads no file. */
  public static FileSetDigest ofFiles(List<InputFile> files) {
    return files.stream().map(FileSetDigest::ofFile).reduce(EMPTY, FileSetDigest::addFiles);
  }

  /** Digests a client's offer, which has the change times in {@code changeTimeSum}. */
  public static FileSetDigest ofOffer(List<InputFile> files, @Nullable Long changeTimeSum) {
    return new FileSetDigest(
        files.size(), files.stream().mapToLong(FileSetDigest::hashFile).sum(), changeTimeSum);
  }

  public static FileSetDigest ofSelection(UploadOffer.Selection selection) {
    return new FileSetDigest(selection.fileCount(), selection.hashSum(), selection.changeTimeSum());
  }

  public UploadOffer.Selection toSelection() {
    return new UploadOffer.Selection(fileCount, hashSum, changeTimeSum);
  }

  public static FileSetDigest ofFile(InputFile file) {
    return new FileSetDigest(
        1,
        hashFile(ChangeTimes.removeFromVersion(file)),
        ChangeTimes.isInVersion(file) ? ChangeTimes.computeSum(List.of(file)) : null);
  }

  /** Hashes the location and size, which all copies of a part share. */
  public static long computePartKey(InputFile file) {
    return hashFile(new InputFile(file.location(), file.sizeBytes(), ""));
  }

  private static long hashFile(InputFile file) {
    byte[] bytes = (file.location() + '\0' + file.version()).getBytes(StandardCharsets.UTF_8);
    return Hashing.hashLong(Hashing.hashBytes(0, bytes, 0, bytes.length), file.sizeBytes());
  }

  /** Returns the digest of the union with the disjoint set {@code other}. */
  public FileSetDigest addFiles(FileSetDigest other) {
    if (fileCount == 0) {
      return other;
    }
    return new FileSetDigest(
        fileCount + other.fileCount,
        hashSum + other.hashSum,
        changeTimeSum == null || other.changeTimeSum == null
            ? null
            : ChangeTimes.addSums(changeTimeSum, other.changeTimeSum));
  }

  /** Compares the change times only if both listings have them. */
  public boolean matchesFiles(FileSetDigest other) {
    return fileCount == other.fileCount && hashSum == other.hashSum && matchesChangeTimes(other);
  }

  public boolean matchesChangeTimes(FileSetDigest other) {
    return changeTimeSum == null
        || other.changeTimeSum == null
        || changeTimeSum.equals(other.changeTimeSum);
  }
}
