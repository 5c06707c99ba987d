package com.bilwater.winnow.server.driver;

import com.bilwater.winnow.core.job.InputFile;
import com.bilwater.winnow.protocol.message.TaskWork;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The files of an input, and how workers reach them.
 *
 * @param holders for parts on the workers' own disks, the workers that have each location
 */
record SourceSet(
    List<InputFile> files, Map<String, List<WorkerState>> holders, @Nullable Upload upload) {
  /** A byte range of a file. */
  record FileRange(InputFile file, long start, long end) {}

  private static final int MAX_FILES_PER_TASK = 256;

  static long countBytes(List<InputFile> files) {
    return files.stream().mapToLong(InputFile::sizeBytes).sum();
  }

  List<WorkerState> getHolders(InputFile file) {
    return holders.getOrDefault(file.location(), List.of());
  }

  TaskWork.SourceFile locateFile(InputFile file) {
    return new TaskWork.SourceFile(file, upload == null ? null : upload.locateChunks(file));
  }

  List<TaskWork.SourceSplit> locateSplits(List<FileRange> ranges) {
    return ranges.stream()
        .map(
            range -> new TaskWork.SourceSplit(locateFile(range.file()), range.start(), range.end()))
        .toList();
  }

  SourceTask.Source describeRanges(List<FileRange> ranges, long maxByteCount) {
    long byteCount = ranges.stream().mapToLong(range -> range.end() - range.start()).sum();
    return new SourceTask.Source(
        Math.min(byteCount, maxByteCount), getHolders(ranges.getFirst().file()), upload);
  }

  /** Cuts the input, in order, into groups of about {@code groupBytes} that one worker can read. */
  List<List<FileRange>> splitFiles(long groupBytes) {
    List<List<FileRange>> groups = new ArrayList<>();
    long freeBytes = 0;
    for (InputFile file : files) {
      long size = file.sizeBytes();
      long rangeCount =
          isCompressed(file) ? 1 : Math.max(1, Math.round((double) size / groupBytes));
      long rangeBytes = Math.ceilDiv(size, rangeCount);
      for (long index = 0; index < rangeCount; index++) {
        if (groups.isEmpty()
            || freeBytes < rangeBytes / 2
            || groups.getLast().size() == MAX_FILES_PER_TASK
            || !getHolders(file).equals(getHolders(groups.getLast().getFirst().file()))) {
          groups.add(new ArrayList<>());
          freeBytes = groupBytes;
        }
        groups
            .getLast()
            .add(new FileRange(file, index * rangeBytes, Math.min(size, (index + 1) * rangeBytes)));
        freeBytes -= rangeBytes;
      }
    }
    return groups;
  }

  /** Only avoids empty tasks: readers detect compression from a file's contents. */
  private static boolean isCompressed(InputFile file) {
    return file.location().endsWith(".gz") || file.location().endsWith(".zst");
  }
}
