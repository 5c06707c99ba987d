package com.bilwater.winnow.server.coordinator.service;

import com.bilwater.winnow.runtime.NodeRuntime;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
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
 *
 * <p>An adoption is stored, and travels with every Raft message. A coordinator that missed it, or
 * has an old disk, thus learns it from the peers that it needs for its restart. It overrides a
 * configured address only if that belongs to a replaced process.
 *
 * <p>It is provisional until the adopted process confirms it, just before it takes its floors.
 * Until then a restarted predecessor is adopted like an empty process, because it too cannot vote
 * before a majority has answered it. Only an empty process outranks a confirmation.
 */
public final class PeerAddresses {
  private static final Logger LOG = LoggerFactory.getLogger(PeerAddresses.class);
  private static final Comparator<PeerMessage.Replacement> REPLACEMENT_ORDER =
      Comparator.comparingLong(PeerMessage.Replacement::emptyVersion)
          .thenComparingInt(PeerMessage.Replacement::retiredCount)
          .thenComparingLong(PeerMessage.Replacement::version);

  /** {@code version} is taken on receipt, so that a delayed adoption outranks no later one. */
  private record Announcement(String address, long processId, boolean empty, long version) {}

  private final List<String> configuredAddresses;
  private final List<String> currentAddresses;
  private final Path directory;
  private final Map<Integer, PeerMessage.Replacement> replacementsByIndex =
      new ConcurrentSkipListMap<>();

  /** What the process at each current address lists for itself, such as another host name. */
  private final List<String> reportedAddresses;

  private final Map<Integer, Announcement> announcementsByIndex = new HashMap<>();
  private final Set<Long> ineligibleProcessIds = new HashSet<>();

  /** Applies the replacements that are stored in {@code directory}. */
  public PeerAddresses(List<String> configuredAddresses, Path directory) throws IOException {
    this.directory = directory;
    this.configuredAddresses = configuredAddresses;
    currentAddresses = new ArrayList<>(configuredAddresses);
    reportedAddresses = new ArrayList<>(configuredAddresses);
    ReplacementFile.readReplacements(directory).forEach(this::applyReplacement);
  }

  List<String> getConfiguredAddresses() {
    return configuredAddresses;
  }

  synchronized String getAddress(int index) {
    return currentAddresses.get(index);
  }

  /** Throws unless {@code senderAddress} belongs to the current process of {@code senderIndex}. */
  synchronized void requireCurrentSender(int senderIndex, String senderAddress) throws IOException {
    // The log rejects a list of another length.
    if (senderIndex < currentAddresses.size()
        && !senderAddress.equals(getAddress(senderIndex))
        && !senderAddress.equals(reportedAddresses.get(senderIndex))) {
      throw new IOException(
          ("Coordinator %d is expected at %s, not at %s. If this persists, stop the replaced"
                  + " process, and list the same coordinators in the same order on every node. To"
                  + " abandon a replacement that has not caught up, stop it and then restart its"
                  + " predecessor")
              .formatted(senderIndex, getAddress(senderIndex), senderAddress));
    }
  }

  /** Records a replacement's own address, unless its list has another length or order. */
  public synchronized void recordAnnouncement(PeerMessage.DescribeNode request) {
    List<String> senderAddresses = request.raftAddresses();
    if (!request.hasFloor()
        && senderAddresses.size() == configuredAddresses.size()
        && senderAddresses.stream()
            .filter(configuredAddresses::contains)
            .allMatch(
                address ->
                    senderAddresses.indexOf(address) == configuredAddresses.indexOf(address))) {
      int index = request.senderIndex();
      long version =
          Math.max(getReplacementVersion(index) + 1, NodeRuntime.getCurrent().getWallTimeMillis());
      var announcement =
          new Announcement(
              senderAddresses.get(index), request.processId(), request.replacement(), version);
      if (isAdoptable(index, announcement)) {
        announcementsByIndex.put(index, announcement);
      }
    }
  }

  private boolean isAdoptable(int index, Announcement announcement) {
    PeerMessage.Replacement current = replacementsByIndex.get(index);
    return announcement.version() > getReplacementVersion(index)
        && (announcement.empty()
            || (current != null
                && current.isProvisional()
                && !current.listRetiredAddresses().contains(announcement.address())));
  }

  /** Records that the process at {@code calledAddress} lists itself as {@code reportedAddress}. */
  synchronized void recordReply(int index, String calledAddress, String reportedAddress) {
    if (calledAddress.equals(getAddress(index))) {
      reportedAddresses.set(index, reportedAddress);
      Announcement announcement = announcementsByIndex.remove(index);
      if (announcement != null) {
        ineligibleProcessIds.add(announcement.processId());
      }
      updateAddress(index);
    }
  }

