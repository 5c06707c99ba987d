package com.bilwater.winnow.server.simulation;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.round.OutputKind;
import java.util.List;
import java.util.stream.LongStream;

/** What a task returns and writes. Each stream is divided evenly into its runs. */
record TaskResult(byte[] summary, List<OutputStream> streams) {
  /** The records of one kind. */
  record OutputStream(OutputKind kind, RecordRange records, int partitionCount) {
    long[] getRunRecordCounts() {
      long count = records.recordCount();
      return LongStream.range(0, Math.min(partitionCount, count))
          .map(partition -> count / partitionCount + (partition < count % partitionCount ? 1 : 0))
          .toArray();
    }
  }

  TaskResult {
    streams = streams.stream().filter(stream -> stream.records().recordCount() > 0).toList();
  }

  static <T> TaskResult createSummary(Class<T> type, T summary) {
    return new TaskResult(RecordCodec.encode(type, summary), List.of());
  }

  long getDigest() {
    return streams.stream().mapToLong(stream -> stream.records().getChecksum()).sum();
  }
}
