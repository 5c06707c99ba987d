package com.bilwater.winnow.cli.cluster;

import com.bilwater.winnow.cli.console.ExitStatus;
import com.bilwater.winnow.cli.console.OutputOptions;
import com.bilwater.winnow.cli.console.TextTable;
import com.bilwater.winnow.cli.console.Units;
import com.bilwater.winnow.cli.console.UsageException;
import com.bilwater.winnow.client.WinnowClient;
import com.bilwater.winnow.protocol.api.ClusterStatus;
import com.bilwater.winnow.protocol.api.RecoveryOutcome;
import com.bilwater.winnow.protocol.api.WorkerSelector;
import com.bilwater.winnow.server.coordinator.BackupReplacement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code winnow cluster}. */
@Command(
    name = "cluster",
    description = "Start, inspect, check, configure, back up, resume, drain and stop clusters.",
    subcommands = {
      ClusterUpCommand.class,
      ClusterCheckCommand.class,
      PurgeQuarantineCommand.class,
      ClusterConfigureCommand.class,
      ClusterResumeCommand.class
    })
public final class ClusterCommand {
  private static final Duration STOP_GRACE_PERIOD = Duration.ofSeconds(5);
  private static final int DRAIN_POLL_MILLIS = 250;

  /** Selects one worker, a rack or a zone. */
  static final class WorkerOptions {
    @Parameters(paramLabel = "WORKER", arity = "0..1", description = "A worker id.")
    private @Nullable String workerId;

    @Option(names = "--rack", paramLabel = "NAME", description = "Select every worker of a rack.")
    private @Nullable String rack;

    @Option(names = "--zone", paramLabel = "NAME", description = "Select every worker of a zone.")
    private @Nullable String zone;

    WorkerSelector getSelector() {
      WorkerSelector selector = new WorkerSelector(workerId, rack, zone);
      if (!selector.isValid()) {
        throw new UsageException("Give exactly one of a WORKER id, --rack NAME and --zone NAME");
      }
      return selector;
    }
  }

  @Command(name = "status", description = "Show the nodes of a cluster.")
  void showStatus(
      @Parameters(paramLabel = "C", arity = "0..1", description = "The same as --cluster.")
          @Nullable String cluster,
      @Mixin ConnectionOptions connection,
      @Mixin OutputOptions output)
      throws IOException, InterruptedException {
    if (cluster != null) {
      connection.setCluster(cluster);
    }
    printStatus(connection.createClient().inspectCluster(), output);
  }

  @Command(name = "down", description = "Stop the nodes of a local cluster and keep its data.")
  void stopCluster(
      @Parameters(paramLabel = "DIRECTORY", description = "The cluster's directory.")
          Path directory)
      throws IOException, InterruptedException {
    LocalCluster cluster = LocalCluster.open(directory);
    int runningCount = cluster.listRunningNodes().size();
    cluster.stopNodes(STOP_GRACE_PERIOD);
    System.out.println("Stopped " + runningCount + " nodes; their data remains in " + directory);
  }

  @Command(
      name = "backup",
      description = "Save the catalog of jobs, results and workers.",
      footer = {
        "%nFILE is replaced only by a download that matches its checksum. The command does not"
            + " replace a backup of another catalog, one with changes that the coordinators lack,"
            + " or a file that it cannot read. It fails while the cluster has stopped for a loss."
      })
  void saveBackup(
      @Parameters(paramLabel = "FILE", description = "The input of 'winnow coordinator --restore'.")
          Path file,
      @Mixin ConnectionOptions connection)
      throws IOException, InterruptedException {
    connection
        .createClient()
        .downloadBackup(file, download -> BackupReplacement.checkReplacement(download, file));
    System.out.println("Saved " + Units.formatSize(Files.size(file)) + " to " + file);
  }

  @Command(
      name = "recover",
      description = "Continue after a majority of the coordinators has lost its data.")
  void recoverCluster(
      @Option(
              names = "--accept-data-loss",
              required = true,
              description = "Confirmed jobs and results may be gone, and unfinished jobs end.")
          boolean accepted,
      @Mixin ConnectionOptions connection,
      @Mixin OutputOptions output)
      throws IOException, InterruptedException {
    if (!accepted) {
      throw new UsageException("A recovery requires --accept-data-loss");
    }
    WinnowClient client = connection.createClient();
    RecoveryOutcome outcome = client.recoverCluster();
    // Returns once there is a leader.
    client.getClusterStatus();
    output.printResult(
        outcome,
        () ->
            outcome.recovered()
                ? "Recovered. Check 'winnow list', and submit missing and unfinished jobs again"
                : "The cluster shows no loss of data; nothing was changed");
  }

  @Command(
      name = "confirm-workers",
      description =
          "Allow worker:// inputs after a restore, a recovery or a changed disk, once every worker"
              + " is listed with its parts.")
  void confirmWorkers(
      @Option(
              names = "--changed-disks",
              description =
                  "State that no part of a changed disk is missing. Required only if a disk has"
                      + " changed and a restore or recovery is unconfirmed too.")
          boolean changedDisksConfirmed,
      @Mixin ConnectionOptions connection)
      throws IOException, InterruptedException {
    connection.createClient().confirmWorkers(changedDisksConfirmed);
    System.out.println(
        "worker:// inputs are read from the workers that 'winnow cluster status' lists");
  }

