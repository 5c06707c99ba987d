package com.bilwater.winnow.systemtest.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.cli.cluster.LoopbackPorts;
import com.bilwater.winnow.cli.console.ExitStatus;
import com.bilwater.winnow.cli.node.CoordinatorAddress;
import com.bilwater.winnow.client.WinnowClient;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.ClusterStatus;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.security.ClientCredentials;
import com.bilwater.winnow.server.node.ProcessInfo;
import com.bilwater.winnow.systemtest.cli.CommandRunner.Execution;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Deploys the archive with its configuration files and TLS, and runs both clients' examples. */
class DeploymentIT {
  @TempDir Path directory;
  private final List<Execution> nodes = new ArrayList<>();
  private final List<Execution> processes = new ArrayList<>();

  @AfterEach
  void stopProcesses() throws InterruptedException {
    processes.addAll(nodes);
    for (Execution execution : processes) {
      execution.process().destroyForcibly().waitFor();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"C", "xx_XX.UTF-8"})
  void readsNonAsciiPathInPosixOrMissingLocale(String locale) throws Exception {
    // The shell creates the file, because this JVM may run in that locale too.
    Files.writeString(
        directory.resolve("inspect.sh"),
        "echo 1,2 >zürich.csv && \"$WINNOW\" inspect msf --input zürich.csv");
    new CommandRunner(directory)
        .startProgram(
            Path.of("sh"),
            "inspect.sh",
            Map.of("LC_ALL", locale, "WINNOW", CommandRunner.WINNOW.toString()))
        .expectExit(0);
  }

  @Test
  void runsUploadedNightThroughRotationAndKeepsResultsThroughDrain() throws Exception {
    CommandRunner runner = CommandRunner.create(directory);
    String release = "winnow-" + ProcessInfo.getVersion();
    Files.copy(
        CommandRunner.REPOSITORY.resolve("target", release + ".tar.gz"),
        directory.resolve("archive.tar.gz"));
    runner.startProgram(Path.of("tar"), "-xzf archive.tar.gz", Map.of()).expectExit(0);
    Path home = directory.resolve(release);
    Path winnow = home.resolve("bin/winnow");
    runner.startProgram(winnow, "credentials create credentials", Map.of()).expectExit(0);
    assertThat(directory.resolve("cache"))
        .isDirectoryRecursivelyContaining(
            path -> path.toString().endsWith(".jsa") && path.toFile().length() > 0);

    copyClientFiles("credentials", "client");
    copyClientFiles("credentials", "old-client");

    CoordinatorAddress address = startNodes(runner, winnow, release);
    WinnowClient client =
        new WinnowClient(
            List.of(URI.create(address.getUrl(true))),
            ClientCredentials.load(directory.resolve("client")),
            Duration.ofMinutes(2));
    CommandRunner.waitUntil(
        () ->
            client.getClusterStatus().nodes().stream()
                    .filter(node -> node.state().equals("UP"))
                    .count()
                == nodes.size());
    assertThat(client.getClusterStatus().nodes())
        .extracting(ClusterStatus.Node::pid)
        .containsExactlyInAnyOrderElementsOf(
            nodes.stream().map(node -> node.process().pid()).toList());

    Map<String, String> environment =
        Map.of(
            "WINNOW_CLUSTER",
            address.getUrl(true),
            "WINNOW_CREDENTIALS",
            "client",
            "PYTHONPATH",
            home.resolve("python").toString());
    Path export = writeNight();
    Execution python =
        runner.startProgram(
            home.resolve("python/examples/nightly.py"),
            "night.json results 2030-01-01",
            environment);
    Execution java =
        runner.startProgram(
            Path.of(System.getProperty("java.home"), "bin/java"),
            "--enable-native-access=ALL-UNNAMED -cp %1$s/lib/* %1$s/examples/java/example/PlaceCaches.java examples/viewers java-results 2030-01-01"
                .formatted(release),
            environment);
    processes.addAll(List.of(python, java));
    CommandRunner.waitUntil(() -> client.listJobs().size() == 4);

    rotateCredentials(runner, winnow, environment, client);
    Files.createFile(export.resolve("_SUCCESS"));
    Files.createFile(directory.resolve("examples/viewers/_SUCCESS"));

    python.expectExit(0);
    java.expectExit(0);
    runner.runWinnow(0, "verify-batch night.json --results results/2030-01-01");
    assertThat(directory.resolve("results/2030-01-01/backbone.components.csv")).exists();
    runner.runWinnow(
        0,
        "verify kmeans --input examples/viewers --k 25 --list-assignments --result"
            + " java-results/caches.csv");

    assertThat(runner.startProgram(winnow, "cluster check", environment).expectExit(0).readStdout())
        .contains("0 absent or corrupt", "Every result has its full replication");
    assertThat(
            runner.startProgram(winnow, "cluster drain w3", environment).expectExit(0).readStdout())
        .contains("DRAINED");
    nodes.getLast().process().destroy();
    nodes.getLast().expectExit(143);
    runner.startProgram(winnow, "cluster remove w3", environment).expectExit(0);
    assertThat(client.listJobs("night-2030-01-01")).hasSize(3);
    for (JobStatus job : client.listJobs("night-2030-01-01")) {
      client.downloadResult(job, directory.resolve("copy.csv"));
      assertThat(directory.resolve("copy.csv"))
          .hasSameBinaryContentAs(directory.resolve("results/2030-01-01", job.name() + ".csv"));
    }
  }

