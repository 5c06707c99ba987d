package com.bilwater.winnow.server.coordinator.jobs;

import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.UploadOffer;
import com.bilwater.winnow.protocol.message.FileListing;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import com.bilwater.winnow.server.coordinator.catalog.WorkerProcess;
import com.bilwater.winnow.server.coordinator.fleet.FailureDetector;
import com.bilwater.winnow.server.policy.WorkerEligibility;
import com.bilwater.winnow.stores.listing.InputPattern;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Selects the hosts of drivers: the responsive worker that has the fewest. Ties go to the host name
 * with the fewest, whose workers share cores, and then to the first worker of the ring. That
 * scatters drivers over the racks, and reuses the compiled code and connections of earlier ones.
 */
public final class DriverPlacement {
  private static final int MAX_DRIVERS_PER_WORKER = 16;

  /** The ratio of a small worker's memory budget to its heap. */
  private static final int MEMORY_BYTES_PER_HEAP_BYTE = 7;

  /**
   * Each class may take one more slot per worker than the preceding one. Otherwise the drivers that
   * wait for a job's disk space or export lease could occupy every slot.
   */
  enum SlotClass {
    LOADING(0),
    ACCEPTED(1),
    EXPORT_LEASE_HOLDER(2);

    private final int maxDriverCount;

    SlotClass(int extraSlotCount) {
      maxDriverCount = MAX_DRIVERS_PER_WORKER + extraSlotCount;
    }
  }

  /**
   * A driver's use of its host.
   *
   * @param offerBytes see {@link #measureOffer}
   */
  public record Slot(WorkerProcess host, long offerBytes) {}

  private final Catalog catalog;
  private final FailureDetector detector;
  private final List<Slot> reservedSlots = new ArrayList<>();
  private final Map<Long, Long> cachedOfferBytesByJobId = new HashMap<>();
  private int rotation;

  public DriverPlacement(Catalog catalog, FailureDetector detector) {
    this.catalog = catalog;
    this.detector = detector;
  }

  /** Returns the limit on the total size of the upload offers that {@code worker} holds. */
  static long getMaxListingBytes(WorkerEntry worker) {
    return Math.min(
        FileListing.MAX_MESSAGE_BYTES,
        InputPattern.getMaxListingBytes(
            worker.registration().memoryBytes() / MEMORY_BYTES_PER_HEAP_BYTE));
  }

  /** Returns the size of an offer, which its driver holds until acceptance, or 0 if it is small. */
  public static long measureOffer(@Nullable UploadOffer offer) {
    long listingBytes = offer == null ? 0 : offer.getListingBytes();
    return listingBytes > InputPattern.SMALL_LISTING_BYTES ? listingBytes : 0;
  }

  long getOfferBytes(JobEntry job) {
    UploadOffer offer = job.execution().upload();
    return offer == null
        ? 0
        : cachedOfferBytesByJobId.computeIfAbsent(job.id(), _ -> measureOffer(offer));
  }

  /** Returns the reserved slots, and the committed ones of processes that are still live. */
  private List<Slot> listUsedSlots() {
    List<Slot> slots = new ArrayList<>(reservedSlots);
    for (JobEntry job : catalog.getJobs()) {
      WorkerProcess host = job.driver().host();
      if (host != null && catalog.getWorkers().findLiveWorker(host) != null) {
        slots.add(new Slot(host, getOfferBytes(job)));
      }
    }
    return slots;
  }

  SlotClass getSlotClass(JobEntry job) {
    if (job.getState() == JobState.LOADING) {
      return SlotClass.LOADING;
    }
    return catalog.getExportLeases().findLease(job.id()).isPresent()
        ? SlotClass.EXPORT_LEASE_HOLDER
        : SlotClass.ACCEPTED;
  }

  /** Reserves a slot for the first driver of a job. */
  public @Nullable Slot reserveSlot(long offerBytes) {
    return reserveSlot(
        null, offerBytes, SlotClass.LOADING, detector.getHealth()::findHostingProblem);
  }

  /**
   * Reserves a driver slot until {@link #releaseSlot}, or returns null if none is free.
   *
   * @param previousHost avoided, like a suspect worker, unless it has far fewer drivers
   */
  @Nullable Slot reserveSlot(
      @Nullable WorkerProcess previousHost,
      long offerBytes,
      SlotClass slotClass,
      Function<WorkerInfo, @Nullable String> problemFinder) {
    cachedOfferBytesByJobId.keySet().removeIf(jobId -> catalog.findJob(jobId) == null);
    Map<String, Integer> driverCounts = new HashMap<>();
    Map<String, Integer> driverCountsByHostName = new HashMap<>();
    Map<WorkerProcess, Long> heldOfferBytes = new HashMap<>();
    for (Slot slot : listUsedSlots()) {
      driverCounts.merge(slot.host().workerId(), 1, Integer::sum);
      WorkerEntry worker = catalog.getWorkers().findLiveWorker(slot.host());
      if (worker != null) {
        driverCountsByHostName.merge(worker.getInfo().getHostName(), 1, Integer::sum);
      }
      heldOfferBytes.merge(slot.host(), slot.offerBytes(), Long::sum);
    }
    List<WorkerEntry> candidates = new ArrayList<>();
    long minCost = Long.MAX_VALUE;
    // A drain of all workers waits for the accepted jobs.
    boolean draining = slotClass != SlotClass.LOADING && !catalog.getWorkers().hasWorkerUp();
    for (WorkerEntry worker : catalog.getWorkers().getEntries()) {
      boolean previous = worker.getProcess().equals(previousHost);
      int driverCount = driverCounts.getOrDefault(worker.getId(), 0) - (previous ? 1 : 0);
      long otherOfferBytes =
          heldOfferBytes.getOrDefault(worker.getProcess(), 0L) - (previous ? offerBytes : 0);
      if (!WorkerEligibility.canStartDriver(detector.getVerdict(worker), draining)
          || problemFinder.apply(worker.getInfo()) != null
          || driverCount >= slotClass.maxDriverCount
          || (offerBytes > 0
              && otherOfferBytes > 0
              && otherOfferBytes + offerBytes > getMaxListingBytes(worker))) {
        continue;
      }
      boolean avoided =
          previous || detector.isSuspect(worker) || detector.findHeartbeat(worker) == null;
      long workerCost = driverCount + (avoided ? MAX_DRIVERS_PER_WORKER / 4L : 0);
      long cost =
          (workerCost << Integer.SIZE)
              + driverCountsByHostName.getOrDefault(worker.getInfo().getHostName(), 0);
      if (cost < minCost) {
        minCost = cost;
        candidates.clear();
      }
      if (cost == minCost) {
        candidates.add(worker);
      }
    }
    if (candidates.isEmpty()) {
      return null;
    }
    // In a fixed order, a job could alternate between two hosts on which its driver fails.
    WorkerEntry host =
        previousHost == null
            ? Collections.min(
                candidates, Comparator.comparing(WorkerEntry::getInfo, WorkerInfo.RING_ORDER))
            : candidates.get(Math.floorMod(Hashing.mixBits(rotation++), candidates.size()));
    reservedSlots.add(new Slot(host.getProcess(), offerBytes));
    return reservedSlots.getLast();
  }

  public void releaseSlot(@Nullable Slot slot) {
    reservedSlots.remove(slot);
  }
}
