package com.bilwater.winnow.client;

import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.LocalInputFiles;
import com.bilwater.winnow.core.job.SuccessMarker;
import com.bilwater.winnow.protocol.api.UploadOffer;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lists the local files that a job's client offers to upload. */
final class OfferLister {
  /** How long the workers have to find a marker beside files that the client cannot list. */
  private static final Duration WORKER_TIMEOUT = Duration.ofSeconds(15);

  private final JobSpec spec;
  private final boolean forced;
  private @Nullable Long firstFailureNanos;

  OfferLister(JobSpec spec, boolean forced) {
    this.spec = spec;
    this.forced = forced;
  }

  /**
   * Returns the offer, or null if there is nothing to offer. Until a required marker exists, a
   * forced offer has no files, which keeps the job waiting for this client.
   *
   * @throws WinnowException if repeated calls have found the marker but no valid input
   */
  @Nullable UploadOffer findOffer() {
    if (spec.input().contains("://")) {
      return null;
    }
    if (spec.waitForInputSeconds() != null && !hasMarker()) {
      return forced ? new UploadOffer(List.of(), List.of(), true) : null;
    }
    try {
      return new UploadOffer(
          LocalInputFiles.listFiles(spec.input()),
          spec.sideInput() == null ? List.of() : LocalInputFiles.listFiles(spec.sideInput()),
          forced);
    } catch (WinnowException failure) {
      // The workers may see the input; otherwise the driver refuses the job with the reason.
      if (firstFailureNanos == null) {
        firstFailureNanos = System.nanoTime();
      } else if (System.nanoTime() - firstFailureNanos > WORKER_TIMEOUT.toNanos()) {
        throw failure;
      }
      return null;
    }
  }

  private boolean hasMarker() {
    try {
      return Files.exists(SuccessMarker.resolvePath(Path.of(spec.input())));
    } catch (InvalidPathException _) {
      return false;
    }
  }
}