  private CoordinatorAddress startNodes(CommandRunner runner, Path winnow, String release)
      throws IOException {
    CoordinatorAddress address = LoopbackPorts.selectAddresses(1).getFirst();
    String template =
        "%1$s --config "
            + release
            + "/conf/%1$s.conf --bind 127.0.0.1 --tls --credentials credentials --memory 256m"
            + " --coordinators "
            + address.getNodeAddress()
            + " --data-directory %2$s";
    nodes.add(
        runner.startProgram(
            winnow,
            template.formatted("coordinator", "c0") + " --max-input-fraction 1",
            // Machine-wide options that log to standard output and select another collector.
            Map.of("JAVA_TOOL_OPTIONS", "-Xlog:gc -XX:+UseG1GC")));
    for (String id : List.of("w0", "w1", "w2", "w3")) {
      nodes.add(
          runner.startProgram(
              winnow,
              (template + " --id %2$s --machine-id %2$s --port 0 --http-port 0 --warm-up=false")
                  .formatted("worker", id),
              Map.of()));
    }
    return address;
  }

  /** Writes a manifest, and returns the nested directory that its first job waits for. */
  private Path writeNight() throws IOException {
    Path export = Files.createDirectories(directory.resolve("export/day=1")).getParent();
    Files.copy(directory.resolve("examples/links.csv"), export.resolve("day=1/links.csv"));
    Files.writeString(directory.resolve("centers.csv"), "latitude,longitude\n50,10\n-30,140\n");
    Files.writeString(
        directory.resolve("night.json"),
        """
        {"jobs": [
          {"name": "backbone", "type": "msf", "input": "export", "wait_for_input": "10m", "list_components": true},
          {"name": "backups", "type": "matching", "input": "examples/site-*.csv", "timeout": "10m",
           "task_memory": "48m", "list_unmatched": true},
          {"name": "caches", "type": "kmeans", "input": "examples/viewers", "k": 2, "initial_centers": "centers.csv"}]}
        """);
    return export;
  }

  /** Follows the documented procedure while jobs run, and checks that the old files are refused. */
  private void rotateCredentials(
      CommandRunner runner, Path winnow, Map<String, String> environment, WinnowClient client)
      throws Exception {
    AtomicBoolean rotating = new AtomicBoolean(true);
    JobSpec spec =
        JobSpec.builder("msf", directory.resolve("examples/links.csv").toString()).build();
    FutureTask<Set<String>> digests =
        new FutureTask<>(
            () -> {
              Set<String> results = new HashSet<>();
              do {
                String id =
                    client.submitJob(UUID.randomUUID().toString(), spec, false, _ -> {}).id();
                JobStatus job = client.waitForJob(id, null, _ -> {});
                assertThat(job.reason()).isNull();
                client.downloadResult(job, directory.resolve("forest.csv"));
                results.add(job.result().digest());
                client.deleteJob(id);
              } while (rotating.get());
              return results;
            });
    Thread.startVirtualThread(digests);
    String check = "credentials check credentials --timeout 2m";
    try {
      runner.startProgram(winnow, "credentials rotate credentials", environment).expectExit(0);
      runner.startProgram(winnow, check, environment).expectExit(0);
      copyClientFiles("credentials/next", "client");
      runner.startProgram(winnow, "credentials promote credentials", environment).expectExit(0);
      runner.startProgram(winnow, check, environment).expectExit(0);
      copyClientFiles("credentials", "client");
    } finally {
      rotating.set(false);
    }
    assertThat(digests.get()).hasSize(1);

    String list = "list --credentials old-client --retry-timeout 0 --json";
    assertThat(
            runner
                .startProgram(winnow, list, environment)
                .expectExit(ExitStatus.UNREACHABLE)
                .readStdout())
        .contains("copy the cluster's current ca.pem");
    Files.copy(
        directory.resolve("client/ca.pem"),
        directory.resolve("old-client/ca.pem"),
        StandardCopyOption.REPLACE_EXISTING);
    assertThat(runner.startProgram(winnow, list, environment).expectExit(1).readStdout())
        .contains("UNAUTHENTICATED");
  }

  private void copyClientFiles(String source, String target) throws IOException {
    for (String name : List.of("client.token", "ca.pem")) {
      Files.copy(
          directory.resolve(source, name),
          Files.createDirectories(directory.resolve(target)).resolve(name),
          StandardCopyOption.REPLACE_EXISTING);
    }
  }
}
