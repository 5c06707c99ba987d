package com.bilwater.winnow.systemtest.faults;

import com.bilwater.winnow.core.job.InputOptions;
import com.bilwater.winnow.core.job.JobSpec;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Leaves finished and running jobs of an earlier release on the disks, and upgrades the nodes. */
final class ReleaseUpgrade {
  private static final int MAX_JOB_COUNT = 3;

  private final FaultCluster cluster;
  private final Path launcher;
  private final Path directory;

  /**
   * A job that the earlier release has accepted.
   *
   * @param earlierDigest of that release's result for the same input, options and seed
   * @param finished whether that release has published the result
   */
  record InheritedJob(JobSpec spec, String jobId, String earlierDigest, boolean finished) {}

  ReleaseUpgrade(FaultCluster cluster, Path releaseDirectory, Path directory) throws IOException {
    this.cluster = cluster;
    this.directory = Files.createDirectories(directory);
    launcher = releaseDirectory.resolve("bin/winnow").toAbsolutePath();
  }

  /**
   * Replaces the cluster with an empty one of the earlier release. That runs some of {@code jobs}
   * to their end, and is killed once it has accepted them again. Returns without waiting for the
   * nodes of the current release.
   */
  List<InheritedJob> runUpgrade(List<JobSpec> jobs) throws Exception {
    FaultCluster.killNodes(cluster.getNodes());
    for (NodeProcess node : cluster.getNodes()) {
      cluster.eraseDisk(node);
    }
    startNodes(launcher);
    Polling.waitUntil("the earlier release is up", this::isEveryNodeUp);
    List<JobSpec> plainJobs =
        jobs.stream().filter(ReleaseUpgrade::isPlain).limit(MAX_JOB_COUNT).toList();
    List<JsonObject> finishedJobs = submitJobs(plainJobs, "finished");
    List<InheritedJob> inheritedJobs = new ArrayList<>();
    for (int index = 0; index < plainJobs.size(); index++) {
      String jobId = finishedJobs.get(index).get("id").getAsString();
      JsonObject result = runClient(List.of("wait", jobId)).getAsJsonObject("result");
      inheritedJobs.add(
          new InheritedJob(plainJobs.get(index), jobId, result.get("digest").getAsString(), true));
    }
    List<JsonObject> runningJobs = submitJobs(plainJobs, "running");
    FaultCluster.killNodes(cluster.getNodes());
    for (int index = 0; index < plainJobs.size(); index++) {
      inheritedJobs.add(
          new InheritedJob(
              plainJobs.get(index),
              runningJobs.get(index).get("id").getAsString(),
              inheritedJobs.get(index).earlierDigest(),
              false));
    }
    // An upgraded job repeats its rounds.
    var _ = cluster.getLog().drainLines();
    cluster.getLog().appendNote("upgrading with " + inheritedJobs.size() + " jobs");
    startNodes(null);
    return inheritedJobs;
  }

  private static boolean isPlain(JobSpec job) {
    return job.getSideInputs().isEmpty()
        && job.inputOptions().equals(InputOptions.DEFAULTS)
        && Set.of("k").containsAll(job.parameters().keySet());
  }

  private void startNodes(@Nullable Path nodeLauncher) throws IOException {
    for (NodeProcess node : cluster.getNodes()) {
      cluster.setLauncher(node, nodeLauncher);
      node.startProcess();
    }
  }

  private boolean isEveryNodeUp() throws IOException, InterruptedException {
    return runClient(List.of("cluster", "status")).getAsJsonArray("nodes").asList().stream()
            .filter(node -> node.getAsJsonObject().get("state").getAsString().equals("UP"))
            .count()
        == cluster.getNodes().size();
  }

  /** Submits {@code jobs} concurrently, and deletes each source when its job is accepted. */
  private List<JsonObject> submitJobs(List<JobSpec> jobs, String label) throws Exception {
    List<Callable<JsonObject>> clients = new ArrayList<>();
    Path linkDirectory = Files.createDirectories(directory.resolve(label));
    for (JobSpec job : jobs) {
      JobSpec spec = Workload.linkInput(job, linkDirectory);
      List<String> arguments =
          new ArrayList<>(
              List.of(
                  "submit",
                  spec.type(),
                  "--name=" + spec.name(),
                  "--input=" + spec.input(),
                  "--seed=" + spec.seed()));
      spec.parameters().forEach((key, value) -> arguments.add("--" + key + "=" + value));
      if (spec.output() != null) {
        arguments.add("--output=" + spec.output().replace(".csv", "-" + label + ".csv"));
      }
      clients.add(
          () -> {
            JsonObject status = runClient(arguments);
            Workload.deleteInput(spec);
            return status;
          });
    }
    List<JsonObject> statuses = new ArrayList<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<JsonObject> status : executor.invokeAll(clients)) {
        statuses.add(status.get());
      }
    }
    return statuses;
  }

  /** Runs the earlier release's client, because clients reject another major version. */
  private JsonObject runClient(List<String> arguments) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(launcher.toString()));
    command.addAll(arguments);
    command.addAll(
        List.of(
            "--json",
            "--retry-timeout=" + Polling.TIMEOUT.toSeconds() + "s",
            "--credentials=" + cluster.getCredentialsDirectory(),
            cluster.getAccess().coordinatorUrls().stream()
                .map(URI::toString)
                .collect(Collectors.joining(",", "--cluster=", ""))));
    Path errorFile = directory.resolve("client.log");
    Process client =
        new ProcessBuilder(command)
            .redirectError(ProcessBuilder.Redirect.appendTo(errorFile.toFile()))
            .start();
    String output = client.inputReader().readAllAsString();
    if (client.waitFor() != 0) {
      throw new IOException("%s failed with %s; see %s".formatted(command, output, errorFile));
    }
    return JsonParser.parseString(output).getAsJsonObject();
  }
}
