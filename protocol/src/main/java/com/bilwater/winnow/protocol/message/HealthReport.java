package com.bilwater.winnow.protocol.message;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a worker has measured of itself and of its peers. Only the leader judges it.
 *
 * @param transfers the probe transfers from peers that have ended since the previous report
 * @param unreachableAddresses peers that did not answer the last two probes
 */
public record HealthReport(
    Disk disk, Load load, Loss loss, List<Transfer> transfers, List<String> unreachableAddresses) {
  public static final HealthReport EMPTY =
      new HealthReport(
          new Disk(0, 0, 0, null),
          new Load(false, 0, 0),
          new Loss(Set.of(), 0, 0, Map.of()),
          List.of(),
          List.of());

  /**
   * The disk probe: a write, an fsync and a read.
   *
   * @param probeMillis the duration of the last probe, or of the current one if that is longer
   * @param bytesPerSecond what the machine's busiest disk has transferred during that time
   * @param maxCallMillis the longest read, write or fsync of the last or the current probe
   * @param error the failure of the last two probes
   */
  public record Disk(
      long probeMillis, long bytesPerSecond, long maxCallMillis, @Nullable String error) {}

  /**
   * The load of the last few seconds, which can explain a slow transfer.
   *
   * @param cpuBusy whether the worker ran a task, or most of its machine's cores were in use
   */
  public record Load(boolean cpuBusy, long sentBytesPerSecond, long receivedBytesPerSecond) {}

  /**
   * The data segments of the worker's TCP connections in the last {@link #INTERVAL_COUNT} probe
   * intervals.
   *
   * @param localHosts the IP addresses by which its peers know it
   * @param lostCountsByHost the sent segments that were lost, for the IP addresses with the most
   */
  public record Loss(
      Set<String> localHosts,
      long sentCount,
      long receivedCount,
      Map<String, Integer> lostCountsByHost) {
    public static final int INTERVAL_COUNT = 3;
  }

  /**
   * The time in which the peer at {@code address} sent {@link ProbePlan#getTransferBytes} bytes.
   */
  public record Transfer(String address, long millis) {}
}
