package com.bilwater.winnow.server.policy;

import com.bilwater.winnow.protocol.message.WorkerInfo;
import java.util.List;
import java.util.stream.IntStream;

/** Creates the members of test clusters. */
final class Fleets {
  private Fleets() {}

  static WorkerInfo createWorker(String id, String machineId, String rack, String zone) {
    return new WorkerInfo(id, 1, id + ":1", "", machineId, rack, 1, 1, 1, WorkerInfo.State.UP)
        .withZone(zone);
  }

  /** Assigns machines to zones and racks in turn. A count of 0 leaves those unnamed. */
  static List<WorkerInfo> createFleet(int machineCount, int rackCount, int zoneCount) {
    return IntStream.range(0, machineCount)
        .mapToObj(
            index ->
                createWorker(
                    "worker-" + index,
                    "machine-" + index,
                    rackCount == 0 ? "" : "rack-" + index % rackCount,
                    zoneCount == 0 ? "" : "zone-" + index % zoneCount))
        .toList();
  }
}
