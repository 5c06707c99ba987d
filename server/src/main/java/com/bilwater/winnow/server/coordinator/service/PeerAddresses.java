package com.bilwater.winnow.server.coordinator.service;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The Raft address of each coordinator. A replacement at a new address must catch up before another
 * coordinator restarts with the new list, so running coordinators learn that address from it.
 *
 * <p>An announced address is used only after the current one has failed, so a second process with
 * the same index does not displace one that answers.
 */
public final class PeerAddresses {
  private static final Logger LOG = LoggerFactory.getLogger(PeerAddresses.class);

  private final List<String> configuredAddresses;
  private final List<String> currentAddresses;
  private final Map<Integer, String> announcementsByIndex = new HashMap<>();

  public PeerAddresses(List<String> configuredAddresses) {
    this.configuredAddresses = configuredAddresses;
    currentAddresses = new ArrayList<>(configuredAddresses);
  }

  List<String> getConfiguredAddresses() {
    return configuredAddresses;
  }

  public synchronized String getAddress(int index) {
    return currentAddresses.get(index);
  }

  /** Records the sender's own address, unless its list has another length or order. */
  public synchronized void recordAnnouncement(int senderIndex, List<String> senderAddresses) {
    if (senderAddresses.size() == configuredAddresses.size()
        && senderAddresses.stream()
            .filter(configuredAddresses::contains)
            .allMatch(
                address ->
                    senderAddresses.indexOf(address) == configuredAddresses.indexOf(address))) {
      announcementsByIndex.put(senderIndex, senderAddresses.get(senderIndex));
    }
  }

  /** Replaces the address at {@code index}, which has not answered, with the last announced one. */
  synchronized void recordFailure(int index) {
    String address = announcementsByIndex.remove(index);
    if (address != null && !address.equals(currentAddresses.set(index, address))) {
      LOG.warn(
          "Coordinator {} has moved to {}; --coordinators lists {}",
          index,
          address,
          configuredAddresses.get(index));
    }
  }
}
