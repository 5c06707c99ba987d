package com.bilwater.winnow.protocol.message;

import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.input.MarkerIdentity;
import com.bilwater.winnow.core.job.JobSpec;
import java.util.Collection;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.stream.LongStream;

/**
 * The markers of one export, in the form that the catalog compares and stores. A key is a hash of a
 * marker's real location and its file's version, so a seal that is written again has another.
 *
 * @param keys those that identify the markers for this job
 * @param fingerprints the same without the locations, as release 4.0.0 stored them and its clients
 *     send them; empty unless the job waits for its input
 * @param aliases the further values by which other jobs may know the markers
 * @param minMillis the earliest known modification time, or {@link Long#MAX_VALUE}
 * @param maxMillis the latest modification time, or {@link Long#MAX_VALUE} if one is unknown
 */
@SuppressWarnings("ArrayRecordComponent")
public record MarkerSet(
    long[] keys, long[] fingerprints, long[] aliases, long minMillis, long maxMillis) {
  /** Describes the {@code markers} that a listing of the input of {@code spec} has found. */
  public static MarkerSet create(JobSpec spec, Collection<MarkerIdentity> markers) {
    LongStream.Builder aliases = LongStream.builder();
    LongSummaryStatistics times = new LongSummaryStatistics();
    for (MarkerIdentity marker : markers) {
      times.accept(Objects.requireNonNullElse(marker.modificationMillis(), Long.MAX_VALUE));
      if (!spec.input().contains("://")) {
        aliases.add(marker.computeFileFingerprint());
      }
      if (marker.realLocation() == null) {
        aliases.add(marker.computeFingerprint());
      }
    }
    return new MarkerSet(
        markers.stream().mapToLong(marker -> computeKey(spec, marker)).toArray(),
        spec.waitForInputSeconds() == null
            ? new long[0]
            : markers.stream().mapToLong(MarkerIdentity::computeFingerprint).toArray(),
        aliases.build().toArray(),
        times.getMin(),
        times.getMax());
  }

  /** The catalog stores these keys, so the function must not change. */
  private static long computeKey(JobSpec spec, MarkerIdentity marker) {
    return Hashing.hashLong(
        MarkerIdentity.hashText(Objects.requireNonNullElse(marker.realLocation(), spec.input())),
        marker.computeFileFingerprint());
  }
}