  @Command(
      name = "drain",
      description = "Move work and blocks off workers, and wait until they can be stopped.",
      footer = {
        "%nA worker is DRAINED when no result or unfinished job has a block on it, it runs nothing,"
            + " and every job from before the drain has finished, except one that was still waiting"
            + " for its input and reads no worker:// path.",
        "%nA draining worker gets no new work, also after a restart, with three exceptions. It"
            + " loads its own worker:// parts until it is removed. A job from before the drain uses"
            + " it after 3 s without enough workers or disk space. It hosts the drivers of accepted"
            + " jobs if no other worker is up."
      })
  int drainWorkers(
      @Mixin WorkerOptions workers,
      @Option(
              names = "--timeout",
              paramLabel = "DURATION",
              defaultValue = "1h",
              converter = Units.DurationConverter.class,
              description = "Exit with status 4 if still draining after this time. Default: 1h.")
          Duration timeout,
      @Mixin ConnectionOptions connection,
      @Mixin OutputOptions output)
      throws IOException, InterruptedException {
    WorkerSelector selector = workers.getSelector();
    WinnowClient client = connection.createClient();
    ClusterStatus status = client.updateWorkers("drain", selector);
    Set<String> workerIds =
        status.nodes().stream().map(ClusterStatus.Node::id).collect(Collectors.toSet());
    System.err.println("Draining " + workerIds.size() + " workers");
    long startNanos = System.nanoTime();
    while (isDraining(status) && System.nanoTime() - startNanos < timeout.toNanos()) {
      Thread.sleep(DRAIN_POLL_MILLIS);
      ClusterStatus cluster = client.getClusterStatus();
      status =
          new ClusterStatus(
              cluster.nodes().stream().filter(node -> workerIds.contains(node.id())).toList(),
              cluster.maxInputFraction(),
              cluster.underReplicatedBlockCount());
    }
    printStatus(status, output);
    if (isDraining(status)) {
      return ExitStatus.STILL_RUNNING;
    }
    return status.nodes().stream().allMatch(node -> node.state().equals("DRAINED"))
        ? ExitStatus.SUCCESS
        : ExitStatus.FAILURE;
  }

  @Command(name = "undrain", description = "Return drained workers to service.")
  void undrainWorkers(
      @Mixin WorkerOptions workers,
      @Mixin ConnectionOptions connection,
      @Mixin OutputOptions output)
      throws IOException, InterruptedException {
    printStatus(connection.createClient().updateWorkers("undrain", workers.getSelector()), output);
  }

  @Command(
      name = "remove",
      description = "Remove drained or dead workers from the membership.",
      footer = {"%nA removed worker joins again when it is restarted."})
  void removeWorkers(
      @Mixin WorkerOptions workers,
      @Mixin ConnectionOptions connection,
      @Mixin OutputOptions output)
      throws IOException, InterruptedException {
    ClusterStatus removed =
        connection.createClient().updateWorkers("remove", workers.getSelector());
    output.printResult(
        removed, () -> "Removed " + removed.nodes().stream().map(ClusterStatus.Node::id).toList());
  }

  private static boolean isDraining(ClusterStatus status) {
    return status.nodes().stream().anyMatch(node -> node.state().equals("DRAINING"));
  }

  private static void printStatus(ClusterStatus status, OutputOptions output) {
    output.printResult(
        status,
        () -> {
          TextTable table =
              new TextTable(
                  "NODE",
                  "STATE",
                  "ADDRESS",
                  "RACK",
                  "ZONE",
                  "VERSION",
                  ">PID",
                  ">PEAK RSS",
                  ">BUDGET",
                  ">STORED",
                  ">FREE DISK",
                  ">HEARTBEAT",
                  "REASON");
          for (ClusterStatus.Node node : status.nodes()) {
            table.addRow(
                node.id(),
                node.state() + (node.leader() ? " (leader)" : ""),
                node.address(),
                node.rack(),
                node.zone(),
                node.version(),
                Long.toString(node.pid()),
                Units.formatSize(node.peakResidentBytes()),
                Units.formatSize(node.memoryBytes()),
                Units.formatSize(node.storedBytes()),
                Units.formatSize(node.freeDiskBytes()),
                node.heartbeatAgeSeconds() < 0
                    ? ""
                    : Units.formatSeconds(node.heartbeatAgeSeconds()),
                Objects.requireNonNullElse(node.reason(), ""));
          }
          long upCount = status.nodes().stream().filter(node -> node.state().equals("UP")).count();
          return "%s%d of %d nodes up; input fraction %s; %d under-replicated blocks"
              .formatted(
                  table,
                  upCount,
                  status.nodes().size(),
                  Units.formatDecimal(status.maxInputFraction(), 3),
                  status.underReplicatedBlockCount());
        });
  }
}
