package com.bilwater.winnow.server.driver.schedule;

import com.bilwater.winnow.protocol.message.WriteGrant;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Arranges the workers of a round in trees of relays.
 *
 * <p>A worker's position is the order of its first task. Only a third of a tree's workers send, so
 * a large broadcast to most of the cluster uses three trees over the whole ring, in each of which
 * another third sends.
 */
public final class BroadcastTree {
  private static final int MIN_FAN_OUT = 3;
  private static final int MAX_FAN_OUT = 32;

  /** The bytes that one node sends, if the minimum fan-out allows it. */
  private static final long TARGET_SENT_BYTES = 4 << 20;

  private final int fanOut;
  private final int treeCount;
  private final List<WorkerState> members = new ArrayList<>();
  private final Map<WorkerState, Integer> indexes = new HashMap<>();

  /** Creates the trees for {@code taskCount} tasks on the workers of {@code ring}. */
  public BroadcastTree(long broadcastBytes, int taskCount, List<WorkerState> ring) {
    fanOut = Math.clamp(TARGET_SENT_BYTES / Math.max(1, broadcastBytes), MIN_FAN_OUT, MAX_FAN_OUT);
    boolean striped =
        broadcastBytes >= MIN_FAN_OUT * WriteGrant.BLOCK_BYTES && 4 * taskCount >= 3 * ring.size();
    treeCount = striped ? MIN_FAN_OUT : 1;
    if (striped) {
      ring.stream().filter(WorkerState::isUsable).forEach(this::addMember);
    }
  }

  /**
   * Returns the addresses of the healthy ancestors of {@code worker} in each tree, parent first.
   */
  public List<List<String>> getRelays(WorkerState worker) {
    int index = addMember(worker);
    List<List<String>> trees = new ArrayList<>();
    for (int tree = 0; tree < treeCount; tree++) {
      int rootIndex = tree * members.size() / treeCount;
      List<String> relays = new ArrayList<>();
      for (int parent = Math.floorMod(index - rootIndex, members.size()) / fanOut - 1;
          parent >= 0;
          parent = parent / fanOut - 1) {
        WorkerState relay = members.get((rootIndex + parent) % members.size());
        if (relay.isHealthy()) {
          relays.add(relay.getInfo().address());
        }
      }
      trees.add(relays);
    }
    return trees;
  }

  private int addMember(WorkerState worker) {
    int index = indexes.computeIfAbsent(worker, _ -> members.size());
    if (index == members.size()) {
      members.add(worker);
    }
    return index;
  }
}
