package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntFunction;

/** A scripted scenario whose machines are in zones. */
abstract class ZoneScenario extends ScriptedScenario {
  void startZones(int machineCount, IntFunction<Integer> getZoneIndex) {
    startZones(machineCount, getZoneIndex, LARGE_DISK_BYTES);
  }

  void startZones(int machineCount, IntFunction<Integer> getZoneIndex, long diskBytes) {
    startCluster(machineCount, 1, diskBytes);
    for (int index = 0; index < machineCount; index++) {
      cluster.restartInZone(
          cluster.getWorker("worker-" + index), "zone-" + getZoneIndex.apply(index));
    }
    loop.advanceTime(5000);
  }

  List<SimulatedWorker> listZone(int zoneIndex) {
    return cluster.getWorkers().stream()
        .filter(worker -> worker.info.zone().equals("zone-" + zoneIndex))
        .toList();
  }

  boolean spansZones(SimulatedBlock block) {
    return getHolders(block).stream()
            .filter(holder -> block.replicas.get(holder.disk).durable)
            .map(holder -> holder.info.zone())
            .distinct()
            .count()
        > 1;
  }

  void assertEssentialBlocksSpanZones() {
    assertThat(job.essentialBlocks).isNotEmpty().allMatch(this::spansZones);
  }
}
