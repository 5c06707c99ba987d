package com.bilwater.winnow.server.coordinator.leader;

import com.bilwater.winnow.protocol.api.ReplicatedSettings;

/**
 * The part of a coordinator's configuration that its decisions depend on.
 *
 * @param version the release; a worker must have the same major version
 * @param initialSettings stored if the catalog has no settings yet, and otherwise unused
 */
public record LeaderSettings(String version, ReplicatedSettings initialSettings) {}
