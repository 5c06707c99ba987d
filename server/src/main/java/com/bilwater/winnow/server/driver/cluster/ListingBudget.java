package com.bilwater.winnow.server.driver.cluster;

import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.stores.listing.InputPattern;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap that the file listings of one worker's drivers take together. A driver reserves
 * the largest listing before it lists, and shrinks that to the actual size afterwards. Without a
 * reservation it may hold {@link InputPattern#SMALL_LISTING_BYTES}. Not thread-safe.
 */
public final class ListingBudget {
  private final long maxListingBytes;
  private final Map<JobLease, Long> reservedBytesByLease = new HashMap<>();
  private @Nullable JobLease reloadingLease;

  public ListingBudget(long maxListingBytes) {
    this.maxListingBytes = maxListingBytes;
  }

  /**
   * Reserves the largest listing. A load is denied while other drivers have reserved more than half
   * as much. Those may wait for the disk space of an accepted job, so reloads have a reservation of
   * their own, for one driver at a time.
   */
  public boolean tryReserve(JobLease lease, ListingPurpose purpose) {
    if (purpose == ListingPurpose.LOAD_COMPLETE) {
      return true;
    }
    releaseReservation(lease);
    if (purpose == ListingPurpose.RELOAD) {
      reloadingLease = Objects.requireNonNullElse(reloadingLease, lease);
      return lease.equals(reloadingLease);
    }
    long reservedBytes = reservedBytesByLease.values().stream().mapToLong(Long::longValue).sum();
    if (reservedBytes > maxListingBytes / 2) {
      return false;
    }
    reservedBytesByLease.put(lease, maxListingBytes);
    return true;
  }

  public void shrinkReservation(JobLease lease, long listingBytes) {
    reservedBytesByLease.replace(
        lease, listingBytes > InputPattern.SMALL_LISTING_BYTES ? listingBytes : 0);
  }

  public void releaseReservation(JobLease lease) {
    reservedBytesByLease.remove(lease);
    if (lease.equals(reloadingLease)) {
      reloadingLease = null;
    }
  }
}
