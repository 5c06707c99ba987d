package com.bilwater.winnow.protocol.api;

import java.util.List;

/**
 * The progress of a check that reads every replica of the retained results and repairs them. It
 * also waits until the input of each accepted job has its replicas.
 *
 * @param id changes with each new check, and is 0 if the leading coordinator has started none
 * @param resultCount the retained results and unfinished jobs
 * @param verifiedReplicaCount the replicas that were read and found intact
 * @param damagedReplicaCount the replicas that were absent or corrupt
 * @param underReplicatedJobIds checked results that still have too few replicas or zones
 * @param lostJobIds checked results with a block that no worker serves
 */
public record ReplicaCheck(
    long id,
    int resultCount,
    int pendingResultCount,
    long verifiedReplicaCount,
    long damagedReplicaCount,
    List<String> underReplicatedJobIds,
    List<String> lostJobIds) {}
