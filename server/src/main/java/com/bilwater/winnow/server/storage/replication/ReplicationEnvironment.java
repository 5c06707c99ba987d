package com.bilwater.winnow.server.storage.replication;

import com.bilwater.winnow.protocol.message.JobActivity;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.Message;
import java.util.function.Consumer;

/**
 * The clock and network of an {@link OutputReplicator}. No method blocks, and all actions and
 * callbacks run later on one thread.
 */
public interface ReplicationEnvironment {
  /** Returns a monotonic time. */
  long getTimeMillis();

  /** May be called from any thread. Actions with equal delays run in order. */
  void scheduleAction(long delayMillis, Runnable action);

  /** Calls a worker. A timeout or a connection failure is a {@link Message.Unreachable} reply. */
  void callNode(String address, Message request, long timeoutMillis, Consumer<Message> onReply);

  /** Returns whether the worker at {@code address} is suspect, degraded or down. */
  boolean isSuspect(String address);

  /** Returns what this worker is doing for a job. May be called from any thread. */
  JobActivity getActivity(JobLease lease);
}
