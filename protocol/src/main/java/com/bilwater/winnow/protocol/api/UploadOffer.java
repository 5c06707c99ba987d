package com.bilwater.winnow.protocol.api;

import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.input.ChangeTimes;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.input.MarkerIdentity;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The files that the client sees. The driver asks for them unless the workers see the same names,
 * sizes and versions.
 *
 * @param forced whether to upload even then
 * @param failure why the client cannot provide its files; it refuses a job that is new, waits for
 *     its input, or is LOADING these files
 * @param changeTimeSum the {@link ChangeTimes} of {@code files}, which the workers' must equal too
 * @param unfinishedExport ignored; it keeps the component order of release 3.0.0
 * @param marker the marker of {@code files}, with its seal if they equal that
 * @param sideRanges the part of {@code sideFiles} of each side input by name; empty if the job has
 *     only one
 * @param selection null unless the job has {@code --where} and no input version
 * @param changeTimes that of each of {@code files}, from a client that cannot compute {@code
 *     selection}. The coordinator computes it from them, and stores none
 */
public record UploadOffer(
    List<InputFile> files,
    List<InputFile> sideFiles,
    boolean forced,
    @Nullable Reason failure,
    @Nullable Long changeTimeSum,
    @Nullable Long sideChangeTimeSum,
    @Nullable Reserved unfinishedExport,
    @Nullable MarkerIdentity marker,
    Map<String, SideRange> sideRanges,
    @Nullable Selection selection,
    List<Long> changeTimes) {
  /**
   * The digest of the client's files in the partitions that {@code --where} selects. Comparisons
   * use it instead of all files, so that a writer in another partition causes no change.
   */
  public record Selection(int fileCount, long hashSum, @Nullable Long changeTimeSum) {
    public boolean hasSameFiles(Selection other) {
      return fileCount == other.fileCount && hashSum == other.hashSum;
    }
  }

  /** Consecutive side files, and their {@link ChangeTimes}. */
  public record SideRange(int firstIndex, int fileCount, @Nullable Long changeTimeSum) {}

  /** The offered files of one side input. The sum is 0 if the client has found none. */
  public record SideOffer(List<InputFile> files, @Nullable Long changeTimeSum) {}

  /** Stands for a stored value whose components are skipped. */
  public record Reserved() {}

  /** The limit on {@code files} and {@code sideFiles} together. */
  public static final int MAX_FILE_COUNT = 50_000;

  public static final UploadOffer EMPTY = new UploadOffer(List.of(), List.of(), false);

  public UploadOffer(List<InputFile> files, List<InputFile> sideFiles, boolean forced) {
    this(files, sideFiles, forced, null, null, null, null);
  }

  public UploadOffer(
      List<InputFile> files,
      List<InputFile> sideFiles,
      boolean forced,
      @Nullable Reason failure,
      @Nullable Long changeTimeSum,
      @Nullable Long sideChangeTimeSum,
      @Nullable MarkerIdentity marker) {
    this(
        files,
        sideFiles,
        forced,
        failure,
        changeTimeSum,
        sideChangeTimeSum,
        null,
        marker,
        Map.of(),
        null,
        List.of());
  }

  public UploadOffer withSideRanges(Map<String, SideRange> ranges) {
    return new UploadOffer(
        files,
        sideFiles,
        forced,
        failure,
        changeTimeSum,
        sideChangeTimeSum,
        null,
        marker,
        ranges,
        selection,
        changeTimes);
  }

  public UploadOffer withSelection(@Nullable Selection newSelection) {
    return new UploadOffer(
        files,
        sideFiles,
        forced,
        failure,
        changeTimeSum,
        sideChangeTimeSum,
        null,
        marker,
        sideRanges,
        newSelection,
        List.of());
  }

  /** Returns the sum that the workers' files, or those of the selected partitions, must have. */
  public @Nullable Long getRequiredChangeTimeSum() {
    return selection == null || selection.fileCount == 0 ? changeTimeSum : selection.changeTimeSum;
  }

  /** Returns the offer for the side input {@code name}. */
  public SideOffer getSideOffer(String name) {
    SideRange range =
        sideRanges.getOrDefault(
            name,
            sideRanges.isEmpty()
                ? new SideRange(0, sideFiles.size(), sideChangeTimeSum)
                : new SideRange(0, 0, null));
    return new SideOffer(
        range.fileCount == sideFiles.size()
            ? sideFiles
            : sideFiles.stream().skip(range.firstIndex).limit(range.fileCount).toList(),
        range.changeTimeSum);
  }

  public UploadOffer withFailure(Reason newFailure) {
    return new UploadOffer(
            files, sideFiles, forced, newFailure, changeTimeSum, sideChangeTimeSum, marker)
        .withSideRanges(sideRanges)
        .withSelection(selection);
  }

  /** Returns whether the names, sizes and versions are equal; the change times may differ. */
  public boolean hasSameFiles(UploadOffer other) {
    return files.equals(other.files) && sideFiles.equals(other.sideFiles);
  }

  public UploadOffer withoutSideFiles() {
    return new UploadOffer(files, List.of(), forced, failure, changeTimeSum, null, marker)
        .withSelection(selection);
  }

  /**
   * Returns the offer of a client that sees {@code marker} but offers no main file, and has no
   * failure.
   */
  public UploadOffer withoutFiles() {
    return new UploadOffer(List.of(), sideFiles, forced, null, 0L, sideChangeTimeSum, marker)
        .withSideRanges(sideRanges);
  }

  public long getListingBytes() {
    return InputFile.getListingBytes(files) + InputFile.getListingBytes(sideFiles);
  }
}
