package com.bilwater.winnow.server.coordinator.service;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLongArray;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The Raft address of each coordinator. A replacement at a new address must catch up before another
 * coordinator restarts with the new list, so running coordinators learn that address from it.
 *
 * <p>An empty process announces itself, and is a <em>candidate</em> while the current address does
 * not answer. A candidate exchanges messages only until it has floors, so it never votes or stores.
 * It excludes no other process, and is neither stored nor passed on.
 *
 * <p>Only the candidate itself creates a {@link PeerMessage.Replacement}, once enough peers have
 * answered it for its floors. That is stored and travels with every Raft message, and the candidate
 * takes its floors only from peers that have it and thus reject the predecessor. A coordinator that
 * missed it, or has an old disk, learns it from the peers that it needs for its restart. It
 * overrides a configured address only if that belongs to a replaced process.
 */
public final class PeerAddresses {
  private static final Logger LOG = LoggerFactory.getLogger(PeerAddresses.class);
  private static final Comparator<PeerMessage.Replacement> REPLACEMENT_ORDER =
      Comparator.comparingLong(PeerMessage.Replacement::version)
          .thenComparing(PeerMessage.Replacement::address);

  private record Announcement(String address, long processId) {}

  private final List<String> configuredAddresses;
  private final List<String> currentAddresses;
  private final Path directory;
  private final Map<Integer, PeerMessage.Replacement> replacementsByIndex = new TreeMap<>();
  private final AtomicLongArray addressChangeCounts;

  /** What the process at each current address lists for itself, such as another host name. */
  private final List<String> reportedAddresses;

  private final Map<Integer, Announcement> announcementsByIndex = new HashMap<>();
  private final Map<Integer, String> candidateAddressesByIndex = new HashMap<>();

  /** The processes that ran concurrently with the current one of their index. */
  private final Set<Long> ineligibleProcessIds = new HashSet<>();

  /** Applies the replacements that are stored in {@code directory}. */
  public PeerAddresses(List<String> configuredAddresses, Path directory) throws IOException {
    this.directory = directory;
    this.configuredAddresses = configuredAddresses;
    currentAddresses = new ArrayList<>(configuredAddresses);
    reportedAddresses = new ArrayList<>(configuredAddresses);
    addressChangeCounts = new AtomicLongArray(configuredAddresses.size());
    ReplacementFile.readReplacements(directory).forEach(this::applyReplacement);
  }

  List<String> getConfiguredAddresses() {
    return configuredAddresses;
  }

  /** Returns the current address of {@code index}, and then that of its candidate, if any. */
  synchronized List<String> listAddresses(int index) {
    String candidateAddress = candidateAddressesByIndex.get(index);
    return candidateAddress == null
        ? List.of(currentAddresses.get(index))
        : List.of(currentAddresses.get(index), candidateAddress);
  }

  /**
   * Returns true for the candidate of {@code senderIndex}, and false for its current process.
   *
   * @throws IOException for any other sender, and for a candidate that has floors
   */
  synchronized boolean admitSender(int senderIndex, String senderAddress, boolean hasFloor)
      throws IOException {
    // The log rejects a list of another length.
    if (senderIndex >= currentAddresses.size() || isCurrent(senderIndex, senderAddress)) {
      return false;
    }
    if (!hasFloor && senderAddress.equals(candidateAddressesByIndex.get(senderIndex))) {
      return true;
    }
    throw new IOException(
        ("Coordinator %d is expected at %s, not at %s. If this persists, stop the replaced"
                + " process, and list the same coordinators in the same order on every node")
            .formatted(senderIndex, currentAddresses.get(senderIndex), senderAddress));
  }

  private boolean isCurrent(int index, String address) {
    return address.equals(currentAddresses.get(index))
        || address.equals(reportedAddresses.get(index));
  }

  /** Records a replacement's own address, unless its list has another length or order. */
  public synchronized void recordAnnouncement(PeerMessage.DescribeNode request) {
    List<String> senderAddresses = request.raftAddresses();
    int index = request.senderIndex();
    if (request.replacement()
        && !ineligibleProcessIds.contains(request.processId())
        && senderAddresses.size() == configuredAddresses.size()
        && !isCurrent(index, senderAddresses.get(index))
        && senderAddresses.stream()
            .filter(configuredAddresses::contains)
            .allMatch(
                address ->
                    senderAddresses.indexOf(address) == configuredAddresses.indexOf(address))) {
      announcementsByIndex.put(
          index, new Announcement(senderAddresses.get(index), request.processId()));
    }
  }

