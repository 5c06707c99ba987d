package com.bilwater.winnow.server.coordinator.term;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Appends the records that list a result's blocks or a batch's jobs, and that exceed one log entry,
 * as {@link CatalogRecord.Fragment}s. It has one entry in flight, so others wait for one fragment
 * at most.
 */
public final class FragmentWriter {
  static final int FRAGMENT_BYTES = 500_000;

  /** Bounds the heap that waiting records take. Their senders retry. */
  private static final int MAX_QUEUED_RECORDS = 3;

  private record QueuedRecord(byte[] bytes, Consumer<@Nullable Reason> onApplied) {}

  private final BiConsumer<CatalogRecord, Consumer<@Nullable Reason>> entryAppender;
  private final Deque<QueuedRecord> queue = new ArrayDeque<>();

  public FragmentWriter(BiConsumer<CatalogRecord, Consumer<@Nullable Reason>> entryAppender) {
    this.entryAppender = entryAppender;
  }

  /** Appends {@code record}, which takes effect with its last entry or not at all. */
  public void appendRecord(CatalogRecord record, Consumer<@Nullable Reason> onApplied) {
    byte[] bytes =
        record instanceof CatalogRecord.SubmitBatch || listsBlocks(record)
            ? RecordCodec.encode(CatalogRecord.class, record)
            : null;
    if (bytes == null || bytes.length <= FRAGMENT_BYTES) {
      entryAppender.accept(record, onApplied);
    } else if (queue.size() == MAX_QUEUED_RECORDS) {
      onApplied.accept(
          new Reason(
              ErrorCode.CLUSTER_UNAVAILABLE,
              "Other large results or batches are being logged; retry"));
    } else if (queue.add(new QueuedRecord(bytes, onApplied)) && queue.size() == 1) {
      appendFragment(0);
    }
  }

  private static boolean listsBlocks(CatalogRecord record) {
    return record instanceof CatalogRecord.FinishRepair
        || (record instanceof CatalogRecord.ApplyDriverRequest(var request)
            && listsBlocks(request));
  }

  private static boolean listsBlocks(CatalogMessage.DriverRequest request) {
    return request instanceof CatalogMessage.CommitBatch batch
        ? batch.requests().stream().anyMatch(FragmentWriter::listsBlocks)
        : request instanceof CatalogMessage.PublishResult
            || request instanceof CatalogMessage.RecordReplicas;
  }

  private void appendFragment(int index) {
    byte[] bytes = queue.getFirst().bytes();
    int endOffset = Math.min(bytes.length, (index + 1) * FRAGMENT_BYTES);
    boolean last = endOffset == bytes.length;
    entryAppender.accept(
        new CatalogRecord.Fragment(
            Hashing.hashBytes(0, bytes, 0, bytes.length),
            index,
            last,
            Arrays.copyOfRange(bytes, index * FRAGMENT_BYTES, endOffset)),
        rejection -> {
          if (rejection == null && !last) {
            appendFragment(index + 1);
            return;
          }
          QueuedRecord finished = queue.removeFirst();
          if (!queue.isEmpty()) {
            appendFragment(0);
          }
          finished.onApplied().accept(rejection);
        });
  }
}
