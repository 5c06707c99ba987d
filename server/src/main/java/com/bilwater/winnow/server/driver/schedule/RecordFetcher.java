package com.bilwater.winnow.server.driver.schedule;

import com.bilwater.winnow.protocol.message.AdoptionMessage;
import com.bilwater.winnow.protocol.message.OutputRecord;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.output.EarlierOutputs.Offer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Fetches offered output records in batches, with a bounded number of bytes in flight. */
final class RecordFetcher {
  private static final long TIMEOUT_MILLIS = 5000;
  private static final int MAX_BATCH_BYTES = 256 << 10;
  private static final int MAX_PENDING_BYTES = 2 << 20;

  private record Fetch(Offer offer, Consumer<@Nullable OutputRecord> onRecord) {}

  private final DriverContext context;
  private final Map<WorkerState, Deque<Fetch>> queues = new LinkedHashMap<>();
  private int pendingRequestCount;
  private long pendingBytes;

  RecordFetcher(DriverContext context) {
    this.context = context;
  }

  /** Later passes {@code onRecord} the record, or null if its holder does not deliver it. */
  void fetchRecord(Offer offer, Consumer<@Nullable OutputRecord> onRecord) {
    queues.computeIfAbsent(offer.holder(), _ -> new ArrayDeque<>()).add(new Fetch(offer, onRecord));
  }

  void sendRequests() {
    int maxRequestCount = context.getRequestLimits().getInventoryCount();
    while (!queues.isEmpty()
        && pendingRequestCount < maxRequestCount
        && pendingBytes < MAX_PENDING_BYTES) {
      WorkerState holder = queues.keySet().iterator().next();
      Deque<Fetch> queue = Objects.requireNonNull(queues.remove(holder));
      if (holder.isResponsive()) {
        sendRequest(holder, queue);
        if (!queue.isEmpty()) {
          queues.put(holder, queue);
        }
      } else {
        queue.forEach(fetch -> fetch.onRecord().accept(null));
      }
    }
  }

  private void sendRequest(WorkerState holder, Deque<Fetch> queue) {
    List<Fetch> batch = new ArrayList<>();
    long byteCount = 0;
    while (!queue.isEmpty() && byteCount < MAX_BATCH_BYTES) {
      batch.add(queue.remove());
      byteCount += batch.getLast().offer().entry().recordBytes();
    }
    long batchBytes = byteCount;
    pendingRequestCount++;
    pendingBytes += batchBytes;
    context.callWorker(
        holder,
        new AdoptionMessage.GetOutputRecords(
            context.lease, batch.stream().map(fetch -> fetch.offer().entry().attemptId()).toList()),
        TIMEOUT_MILLIS,
        reply -> {
          pendingRequestCount--;
          pendingBytes -= batchBytes;
          Map<Long, OutputRecord> recordsByAttemptId = new HashMap<>();
          if (reply instanceof AdoptionMessage.OutputRecords(List<OutputRecord> records)) {
            records.forEach(record -> recordsByAttemptId.put(record.attemptId(), record));
          }
          for (Fetch fetch : batch) {
            fetch.onRecord().accept(recordsByAttemptId.get(fetch.offer().entry().attemptId()));
          }
        });
  }
}
