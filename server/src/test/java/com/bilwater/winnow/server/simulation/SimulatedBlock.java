package com.bilwater.winnow.server.simulation;

import com.bilwater.winnow.protocol.message.BlockInfo;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** The content of a block, and the replicas that really exist. */
final class SimulatedBlock {
  /** One file on one disk. */
  static final class Replica {
    int writerEpoch;
    boolean complete;
    boolean durable;
    boolean corrupt;

    /** Whether a fault undid its deletion, in which case no driver placed it. */
    boolean resurrected;

    boolean isIntact() {
      return complete && !corrupt;
    }
  }

  final SimulatedJob job;
  final BlockInfo info;
  final RecordRange records;

  /** The records that count against the cap, which includes those of an uploaded chunk. */
  final long cappedRecords;

  final Map<SimulatedDisk, Replica> replicas = new LinkedHashMap<>();
  byte[] manifestBytes = {};

  /** The complete replicas that faults have destroyed, and how many of them were fsynced. */
  int lostReplicaCount;

  int lostDurableReplicaCount;

  /** Whether a fault has destroyed the last intact replica. */
  boolean lost;

  int deletedReplicaCount;

  SimulatedBlock(SimulatedJob job, BlockInfo info, RecordRange records, long cappedRecords) {
    this.job = job;
    this.info = info;
    this.records = records;
    this.cappedRecords = cappedRecords;
  }

  /** Returns the number of distinct machines with a replica that matches {@code filter}. */
  int countMachines(Predicate<Replica> filter) {
    Set<String> machineIds = new HashSet<>();
    replicas.forEach(
        (disk, replica) -> {
          if (filter.test(replica)) {
            machineIds.add(disk.machineId);
          }
        });
    return machineIds.size();
  }

  /** Destroys the content of {@code replica} by a fault. */
  void corruptReplica(Replica replica) {
    if (replica.isIntact()) {
      replica.corrupt = true;
      lostReplicaCount++;
      lostDurableReplicaCount += replica.durable ? 1 : 0;
      lost |= countMachines(Replica::isIntact) == 0;
    }
  }

  @Override
  public String toString() {
    return "block %d of job %d".formatted(info.blockId(), job.id);
  }
}
