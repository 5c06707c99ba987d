package com.bilwater.winnow.server.driver;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Arranges the workers of a round in a tree, in the order in which they get their first task. */
final class BroadcastTree {
  private static final int MIN_FAN_OUT = 3;
  private static final int MAX_FAN_OUT = 32;

  /** The bytes that one node sends, if the minimum fan-out allows it. */
  private static final long TARGET_SENT_BYTES = 4 << 20;

  private final int fanOut;
  private final List<WorkerState> members = new ArrayList<>();
  private final Map<WorkerState, Integer> indexes = new HashMap<>();

  BroadcastTree(long broadcastBytes) {
    fanOut = Math.clamp(TARGET_SENT_BYTES / Math.max(1, broadcastBytes), MIN_FAN_OUT, MAX_FAN_OUT);
  }

  /** Returns the addresses of the healthy ancestors of {@code worker}, parent first. */
  List<String> getRelays(WorkerState worker) {
    int index = indexes.computeIfAbsent(worker, _ -> members.size());
    if (index == members.size()) {
      members.add(worker);
    }
    List<String> relays = new ArrayList<>();
    for (int parent = index / fanOut - 1; parent >= 0; parent = parent / fanOut - 1) {
      WorkerState relay = members.get(parent);
      if (relay.isResponsive() && !relay.suspect) {
        relays.add(relay.info.address());
      }
    }
    return relays;
  }
}
