package com.bilwater.winnow.systemtest.faults;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.client.WinnowClient;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Gives each job the smallest input fraction with which the cluster promises to run it. */
final class SmallestFractions {
  /** Holds the input's two replicas, so that the job is loaded and reaches admission. */
  private static final double PROBED_INPUT_COPIES = 3.5;

  private static final Pattern REMEDY = Pattern.compile("--max-input-fraction ([0-9.]+) \\(on a");

  private SmallestFractions() {}

  /** Submits each job with a very small fraction, and returns it with that of the refusal. */
  static List<JobSpec> applyRemedies(FaultCluster cluster, List<JobSpec> jobs)
      throws IOException, InterruptedException {
    WinnowClient client = cluster.getAccess().createClient(Polling.TIMEOUT);
    double probedFraction =
        PROBED_INPUT_COPIES
            / cluster.getWorkers().stream().map(NodeProcess::getLocation).distinct().count();
    List<JobSpec> cappedJobs = new ArrayList<>();
    for (JobSpec job : jobs) {
      JobSpec probe = job.toBuilder().maxInputFraction(Math.min(1, probedFraction)).build();
      JobStatus status = client.submitJob(UUID.randomUUID().toString(), probe, false, _ -> {});
      if (status.state() == JobState.REFUSED) {
        String message = requireNonNull(status.reason()).message();
        Matcher remedy = REMEDY.matcher(message);
        if (!remedy.find()) {
          throw new IOException("The refusal of " + job.name() + " names no fraction: " + message);
        }
        probe = job.toBuilder().maxInputFraction(Double.parseDouble(remedy.group(1))).build();
      } else {
        var _ = client.cancelJob(status.id());
      }
      client.deleteJob(status.id());
      cappedJobs.add(probe);
    }
    return cappedJobs;
  }
}
