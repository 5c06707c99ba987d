package com.bilwater.winnow.protocol.message;

import com.bilwater.winnow.core.input.MarkerIdentity;
import com.bilwater.winnow.core.job.JobSpec;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The catalog's part in the decision whether a job's input may be loaded.
 *
 * @param strict whether the job or the cluster has {@code strict-input}
 * @param lastListing whether an incomplete export refuses the job, instead of returning it to its
 *     wait
 * @param consumedExports the exports that cannot end the job's wait
 * @param replicaCount the larger of the job's and the cluster's {@code input-replicas}
 */
public record InputPolicy(
    boolean strict, boolean lastListing, List<ConsumedExport> consumedExports, int replicaCount) {
  public static final InputPolicy DEFAULT =
      new InputPolicy(false, true, List.of(), JobSpec.DEFAULT_INPUT_REPLICAS);

  /**
   * The markers of an export that a job has accepted.
   *
   * @param fingerprints sorted; see {@link MarkerIdentity#computeFingerprint}
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record ConsumedExport(long jobId, long[] fingerprints) {
    public boolean containsFingerprint(long fingerprint) {
      return Arrays.binarySearch(fingerprints, fingerprint) >= 0;
    }
  }

  /**
   * Returns what a job waits for if {@code marker} of {@code location} is consumed, or else null.
   */
  public @Nullable String describeConsumption(String location, MarkerIdentity marker) {
    long fingerprint = marker.computeFingerprint();
    return consumedExports.stream()
        .filter(export -> export.containsFingerprint(fingerprint))
        .findFirst()
        .map(
            export ->
                "a new %s of %s (job %d consumed the present one in another batch; --reuse-input accepts it)"
                    .formatted(MarkerIdentity.FILE_NAME, location, export.jobId()))
        .orElse(null);
  }
}
