package com.bilwater.winnow.server.driver.schedule;

import com.bilwater.winnow.protocol.message.BlockSlice;
import com.bilwater.winnow.protocol.message.ObjectOperation;
import com.bilwater.winnow.protocol.message.TaskWork;
import java.util.List;

/** Estimates the heap for the runs or files that an attempt names, decoded and in its message. */
final class InputListHeap {
  private static final long RUN_BYTES = 150;
  private static final long SLICE_BYTES = 150;
  private static final long FILE_BYTES = 300;

  /** A decoded string, and its UTF-8 encoding in a message and that message's envelope. */
  private static final long BYTES_PER_CHARACTER = 6;

  private InputListHeap() {}

  static long estimateBytes(TaskWork work) {
    return switch (work) {
      case TaskWork.Compute compute ->
          compute.arguments().length * 2L
              + sumRuns(compute.inputs())
              + sumRuns(compute.broadcast());
      case TaskWork.DigestTable digest -> sumRuns(digest.runs());
      case TaskWork.WriteObject(String _, ObjectOperation.WritePart part) -> sumSlices(part.rows());
      case TaskWork.LoadInput load -> sumSplits(load.splits());
      case TaskWork.CountRecords count -> sumSplits(count.splits());
      case TaskWork.ChecksumSplits checksum -> sumSplits(checksum.splits());
      default -> 0;
    };
  }

  private static long sumRuns(List<TaskWork.LocatedRun> runs) {
    long byteCount = 0;
    for (TaskWork.LocatedRun run : runs) {
      byteCount += RUN_BYTES + sumSlices(run.slices());
    }
    return byteCount;
  }

  private static long sumSlices(List<BlockSlice> slices) {
    return SLICE_BYTES * slices.size();
  }

  private static long sumSplits(List<TaskWork.SourceSplit> splits) {
    long byteCount = 0;
    for (TaskWork.SourceSplit split : splits) {
      TaskWork.SourceFile source = split.source();
      byteCount += FILE_BYTES + BYTES_PER_CHARACTER * source.file().location().length();
      byteCount += source.chunks() == null ? 0 : SLICE_BYTES * source.chunks().size();
      byteCount += source.remoteCopies() == null ? 0 : SLICE_BYTES * source.remoteCopies().size();
    }
    return byteCount;
  }
}
