package com.bilwater.winnow.protocol.message;

/** A manifest that is opaque to the coordinators. */
public sealed interface ManifestPointer {
  /** A manifest small enough for the log. */
  @SuppressWarnings("ArrayRecordComponent")
  record Inline(byte[] bytes) implements ManifestPointer {}

  /** A manifest in a raw block of the job. */
  record Stored(long blockId) implements ManifestPointer {}
}
