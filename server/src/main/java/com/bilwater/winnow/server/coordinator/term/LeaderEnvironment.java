package com.bilwater.winnow.server.coordinator.term;

import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.LogTime;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A leader's clocks, log and network. No method blocks. Each callback runs later, at most once, and
 * never concurrently with another call into the leader or its catalog.
 */
public interface LeaderEnvironment {
  /** Returns a monotonic time. */
  long getTimeMillis();

  /** Returns the milliseconds since 1970, which may jump. */
  long getWallClockMillis();

  /**
   * Appends a record, and passes the result of {@code Catalog.applyRecord} to {@code onApplied}. If
   * the outcome is unknown, as after a loss of leadership, it passes {@code CLUSTER_UNAVAILABLE}.
   */
  void appendRecord(CatalogRecord record, LogTime time, Consumer<@Nullable Reason> onApplied);

  /** Calls a worker. A timeout or a connection failure is a {@link Message.Unreachable} reply. */
  void callWorker(
      WorkerInfo worker, Message request, long timeoutMillis, Consumer<Message> onReply);
}