  /** Retires the predecessors of {@code reportedAddress}, and returns whether that is a change. */
  synchronized boolean confirmReplacement(int index, String reportedAddress) {
    PeerMessage.Replacement current = replacementsByIndex.get(index);
    if (current == null
        || !current.isProvisional()
        || !current.addresses().getLast().equals(reportedAddress)) {
      return false;
    }
    mergeReplacements(
        List.of(
            new PeerMessage.Replacement(
                index,
                current.version(),
                current.emptyVersion(),
                current.addresses(),
                current.addresses().size() - 1)));
    return true;
  }

  /**
   * Replaces {@code calledAddress}, which has not answered, with the last announced address.
   *
   * @param isAwaitingAdmission calls that address, because the announcement can have any age
   */
  void recordFailure(int index, String calledAddress, Predicate<String> isAwaitingAdmission) {
    Announcement announcement;
    synchronized (this) {
      announcement =
          calledAddress.equals(getAddress(index)) ? announcementsByIndex.remove(index) : null;
    }
    if (announcement != null && isAwaitingAdmission.test(announcement.address())) {
      adoptProcess(index, announcement);
    }
  }

  private synchronized void adoptProcess(int index, Announcement announcement) {
    if (isAdoptable(index, announcement)
        && ineligibleProcessIds.add(announcement.processId())
        && !announcement.address().equals(getAddress(index))) {
      Set<String> addresses = new LinkedHashSet<>();
      PeerMessage.Replacement previous = replacementsByIndex.get(index);
      addresses.addAll(previous == null ? List.of() : previous.listRetiredAddresses());
      addresses.remove(announcement.address());
      int retiredCount = addresses.size();
      addresses.addAll(previous == null ? List.of() : previous.addresses());
      addresses.addAll(List.of(configuredAddresses.get(index), reportedAddresses.get(index)));
      addresses.remove(announcement.address());
      addresses.add(announcement.address());
      long emptyVersion =
          previous == null || announcement.empty()
              ? announcement.version()
              : previous.emptyVersion();
      mergeReplacements(
          List.of(
              new PeerMessage.Replacement(
                  index,
                  announcement.version(),
                  emptyVersion,
                  List.copyOf(addresses),
                  retiredCount)));
    }
  }

  synchronized List<PeerMessage.Replacement> listReplacements() {
    return List.copyOf(replacementsByIndex.values());
  }

  /** Returns the version of the latest replacement at {@code index}, or 0. It never blocks. */
  long getReplacementVersion(int index) {
    PeerMessage.Replacement replacement = replacementsByIndex.get(index);
    return replacement == null ? 0 : replacement.version();
  }

  /** Returns a value that changes with each adoption and confirmation at {@code index}. */
  long getConfirmationVersion(int index) {
    PeerMessage.Replacement replacement = replacementsByIndex.get(index);
    return replacement == null ? 0 : replacement.version() + replacement.retiredCount();
  }

  /** Applies and stores those of {@code replacements} that are later than the known ones. */
  synchronized void mergeReplacements(List<PeerMessage.Replacement> replacements) {
    List<PeerMessage.Replacement> knownReplacements = listReplacements();
    replacements.forEach(this::applyReplacement);
    if (!knownReplacements.equals(listReplacements())) {
      try {
        ReplacementFile.writeReplacements(directory, listReplacements());
      } catch (IOException exception) {
        // After a restart this directory is an old disk, and the peers supply the replacements.
        LOG.warn("Cannot store the replaced peers in {}: {}", directory, exception.toString());
      }
    }
  }

  private void applyReplacement(PeerMessage.Replacement replacement) {
    int index = replacement.index();
    PeerMessage.Replacement current = replacementsByIndex.get(index);
    if (index < configuredAddresses.size()
        && (current == null || REPLACEMENT_ORDER.compare(replacement, current) > 0)) {
      replacementsByIndex.put(index, replacement);
      updateAddress(index);
    }
  }

  private void updateAddress(int index) {
    PeerMessage.Replacement replacement = replacementsByIndex.get(index);
    if (replacement == null) {
      return;
    }
    String address = replacement.addresses().getLast();
    if (!address.equals(getAddress(index))
        && (replacement.addresses().contains(configuredAddresses.get(index))
            || replacement.addresses().contains(reportedAddresses.get(index)))) {
      currentAddresses.set(index, address);
      reportedAddresses.set(index, address);
      LOG.warn(
          "Coordinator {} has moved to {}; --coordinators lists {}",
          index,
          address,
          configuredAddresses.get(index));
    }
  }
}
