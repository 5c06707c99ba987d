package com.bilwater.winnow.protocol.message;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.hash.Hashing;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A registered worker.
 *
 * @param id stable across restarts
 * @param incarnation different for each process start
 * @param address the host and port of the node transport
 * @param httpUrl the base URL for uploads and downloads
 * @param rack empty if not configured
 * @param taskMemoryBytes the largest reservation that a task can get
 * @param diskBytes the space for blocks at registration, used or free
 * @param drainJobId set during a drain, also while the worker is down: the last job submitted
 *     before it
 * @param diskChanges those since the last {@code cluster confirm-workers}, oldest first
 * @param zone a failure domain above racks; empty if not configured
 * @param mountVersion counts the changes of the mounts that this process has registered
 * @param drainMillis the cluster time at which the drain of {@code drainJobId} began
 */
public record WorkerInfo(
    String id,
    long incarnation,
    String address,
    String httpUrl,
    String machineId,
    String rack,
    int slotCount,
    long taskMemoryBytes,
    long diskBytes,
    State state,
    @Nullable Long drainJobId,
    List<DiskChange> diskChanges,
    String zone,
    int mountVersion,
    long drainMillis) {
  /** The order of the ring along which further replicas are placed, which defines the copysets. */
  public static final Comparator<WorkerInfo> RING_ORDER =
      Comparator.comparingLong(worker -> Hashing.mixBits(worker.id().hashCode()));

  /** A worker that was logged before release 4.0.0 has no zone. */
  public WorkerInfo {
    zone = Objects.requireNonNullElse(zone, "");
  }

  /** Describes a worker that has no zone and is not draining. */
  public WorkerInfo(
      String id,
      long incarnation,
      String address,
      String httpUrl,
      String machineId,
      String rack,
      int slotCount,
      long taskMemoryBytes,
      long diskBytes,
      State state) {
    this(
        id,
        incarnation,
        address,
        httpUrl,
        machineId,
        rack,
        slotCount,
        taskMemoryBytes,
        diskBytes,
        state,
        null,
        List.of(),
        "",
        0,
        0);
  }

  /** Returns the space that jobs can reserve. The rest is for small jobs and for reruns. */
  public long getReservableDiskBytes() {
    return getReservableBytes(diskBytes);
  }

  /** Returns the part of {@code byteCount} bytes of disk space that jobs can reserve. */
  public static long getReservableBytes(long byteCount) {
    return byteCount - byteCount / 10;
  }

  /**
   * Returns how many splits the long tasks of a worker with {@code slotCount} cores may have
   * together. Each split takes heap, even if it shares a core with others.
   */
  public static int getMaxSplitCount(int slotCount) {
    return 3 * slotCount;
  }

  /** Returns the host of {@link #address}, which the workers of one computer share. */
  public String getHostName() {
    return address.substring(
        0, address.contains(":") ? address.lastIndexOf(':') : address.length());
  }

  /** Returns the largest number of {@code workers} that share a host name, and so its cores. */
  public static int countMostPerHost(Stream<WorkerInfo> workers) {
    return workers
        .collect(Collectors.toMap(WorkerInfo::getHostName, _ -> 1, Integer::sum))
        .values()
        .stream()
        .max(Integer::compare)
        .orElse(0);
  }

  /**
   * Throws {@code CANCELLED} unless a request for {@code expectedIncarnation} is meant for this
   * process.
   */
  public void requireIncarnation(long expectedIncarnation) {
    if (expectedIncarnation != incarnation) {
      throw new WinnowException(
          ErrorCode.CANCELLED, "The request was for an earlier process of " + id);
    }
  }

  /** Returns this worker in another state, and without a drain. */
  public WorkerInfo withState(State newState) {
    return withCatalogState(newState, null, 0, diskChanges);
  }

  /** Returns this worker with the components that the catalog maintains. */
  public WorkerInfo withCatalogState(
      State newState,
      @Nullable Long newDrainJobId,
      long newDrainMillis,
      List<DiskChange> newDiskChanges) {
    return createCopy(newState, newDrainJobId, newDrainMillis, newDiskChanges, zone, mountVersion);
  }

  public WorkerInfo withZone(String newZone) {
    return createCopy(state, drainJobId, drainMillis, diskChanges, newZone, mountVersion);
  }

  public WorkerInfo withMountVersion(int newMountVersion) {
    return createCopy(state, drainJobId, drainMillis, diskChanges, zone, newMountVersion);
  }

  private WorkerInfo createCopy(
      State newState,
      @Nullable Long newDrainJobId,
      long newDrainMillis,
      List<DiskChange> newDiskChanges,
      String newZone,
      int newMountVersion) {
    return new WorkerInfo(
        id,
        incarnation,
        address,
        httpUrl,
        machineId,
        rack,
        slotCount,
        taskMemoryBytes,
        diskBytes,
        newState,
        newDrainJobId,
        newDiskChanges,
        newZone,
        newMountVersion,
        newDrainMillis);
  }

  /** A draining worker serves its blocks but gets new work only from jobs that need it. */
  public enum State {
    UP,
    DRAINING,
    DOWN,
    /** Only in a heartbeat reply, whose receiver drops the worker from its view. */
    REMOVED
  }
}
