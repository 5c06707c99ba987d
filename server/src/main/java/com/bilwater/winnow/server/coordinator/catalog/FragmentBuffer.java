package com.bilwater.winnow.server.coordinator.catalog;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;

/** The committed {@link CatalogRecord.Fragment}s of the one record that is incomplete. */
record FragmentBuffer(long recordId, List<byte[]> fragments) {
  static final FragmentBuffer EMPTY = new FragmentBuffer(0, List.of());

  /**
   * Returns the buffer after {@code fragment}. A first one discards the incomplete record, whose
   * leader has given up or lost its term.
   */
  FragmentBuffer addFragment(CatalogRecord.Fragment fragment) {
    if (fragment.index() == 0) {
      return new FragmentBuffer(fragment.recordId(), List.of(fragment.bytes()));
    }
    if (fragment.recordId() != recordId || fragment.index() != fragments.size()) {
      throw new WinnowException(
          ErrorCode.CLUSTER_UNAVAILABLE,
          "Fragment %d of record %d follows %d fragments of record %d; retry"
              .formatted(fragment.index(), fragment.recordId(), fragments.size(), recordId));
    }
    return new FragmentBuffer(
        recordId, Stream.concat(fragments.stream(), Stream.of(fragment.bytes())).toList());
  }

  CatalogRecord decodeRecord() {
    ByteBuffer bytes = ByteBuffer.allocate(fragments.stream().mapToInt(part -> part.length).sum());
    fragments.forEach(bytes::put);
    return RecordCodec.decode(CatalogRecord.class, bytes.array());
  }
}
