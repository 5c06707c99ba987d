package com.bilwater.winnow.protocol.api;

/**
 * The reply to {@code POST /v1/cluster/recover}.
 *
 * @param recovered false if the cluster showed no loss, so that nothing was changed
 */
public record RecoveryOutcome(boolean recovered) {}