  /** Records that the process at {@code calledAddress} lists itself as {@code reportedAddress}. */
  synchronized void recordReply(int index, String calledAddress, String reportedAddress) {
    if (calledAddress.equals(currentAddresses.get(index))) {
      reportedAddresses.set(index, reportedAddress);
      candidateAddressesByIndex.remove(index);
      Announcement announcement = announcementsByIndex.remove(index);
      if (announcement != null) {
        ineligibleProcessIds.add(announcement.processId());
      }
      mergeReplacements(listReplacements());
    }
  }

  /** Makes the last announced process a candidate, if {@code calledAddress} is the current one. */
  synchronized void recordFailure(int index, String calledAddress) {
    Announcement announcement = announcementsByIndex.get(index);
    if (announcement != null
        && calledAddress.equals(currentAddresses.get(index))
        && !announcement.address().equals(candidateAddressesByIndex.get(index))) {
      candidateAddressesByIndex.put(index, announcement.address());
      LOG.warn(
          "Coordinator {} has moved to {}, unless {} answers before it is replaced",
          index,
          announcement.address(),
          calledAddress);
    }
  }

  /**
   * Makes the local process the current one of {@code localIndex}. Its peers have reported every
   * replacement that has taken floors, so the clock orders it only against interrupted ones.
   */
  synchronized void confirmReplacement(int localIndex, long wallMillis) {
    PeerMessage.Replacement known = replacementsByIndex.get(localIndex);
    long version = known == null ? wallMillis : Math.max(known.version() + 1, wallMillis);
    mergeReplacements(
        List.of(
            new PeerMessage.Replacement(
                localIndex, version, configuredAddresses.get(localIndex), List.of())));
  }

  synchronized List<PeerMessage.Replacement> listReplacements() {
    return List.copyOf(replacementsByIndex.values());
  }

  /** Returns how often the current address of {@code index} has changed. It never blocks. */
  long getAddressChangeCount(int index) {
    return addressChangeCounts.get(index);
  }

  /** Applies {@code replacements}, and stores the result. */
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

  /** Keeps the later one of two replacements, with the replaced addresses of both. */
  private void applyReplacement(PeerMessage.Replacement replacement) {
    int index = replacement.index();
    if (index >= configuredAddresses.size()) {
      return;
    }
    PeerMessage.Replacement known = replacementsByIndex.get(index);
    boolean later = known == null || REPLACEMENT_ORDER.compare(replacement, known) > 0;
    PeerMessage.Replacement latest = known == null || later ? replacement : known;
    Set<String> addresses = new TreeSet<>(replacement.replacedAddresses());
    addresses.add(replacement.address());
    if (known != null) {
      addresses.addAll(known.replacedAddresses());
      addresses.add(known.address());
    }
    String address = latest.address();
    Announcement announcement = announcementsByIndex.get(index);
    boolean announced = later && announcement != null && announcement.address().equals(address);
    List<String> localAddresses =
        List.of(configuredAddresses.get(index), reportedAddresses.get(index));
    if (!isCurrent(index, address)
        && (announced || localAddresses.stream().anyMatch(addresses::contains))) {
      addresses.addAll(localAddresses);
      moveCoordinator(index, address);
    }
    addresses.remove(address);
    replacementsByIndex.put(
        index,
        new PeerMessage.Replacement(index, latest.version(), address, List.copyOf(addresses)));
  }

  private void moveCoordinator(int index, String address) {
    currentAddresses.set(index, address);
    reportedAddresses.set(index, address);
    announcementsByIndex.remove(index);
    candidateAddressesByIndex.remove(index);
    addressChangeCounts.incrementAndGet(index);
    LOG.warn(
        "Coordinator {} has moved to {}; --coordinators lists {}",
        index,
        address,
        configuredAddresses.get(index));
  }
}
