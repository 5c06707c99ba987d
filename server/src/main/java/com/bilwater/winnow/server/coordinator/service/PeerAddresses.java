package com.bilwater.winnow.server.coordinator.service;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The Raft address of each coordinator. A replacement at a new address must catch up before another
 * coordinator restarts with the new list, so running coordinators learn that address from it.
 *
 * <p>Raft messages go to, and are accepted from, one address per index. A replacement cannot vote
 * before a majority of coordinators has answered it, and those have by then stopped counting its
 * predecessor. Only a process that has never voted is adopted, at most once, and only if the
 * current address has not answered since its announcement.
 */
public final class PeerAddresses {
  private static final Logger LOG = LoggerFactory.getLogger(PeerAddresses.class);

  private record Announcement(String address, long processId) {}

  private final List<String> configuredAddresses;
  private final List<String> currentAddresses;

  /** What the process at each current address lists for itself, such as another host name. */
  private final List<String> reportedAddresses;

  private final Map<Integer, Announcement> announcementsByIndex = new HashMap<>();
  private final Set<Long> ineligibleProcessIds = new HashSet<>();

  public PeerAddresses(List<String> configuredAddresses) {
    this.configuredAddresses = configuredAddresses;
    currentAddresses = new ArrayList<>(configuredAddresses);
    reportedAddresses = new ArrayList<>(configuredAddresses);
  }

  List<String> getConfiguredAddresses() {
    return configuredAddresses;
  }

  public synchronized String getAddress(int index) {
    return currentAddresses.get(index);
  }

  /** Throws unless {@code senderAddress} belongs to the current process of {@code senderIndex}. */
  public synchronized void requireCurrentSender(int senderIndex, String senderAddress)
      throws IOException {
    // The log rejects a list of another length.
    if (senderIndex < currentAddresses.size()
        && !senderAddress.equals(getAddress(senderIndex))
        && !senderAddress.equals(reportedAddresses.get(senderIndex))) {
      throw new IOException(
          ("Coordinator %d is expected at %s, not at %s. If this persists, stop the replaced"
                  + " process, and list the same coordinators in the same order on every node")
              .formatted(senderIndex, getAddress(senderIndex), senderAddress));
    }
  }

  /** Records a replacement's own address, unless its list has another length or order. */
  public synchronized void recordAnnouncement(PeerMessage.DescribeNode request) {
    List<String> senderAddresses = request.raftAddresses();
    if (request.replacement()
        && senderAddresses.size() == configuredAddresses.size()
        && senderAddresses.stream()
            .filter(configuredAddresses::contains)
            .allMatch(
                address ->
                    senderAddresses.indexOf(address) == configuredAddresses.indexOf(address))) {
      int index = request.senderIndex();
      announcementsByIndex.put(
          index, new Announcement(senderAddresses.get(index), request.processId()));
    }
  }

  /** Records that the process at {@code calledAddress} lists itself as {@code reportedAddress}. */
  synchronized void recordReply(int index, String calledAddress, String reportedAddress) {
    if (calledAddress.equals(getAddress(index))) {
      reportedAddresses.set(index, reportedAddress);
      Announcement announcement = announcementsByIndex.remove(index);
      if (announcement != null) {
        ineligibleProcessIds.add(announcement.processId());
      }
    }
  }

  /** Replaces the address at {@code index}, which has not answered, with the last announced one. */
  synchronized void recordFailure(int index) {
    Announcement announcement = announcementsByIndex.remove(index);
    if (announcement != null
        && ineligibleProcessIds.add(announcement.processId())
        && !announcement.address().equals(getAddress(index))) {
      currentAddresses.set(index, announcement.address());
      reportedAddresses.set(index, announcement.address());
      LOG.warn(
          "Coordinator {} has moved to {}; --coordinators lists {}",
          index,
          announcement.address(),
          configuredAddresses.get(index));
    }
  }
}
