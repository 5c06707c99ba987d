package com.bilwater.winnow.server.storage.output;

import com.bilwater.winnow.protocol.message.BlockQuota;
import com.bilwater.winnow.protocol.message.JobActivity;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.TaskMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Holds back the copies of one job's input while its tasks need the cores of this worker or of a
 * successor. Rounds start before acceptance, so only publication waits for these copies. See
 * journal/loading.md.
 */
final class CopyDeferral {
  /** About 2 GiB. */
  static final int MAX_DEFERRED_BLOCKS = 256;

  /** One pair of machines carries only a part of a link's rate. */
  private static final int MIN_SUCCESSOR_COUNT = 2;

  private static final long QUERY_INTERVAL_MILLIS = 100;
  private static final long QUERY_TIMEOUT_MILLIS = 2000;
  private static final long MAX_REPLY_AGE_MILLIS = 400;

  /** An input block's number on its worker, and the time at which it was complete. */
  record Ticket(long blockNumber, long writtenMillis) {}

  private static final class Successor {
    JobActivity activity = JobActivity.READING_INPUT;
    long replyMillis = Long.MIN_VALUE / 2;
    boolean queryPending;
  }

  private final JobLease lease;
  private final ReplicationEnvironment environment;
  private final Runnable onReply;
  private final Map<String, Successor> successorsByAddress = new HashMap<>();
  private JobActivity ownActivity = JobActivity.READING_INPUT;
  private long blockCount;

  /** Creates a deferral that calls {@code onReply} whenever a successor has reported. */
  CopyDeferral(JobLease lease, ReplicationEnvironment environment, Runnable onReply) {
    this.lease = lease;
    this.environment = environment;
    this.onReply = onReply;
  }

  Ticket addBlock() {
    return new Ticket(++blockCount, environment.getTimeMillis());
  }

  /** Samples this worker's activity for the following calls of {@link #selectSuccessors}. */
  void startPass() {
    ownActivity = blockCount == 0 ? ownActivity : environment.getActivity(lease);
  }

  /** Returns those of {@code candidates} that may be sent the block of {@code ticket} now. */
  List<BlockQuota.Holder> selectSuccessors(Ticket ticket, List<BlockQuota.Holder> candidates) {
    boolean deferrable =
        environment.getTimeMillis() - ticket.writtenMillis() < BlockQuota.MAX_DEFERRAL_MILLIS
            && blockCount - ticket.blockNumber() < MAX_DEFERRED_BLOCKS;
    if (deferrable && ownActivity == JobActivity.READING_INPUT) {
      return List.of();
    }
    List<BlockQuota.Holder> selected = new ArrayList<>();
    for (JobActivity activity : JobActivity.values()) {
      if (selected.size() < MIN_SUCCESSOR_COUNT
          && !(deferrable && activity == JobActivity.READING_INPUT)) {
        candidates.stream()
            .filter(holder -> pollActivity(holder) == activity)
            .forEach(selected::add);
      }
    }
    return selected;
  }

  /** Returns what {@code holder} has recently reported, or else the worst, and asks it again. */
  private JobActivity pollActivity(BlockQuota.Holder holder) {
    Successor successor =
        successorsByAddress.computeIfAbsent(holder.address(), _ -> new Successor());
    long ageMillis = environment.getTimeMillis() - successor.replyMillis;
    if (!successor.queryPending && ageMillis >= QUERY_INTERVAL_MILLIS) {
      successor.queryPending = true;
      environment.callNode(
          holder.address(),
          new TaskMessage.GetActivity(lease),
          QUERY_TIMEOUT_MILLIS,
          reply -> {
            successor.queryPending = false;
            successor.replyMillis = environment.getTimeMillis();
            successor.activity =
                reply instanceof TaskMessage.Activity(JobActivity activity)
                    ? activity
                    : JobActivity.READING_INPUT;
            onReply.run();
          });
    }
    return ageMillis > MAX_REPLY_AGE_MILLIS ? JobActivity.READING_INPUT : successor.activity;
  }
}
