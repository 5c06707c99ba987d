package com.bilwater.winnow.server.policy;

import com.bilwater.winnow.protocol.message.BrokenPath;
import com.bilwater.winnow.protocol.message.DiskView;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * An immutable snapshot of a worker's knowledge of the cluster.
 *
 * @param workers every registered worker by id, in id order; the same instance until one changes
 * @param suspectWorkerIds workers that are slow or late with a heartbeat
 * @param degradedWorkerIds workers with a faulty disk or link, or at the end of a broken path that
 *     others are free of. They get no new task or block, but still serve data that exists nowhere
 *     else
 * @param idleWorkerIds a recent sample of idle workers
 * @param busy whether most workers have just run tasks, or share a machine whose cores are in use
 * @param activeJobCount the unfinished jobs of the cluster
 * @param restartAgeMillis the time since workers were last returning from a restart of the cluster,
 *     or {@link Long#MAX_VALUE}
 */
public record ClusterView(
    Map<String, WorkerInfo> workers,
    Set<String> suspectWorkerIds,
    Set<String> degradedWorkerIds,
    Set<BrokenPath> brokenPaths,
    List<String> idleWorkerIds,
    boolean busy,
    int activeJobCount,
    DiskView disks,
    long restartAgeMillis) {
  /** The leader truncates the suspects to this many. */
  public static final int MAX_SUSPECT_COUNT = 256;

  /** The largest sample of idle workers. */
  public static final int MAX_IDLE_COUNT = 32;

  /** Returns false if the leader knows that the two workers cannot reach each other. */
  public boolean isReachable(WorkerInfo worker, WorkerInfo other) {
    return BrokenPath.isReachable(brokenPaths, worker, other);
  }
}
