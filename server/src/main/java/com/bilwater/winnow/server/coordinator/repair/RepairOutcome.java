package com.bilwater.winnow.server.coordinator.repair;

import com.bilwater.winnow.protocol.message.ResultManifest.Replicas;
import com.bilwater.winnow.server.coordinator.catalog.WorkerProcess;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a repair has found.
 *
 * @param changedBlocks the blocks whose holders differ from the manifest's: those that confirmed
 *     the block or, if it is unavailable, the former holders that may still have it
 * @param unavailableBlock a block that no worker confirmed, if possible one without any holder. Its
 *     holders include those that cannot read it
 * @param damagedReplicaCount the replicas of the previous manifest that were absent or corrupt
 * @param drainingProcesses the draining workers that answered every request, and have no file of an
 *     unavailable block, or that a block needs and the manifest omits
 */
record RepairOutcome(
    List<Replicas> changedBlocks,
    @Nullable Replicas unavailableBlock,
    long verifiedReplicaCount,
    long damagedReplicaCount,
    Set<WorkerProcess> drainingProcesses) {}
