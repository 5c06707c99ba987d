package com.bilwater.winnow.server.driver.input;

import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.input.MarkerIdentity;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The parts of an input in row order, and how workers reach them.
 *
 * @param distinct whether parts on different machines may have the same location
 */
public record SourceSet(List<SourcePart> parts, boolean distinct, @Nullable Upload upload) {
  /** A byte range of a part. */
  record FileRange(SourcePart part, long start, long end) {}

  private static final int MAX_FILES_PER_TASK = 256;

  /** A shorter range is not worth opening its file a second time. */
  private static final long MIN_CUT_BYTES = 1 << 20;

  private static final int MIN_GROUP_PER_ERROR = 16;

  /** Returns files that every worker can read. */
  static SourceSet createShared(List<InputFile> files, @Nullable Upload upload) {
    return new SourceSet(
        files.stream().map(file -> new SourcePart(file, List.of())).toList(), false, upload);
  }

  /** Returns these parts, which were listed with {@code marker}, with the checksums of its seal. */
  SourceSet addChecksums(@Nullable MarkerIdentity marker) {
    return marker == null || marker.partChecksums() == null
        ? this
        : new SourceSet(
            IntStream.range(0, parts.size())
                .mapToObj(
                    index ->
                        new SourcePart(
                            parts.get(index).file(),
                            List.of(),
                            MarkerIdentity.getChecksum(marker, index)))
                .toList(),
            distinct,
            upload);
  }

  SourceSet removeChangeTimes() {
    return new SourceSet(
        parts.stream().map(SourcePart::removeChangeTimes).toList(), distinct, upload);
  }

  List<InputFile> getFiles() {
    return parts.stream().map(SourcePart::file).toList();
  }

  SourcePart getLargestPart() {
    return Collections.max(parts, Comparator.comparingLong(part -> part.file().sizeBytes()));
  }

  public long countBytes() {
    return parts.stream().mapToLong(part -> part.file().sizeBytes()).sum();
  }

  /** Returns what identifies a part among those of its input, and defines their order. */
  static String getPartKey(InputFile file, @Nullable WorkerState distinctHolder) {
    return distinctHolder == null
        ? file.location()
        : file.location() + '\0' + distinctHolder.getInfo().machineId();
  }

  String getPartKey(SourcePart part) {
    return getPartKey(part.file(), distinct ? part.holders().getFirst() : null);
  }

  static TaskWork.SourceFile locateFile(
      SourcePart part, WorkerState reader, @Nullable Upload upload) {
    boolean remote = !part.holders().isEmpty() && !part.holders().contains(reader);
    return new TaskWork.SourceFile(
        remote ? part.file() : part.getFile(reader),
        upload == null ? null : upload.locateChunks(part.file()),
        !part.holders().isEmpty(),
        remote ? part.listResponsiveCopies() : null);
  }

  static List<TaskWork.SourceSplit> locateSplits(
      List<FileRange> ranges, WorkerState reader, @Nullable Upload upload) {
    return ranges.stream()
        .map(
            range ->
                new TaskWork.SourceSplit(
                    locateFile(range.part(), reader, upload),
                    range.start(),
                    range.end(),
                    range.part().isChecksummed()))
        .toList();
  }

  /** Returns {@code ranges} for a task whose output is compared, and so needs no change times. */
  static List<FileRange> removeChangeTimes(List<FileRange> ranges) {
    return ranges.stream()
        .map(range -> new FileRange(range.part().removeChangeTimes(), range.start(), range.end()))
        .toList();
  }

  /**
   * Returns whether {@code groups} are as safe to read before the comparison of copies as after one
   * that skips a holder. No part may then come from two copies, nor from one that differs from two
   * equal ones.
   */
  static boolean canReadUncompared(List<List<FileRange>> groups) {
    return groups.stream()
        .flatMap(List::stream)
        .allMatch(
            range ->
                range.part().holders().size() < 2
                    || (range.start() == 0 && range.part().countDistinctCopies() <= 2));
  }

  /**
   * Leaves one responsive copy of each part that {@code reader} must read remotely, if possible not
   * that of one of {@code skippedWorkers}.
   */
  static List<FileRange> retainOneCopy(
      List<FileRange> ranges, WorkerState reader, List<WorkerState> skippedWorkers) {
    return ranges.stream()
        .map(
            range -> {
              SourcePart part = range.part();
              return part.holders().size() < 2 || part.holders().contains(reader)
                  ? range
                  : new FileRange(
                      part.retainCopy(
                          Collections.min(
                              part.holders(),
                              Comparator.<WorkerState, Boolean>comparing(
                                      holder -> !holder.isResponsive())
                                  .thenComparing(skippedWorkers::contains)
                                  .thenComparing(WorkerState::getHealth))),
                      range.start(),
                      range.end());
            })
        .toList();
  }

