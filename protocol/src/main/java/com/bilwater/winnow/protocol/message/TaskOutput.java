package com.bilwater.winnow.protocol.message;

import com.bilwater.winnow.core.round.OutputKind;
import java.util.List;

/**
 * What an attempt wrote and returned.
 *
 * @param streams the non-empty streams
 * @param digest a hash of the records and runs, independent of batch, page and block boundaries
 */
@SuppressWarnings("ArrayRecordComponent")
public record TaskOutput(List<Stream> streams, byte[] summary, long digest) {
  /** The concatenation of {@code blocks}, divided into consecutive non-empty runs. */
  public record Stream(
      OutputKind kind, List<BlockInfo> blocks, int[] runPartitions, long[] runRecordCounts) {}
}
