package com.bilwater.winnow.protocol.message;

import java.util.List;

/** A manifest that is opaque to the coordinators. */
public sealed interface ManifestPointer {
  /** A manifest small enough for the log. */
  @SuppressWarnings("ArrayRecordComponent")
  record Inline(byte[] bytes) implements ManifestPointer {}

  /**
   * A manifest that is the concatenation of raw blocks of the job.
   *
   * @param partChecksums the CRC32C of each block's bytes; empty before release 4.0.0
   */
  record Stored(List<Long> blockIds, List<Integer> partChecksums) implements ManifestPointer {
    public Stored(List<Long> blockIds) {
      this(blockIds, List.of());
    }
  }
}
