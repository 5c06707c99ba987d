package com.bilwater.winnow.server.storage.replication;

import com.bilwater.winnow.protocol.message.BlockQuota;
import com.bilwater.winnow.protocol.message.Holder;
import com.bilwater.winnow.protocol.message.JobActivity;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.TaskMessage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Holds back the copies of one job's input while its tasks need the cores of this worker or of a
 * successor. Rounds start before acceptance, so only publication waits for these copies. See
 * journal/loading.md.
 */
final class CopyDeferral {
  /** Up to 4 GiB. */
  static final int MAX_DEFERRED_BLOCKS = 512;

  /** One pair of machines carries only a part of a link's rate. */
  private static final int MIN_SUCCESSOR_COUNT = 2;

  /** A successor that runs a task ranks like an idle one with this much more to send. */
  private static final int COMPUTING_BLOCK_COUNT = 128;

  private static final int TOLERATED_BLOCK_COUNT = 8;
  private static final int READING_COST = Integer.MAX_VALUE / 2;

  private static final long QUERY_INTERVAL_MILLIS = 100;
  private static final long QUERY_TIMEOUT_MILLIS = 2000;
  private static final long MAX_REPLY_AGE_MILLIS = 400;

  /** An input block's number on its worker, and the time at which it was complete. */
  record Ticket(long blockNumber, long writtenMillis) {}

  private static final class Successor {
    int cost = READING_COST;
    long replyMillis = Long.MIN_VALUE / 2;
    boolean queryPending;
  }

  private final JobLease lease;
  private final ReplicationEnvironment environment;
  private final Runnable onReply;
  private final Map<String, Successor> successorsByAddress = new HashMap<>();
  private JobActivity ownActivity = JobActivity.READING_INPUT;
  private int ownBacklogCount;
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
  void startPass(int backlogBlockCount) {
    ownBacklogCount = backlogBlockCount;
    ownActivity = blockCount == 0 ? ownActivity : environment.getActivity(lease);
  }

  /**
   * Returns those of {@code candidates} that may be sent the block of {@code ticket} now. A
   * successor that is further behind than this worker and two others is spared, so that the slowest
   * machines spend their cores on sending.
   */
  List<Holder> selectSuccessors(Ticket ticket, List<Holder> candidates) {
    boolean deferrable =
        environment.getTimeMillis() - ticket.writtenMillis() < BlockQuota.MAX_DEFERRAL_MILLIS
            && blockCount - ticket.blockNumber() < MAX_DEFERRED_BLOCKS;
    if (deferrable && ownActivity == JobActivity.READING_INPUT) {
      return List.of();
    }
    int[] costs = candidates.stream().mapToInt(this::pollCost).sorted().toArray();
    int maxCost =
        Math.max(ownBacklogCount, costs[Math.min(costs.length, MIN_SUCCESSOR_COUNT) - 1])
            + TOLERATED_BLOCK_COUNT;
    int allowedCost = deferrable ? Math.min(maxCost, READING_COST - 1) : maxCost;
    return candidates.stream().filter(holder -> pollCost(holder) <= allowedCost).toList();
  }

  private static int computeCost(TaskMessage.Activity reply) {
    return switch (reply.activity()) {
      case IDLE -> reply.backlogBlockCount();
      case COMPUTING -> reply.backlogBlockCount() + COMPUTING_BLOCK_COUNT;
      case READING_INPUT -> READING_COST;
    };
  }

  /**
   * Returns the cost by the recent report of {@code holder}, or else the highest, and asks it
   * again.
   */
  private int pollCost(Holder holder) {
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
            successor.cost =
                reply instanceof TaskMessage.Activity activity
                    ? computeCost(activity)
                    : READING_COST;
            onReply.run();
          });
    }
    return ageMillis > MAX_REPLY_AGE_MILLIS ? READING_COST : successor.cost;
  }
}
