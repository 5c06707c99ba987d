package com.bilwater.winnow.server.worker.relay;

/**
 * When an origin uses relays. A relay adds a hop and messages, but takes the origin's work and
 * connections for a whole group.
 *
 * @param maxFanOut the most recipients, or relays, that the origin addresses at once
 * @param maxPeerCount the most workers that the origin has addressed directly in the last minute. A
 *     cluster of no more workers uses no relays
 * @param groupSize the least number of workers per relay, except in the last group
 */
public record RelayLimits(int maxFanOut, int maxPeerCount, int groupSize) {
  /** Makes a small cluster use two levels of relays, as the largest clusters do. */
  public static final RelayLimits MINIMAL = new RelayLimits(1, 0, 1);

  public static final RelayLimits DEFAULTS =
      Boolean.getBoolean("winnow.test.minimalRelays") ? MINIMAL : new RelayLimits(64, 256, 32);
}
