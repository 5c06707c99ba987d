package com.bilwater.winnow.protocol.message;

import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.UploadOffer;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a driver needs to start or resume a job.
 *
 * @param algorithmVersion the version that the job was pinned to at submission
 * @param maxInputFraction the job's own fraction, or else the cluster's
 * @param upload the files that the client sees and offers to upload, if any
 * @param manifests none before acceptance; then the input's, that of any changed limits, and one
 *     for each committed round
 * @param listingsByLocation the worker parts that earlier drivers found; empty after acceptance
 * @param export set if the result is published, and remains to be written to the output
 * @param stoppedWorkers the record counts that earlier drivers have logged
 * @param submittedAtMillis the leader's wall-clock time at submission
 * @param acceptedSize what the catalog has logged at acceptance, or null before it
 * @param shareGroupId equal for the jobs of one batch, which get one share of a worker together
 * @param startMillis the cluster time of the submission, or at which the wait for input ended
 */
public record JobAssignment(
    JobLease lease,
    JobSpec spec,
    int algorithmVersion,
    double maxInputFraction,
    @Nullable UploadOffer upload,
    List<ManifestPointer> manifests,
    JobCounters counters,
    Map<String, ListingDigest> listingsByLocation,
    CatalogMessage.@Nullable PublishedResult export,
    List<StoppedWorker> stoppedWorkers,
    long submittedAtMillis,
    InputPolicy inputPolicy,
    @Nullable InputSize acceptedSize,
    long shareGroupId,
    long startMillis) {

  /** The bytes and the rows of a job's source files. */
  public record InputSize(long byteCount, long rowCount) {}

  /** Creates an assignment with the default input policy. */
  public JobAssignment(
      JobLease lease,
      JobSpec spec,
      int algorithmVersion,
      double maxInputFraction,
      @Nullable UploadOffer upload,
      List<ManifestPointer> manifests,
      JobCounters counters,
      Map<String, ListingDigest> listingsByLocation,
      CatalogMessage.@Nullable PublishedResult export,
      List<StoppedWorker> stoppedWorkers,
      long submittedAtMillis) {
    this(
        lease,
        spec,
        algorithmVersion,
        maxInputFraction,
        upload,
        manifests,
        counters,
        listingsByLocation,
        export,
        stoppedWorkers,
        submittedAtMillis,
        InputPolicy.DEFAULT,
        null,
        lease.jobId(),
        0);
  }

  /** Returns a copy that a driver can keep for the whole job without retaining the listing. */
  public JobAssignment withoutUpload() {
    return new JobAssignment(
        lease,
        spec,
        algorithmVersion,
        maxInputFraction,
        null,
        manifests,
        counters,
        listingsByLocation,
        export,
        stoppedWorkers,
        submittedAtMillis,
        inputPolicy,
        acceptedSize,
        shareGroupId,
        startMillis);
  }
}
