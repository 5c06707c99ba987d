package com.bilwater.winnow.bench.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.bench.cli.CommandRunner.Execution;
import com.bilwater.winnow.cli.cluster.LoopbackPorts;
import com.bilwater.winnow.cli.node.CoordinatorAddress;
import com.bilwater.winnow.client.WinnowClient;
import com.bilwater.winnow.protocol.api.ClusterStatus;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.security.ClientCredentials;
import com.bilwater.winnow.server.node.ProcessInfo;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Deploys the archive with its configuration files and TLS, and runs a night from Python. */
class DeploymentIT {
  @TempDir Path directory;
  private final List<Execution> nodes = new ArrayList<>();

  @AfterEach
  void stopNodes() throws InterruptedException {
    for (Execution node : nodes) {
      node.process().destroyForcibly().waitFor();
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
  void runsUploadedNightAndKeepsResultsThroughDrain() throws Exception {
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
    WinnowClient client =
        new WinnowClient(
            List.of(URI.create(address.getUrl(true))),
            ClientCredentials.load(directory.resolve("credentials")),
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
            "credentials",
            "PYTHONPATH",
            home.resolve("python").toString());
    Path manifest = directory.resolve("examples/night.json");
    Files.writeString(
        manifest, Files.readString(manifest).replace("\"type\"", "\"timeout\": \"10m\", \"type\""));
    runner
        .startProgram(
            home.resolve("python/examples/nightly.py"),
            "examples/night.json results 2030-01-01",
            environment)
        .expectExit(0);
    runner.runWinnow(0, "verify-batch examples/night.json --results results/2030-01-01");

    assertThat(runner.startProgram(winnow, "cluster check", environment).expectExit(0).readStdout())
        .contains("0 absent or corrupt", "Every result has its full replication");
    assertThat(
            runner.startProgram(winnow, "cluster drain w3", environment).expectExit(0).readStdout())
        .contains("DRAINED");
    nodes.getLast().process().destroy();
    nodes.getLast().expectExit(143);
    runner.startProgram(winnow, "cluster remove w3", environment).expectExit(0);
    assertThat(client.listJobs()).hasSize(3);
    for (JobStatus job : client.listJobs()) {
      client.downloadResult(job, directory.resolve("copy.csv"));
      assertThat(directory.resolve("copy.csv"))
          .hasSameBinaryContentAs(directory.resolve("results/2030-01-01", job.name() + ".csv"));
    }
  }
}
