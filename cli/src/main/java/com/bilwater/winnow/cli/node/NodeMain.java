package com.bilwater.winnow.cli.node;

import com.bilwater.winnow.cli.console.ExitStatus;
import com.bilwater.winnow.cli.console.Failures;
import com.bilwater.winnow.cli.options.Algorithms;
import com.bilwater.winnow.cli.options.BatchManifest;
import com.bilwater.winnow.core.memory.HeapAccount;
import com.bilwater.winnow.core.memory.HeapUse;
import com.bilwater.winnow.core.memory.JvmHugePages;
import com.bilwater.winnow.core.memory.JvmImagePages;
import com.bilwater.winnow.core.round.AlgorithmRegistry;
import com.bilwater.winnow.server.coordinator.CoordinatorConfiguration;
import com.bilwater.winnow.server.coordinator.CoordinatorNode;
import com.bilwater.winnow.server.node.ConfigurationRejectedException;
import com.bilwater.winnow.server.worker.WorkerConfiguration;
import com.bilwater.winnow.server.worker.WorkerNode;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The entry point of a node's JVM. Its arguments are the role and {@code key=value} settings. */
public final class NodeMain {
  /** If this environment variable is set, the node halts when its standard input is closed. */
  public static final String EXIT_WITH_PARENT_VARIABLE = "WINNOW_EXIT_WITH_PARENT";

  /** Keeps a restarted coordinator's warm-up from competing with its election and log replay. */
  private static final long RESTART_WARM_UP_DELAY_SECONDS = 30;

  private NodeMain() {}

  public static void main(String[] arguments) {
    Thread.setDefaultUncaughtExceptionHandler(
        new ThreadFailureHandler(() -> Runtime.getRuntime().halt(ExitStatus.FAILURE)));
    if (System.getenv(EXIT_WITH_PARENT_VARIABLE) != null) {
      Thread.ofPlatform().name("parent-monitor").daemon().start(NodeMain::haltAtEndOfInput);
    }
    try {
      NodeSettings settings =
          new NodeSettings(NodeRole.valueOf(arguments[0].toUpperCase(Locale.ROOT)));
      Arrays.stream(arguments).skip(1).forEach(settings::applyAssignment);
      configureLogging(NodeConfigurations.getLogLevel(settings));
      runNode(settings);
    } catch (IOException | InterruptedException | RuntimeException e) {
      int status = Failures.reportFailure(e, false);
      // A restart cannot correct a setting that the cluster rejects.
      System.exit(e instanceof ConfigurationRejectedException ? ExitStatus.USAGE : status);
    }
  }

  /**
   * Nodes recover from a kill at any point, so SIGTERM closes nothing. A worker only announces it.
   */
  private static void runNode(NodeSettings settings) throws IOException, InterruptedException {
    if (settings.getRole() == NodeRole.WORKER) {
      WorkerConfiguration configuration = NodeConfigurations.configureWorker(settings);
      AlgorithmRegistry algorithms = Algorithms.createRegistry();
      // Jobs may be waiting for a restarted worker, as all do after a power loss.
      if (configuration.warmUpEnabled() && !WorkerNode.isRestart(configuration.dataDirectory())) {
        WorkerWarmUp.compileHotPaths(configuration, algorithms);
      }
      WorkerNode node = WorkerNode.start(configuration, algorithms);
      if (configuration.createMemoryBudget().reserveScarce()) {
        JvmImagePages.releasePages();
        JvmHugePages.collapseResidentPages();
      }
      Runtime.getRuntime().addShutdownHook(new Thread(node::announceShutdown, "shutdown"));
      node.awaitTermination();
    } else {
      CoordinatorConfiguration configuration = NodeConfigurations.configureCoordinator(settings);
      var _ = HeapAccount.getInstance().reserveBytes(HeapUse.CATALOG, Long.MAX_VALUE);
      boolean restart = CoordinatorNode.isRestart(configuration.dataDirectory());
      CoordinatorNode node =
          CoordinatorNode.start(
              configuration, Algorithms.createRegistry(), BatchManifest::parseEntry);
      if (configuration.tlsEnabled()) {
        Path credentialsDirectory = settings.getValue(NodeOption.CREDENTIALS, Path::of);
        CompletableFuture.delayedExecutor(
                restart ? RESTART_WARM_UP_DELAY_SECONDS : 0,
                TimeUnit.SECONDS,
                Thread.ofPlatform().name("handshake-warm-up").daemon()::start)
            .execute(
                () -> HandshakeWarmUp.runHandshakes(credentialsDirectory, NodeRole.COORDINATOR));
      }
      node.awaitTermination();
    }
  }

  private static void configureLogging(String level) {
    Map.of(
            "defaultLogLevel",
            "warn",
            "log.org.apache.ratis",
            "error",
            "log.com.bilwater.winnow",
            level,
            "showDateTime",
            "true",
            "dateTimeFormat",
            "yyyy-MM-dd'T'HH:mm:ss.SSSXXX",
            "showShortLogName",
            "true",
            "showThreadName",
            "false")
        .forEach(
            (key, value) ->
                System.getProperties().putIfAbsent("org.slf4j.simpleLogger." + key, value));
  }

  private static void haltAtEndOfInput() {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      Runtime.getRuntime().halt(ExitStatus.FAILURE);
    }
  }
}
