package com.bilwater.winnow.server.coordinator.admission;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.message.WriteGrant;
import com.bilwater.winnow.protocol.transport.TransportOptions;
import java.util.List;

/** Refuses a job whose result has more blocks than one message can list. */
public final class ResultManifestLimit {
  /** A packed block and its slice, if all its values and holders differ from the previous one's. */
  public static final int MAX_BYTES_PER_BLOCK = 32;

  /** The tasks that write a large result. Each ends with a partial block. */
  private static final int TASK_COUNT = 4096;

  private ResultManifestLimit() {}

  /**
   * Throws {@code INPUT_LIMIT_EXCEEDED} unless {@code resultBytes} on {@code workerIds} can be
   * published.
   */
  static void checkResultSize(long resultBytes, List<String> workerIds) {
    long availableBytes =
        TransportOptions.createDefault(false).maxMessageBytes()
            - workerIds.stream().mapToLong(workerId -> workerId.length() + 1L).sum();
    long maxBytes = (availableBytes / MAX_BYTES_PER_BLOCK - TASK_COUNT) * WriteGrant.BLOCK_BYTES;
    if (resultBytes > maxBytes) {
      throw new WinnowException(
          ErrorCode.INPUT_LIMIT_EXCEEDED,
          "The result has up to %d bytes, but a manifest can list only %d bytes; omit extra tables, or use integer or shorter ids"
              .formatted(resultBytes, maxBytes));
    }
  }
}