  public static long countBytes(List<FileRange> ranges) {
    return ranges.stream().mapToLong(range -> range.end() - range.start()).sum();
  }

  /** Cuts the input, in order, into groups of about {@code groupBytes} that one worker can read. */
  List<List<FileRange>> splitFiles(long groupBytes) {
    return splitFiles(groupBytes, -1);
  }

  /**
   * Cuts the input likewise, but parts of at most {@code maxRemoteBytes} share a group whatever
   * their holders are. Its task reads them from those workers.
   *
   * <p>A part that every worker can read is cut where a group is full. With unequal groups, the
   * equal tasks of each round would read the differences from other workers.
   */
  List<List<FileRange>> splitFiles(long groupBytes, long maxRemoteBytes) {
    boolean allSmall = true;
    boolean sameHolders = true;
    List<List<FileRange>> groups = new ArrayList<>();
    long freeBytes = 0;
    for (SourcePart part : parts) {
      long size = part.file().sizeBytes();
      long rangeCount =
          isCompressed(part.file()) ? 1 : Math.max(1, Math.round((double) size / groupBytes));
      long rangeBytes = Math.ceilDiv(size, rangeCount);
      boolean divisible = rangeCount == 1 && part.holders().isEmpty() && !isCompressed(part.file());
      if (divisible
          && sameHolders
          && Math.min(freeBytes, size - freeBytes) >= MIN_CUT_BYTES
          && groups.getLast().size() < MAX_FILES_PER_TASK) {
        groups.getLast().add(new FileRange(part, 0, freeBytes));
        groups.add(new ArrayList<>(List.of(new FileRange(part, freeBytes, size))));
        freeBytes += groupBytes - size;
        continue;
      }
      for (long index = 0; index < rangeCount; index++) {
        allSmall &= size <= maxRemoteBytes;
        sameHolders &=
            groups.isEmpty() || part.holders().equals(groups.getLast().getFirst().part().holders());
        if (groups.isEmpty()
            || freeBytes < rangeBytes / 2
            || groups.getLast().size() == MAX_FILES_PER_TASK
            || !(allSmall || sameHolders)) {
          groups.add(new ArrayList<>());
          allSmall = size <= maxRemoteBytes;
          sameHolders = true;
          // A small error is carried over, so that the errors add up to no further group.
          boolean carried = divisible && Math.abs(freeBytes) <= groupBytes / MIN_GROUP_PER_ERROR;
          freeBytes = groupBytes + (carried ? freeBytes : 0);
        }
        groups
            .getLast()
            .add(new FileRange(part, index * rangeBytes, Math.min(size, (index + 1) * rangeBytes)));
        freeBytes -= rangeBytes;
      }
    }
    groups.replaceAll(List::copyOf);
    return groups;
  }

  /**
   * Groups whole parts that have the same holders, whether or not they are consecutive. The groups
   * are in the order of their first parts.
   */
  List<List<FileRange>> splitFilesByHolders(long groupBytes) {
    Map<List<WorkerState>, List<SourcePart>> partsByHolders = new LinkedHashMap<>();
    IdentityHashMap<SourcePart, Integer> indexes = new IdentityHashMap<>();
    for (SourcePart part : parts) {
      partsByHolders.computeIfAbsent(part.holders(), _ -> new ArrayList<>()).add(part);
      indexes.put(part, indexes.size());
    }
    return partsByHolders.values().stream()
        .flatMap(held -> new SourceSet(held, distinct, upload).splitWholeParts(groupBytes).stream())
        .sorted(Comparator.comparing(group -> indexes.get(group.getFirst().part())))
        .toList();
  }

  /** Divides the parts evenly among about as many groups as {@code groupBytes} require. */
  private List<List<FileRange>> splitWholeParts(long groupBytes) {
    long byteCount = Math.max(1, countBytes());
    long groupCount =
        Math.max(1, Math.ceilDiv(byteCount - groupBytes / MIN_GROUP_PER_ERROR, groupBytes));
    List<List<FileRange>> groups = new ArrayList<>();
    long offset = 0;
    long lastGroupIndex = -1;
    for (SourcePart part : parts) {
      long size = part.file().sizeBytes();
      long groupIndex = Math.min(offset + size / 2, byteCount - 1) * groupCount / byteCount;
      if (groupIndex != lastGroupIndex || groups.getLast().size() == MAX_FILES_PER_TASK) {
        groups.add(new ArrayList<>());
      }
      groups.getLast().add(new FileRange(part, 0, size));
      lastGroupIndex = groupIndex;
      offset += size;
    }
    groups.replaceAll(List::copyOf);
    return groups;
  }

  /** Only avoids empty tasks: readers detect compression from a file's contents. */
  private static boolean isCompressed(InputFile file) {
    return file.location().endsWith(".gz") || file.location().endsWith(".zst");
  }
}
