package com.bilwater.winnow.cli.node;

import com.bilwater.winnow.cli.console.Units;
import com.bilwater.winnow.cli.console.UsageException;
import com.bilwater.winnow.protocol.security.CipherCompilerOptions;
import com.bilwater.winnow.server.http.HttpEndpoint;
import com.bilwater.winnow.server.worker.CrashRecord;
import com.bilwater.winnow.server.worker.WorkerConfiguration;
import com.bilwater.winnow.server.worker.memory.MemoryBudget;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Builds the command that starts a node's JVM, with the JVM options that its memory budget implies.
 */
public final class NodeCommandLine {
  /** The smallest budget within which Raft and the HTTP server fit. */
  public static final long MIN_COORDINATOR_MEMORY_BYTES = 256L << 20;

  private static final List<String> CRYPTOGRAPHY_PACKAGES =
      List.of(
          "com.sun.crypto",
          "sun.security.provider",
          "org.bouncycastle.crypto",
          "org.bouncycastle.math");

  private NodeCommandLine() {}

  /** Validates {@code settings} and returns the program and its arguments. */
  public static List<String> createCommand(NodeSettings settings) throws IOException {
    var _ = NodeConfigurations.getLogLevel(settings);
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add(getProcessMarker(settings.getValue(NodeOption.DATA_DIRECTORY, Path::of)));
    if (settings.getRole() == NodeRole.WORKER) {
      WorkerConfiguration worker = NodeConfigurations.configureWorker(settings);
      MemoryBudget budget = worker.createMemoryBudget();
      command.addAll(budget.getJvmOptions());
      command.addAll(0, budget.listEnvironmentEntries());
      command.add(CrashRecord.JVM_OPTION);
      command.addFirst(CrashRecord.getEnvironmentEntry(worker.dataDirectory()));
    } else {
      var coordinator = NodeConfigurations.configureCoordinator(settings);
      command.addAll(getCoordinatorJvmOptions(coordinator.memoryBytes()));
      command.addAll(listCoordinatorCompilerOptions(coordinator.tlsEnabled()));
    }
    command.add("--enable-native-access=ALL-UNNAMED");
    command.add(HttpEndpoint.JVM_OPTION);
    command.add("--sun-misc-unsafe-memory-access=allow");
    String extraOptions = System.getenv().getOrDefault("WINNOW_NODE_JAVA_OPTIONS", "").strip();
    if (!extraOptions.isEmpty()) {
      command.addAll(List.of(extraOptions.split("\\s+")));
    }
    command.addAll(
        List.of("-cp", getClassPath(), NodeMain.class.getName(), settings.getRole().getLabel()));
    command.addAll(settings.listAssignments());
    // glibc would otherwise keep up to 8 heaps per core resident.
    command.addAll(0, List.of("env", "MALLOC_ARENA_MAX=2"));
    return command;
  }

  /** Returns the argument by which the process that owns {@code dataDirectory} is recognized. */
  public static String getProcessMarker(Path dataDirectory) {
    return "-Dwinnow.node=" + dataDirectory;
  }

  /** Prefers the launcher script's wildcard to its long expansion. */
  private static String getClassPath() {
    return System.getProperty("winnow.classPath", System.getProperty("java.class.path"));
  }

  /** A coordinator has no per-record code, so only cryptography justifies C2. */
  private static List<String> listCoordinatorCompilerOptions(boolean tlsEnabled) {
    List<String> options = new ArrayList<>(List.of("-XX:CompileThresholdScaling=0.5"));
    if (!tlsEnabled) {
      options.add("-XX:TieredStopAtLevel=1");
      return options;
    }
    // C2 rejects a method with this node limit at once, and C1 then compiles it without profiling.
    options.add("-XX:CompileCommand=quiet");
    options.add("-XX:CompileCommand=MaxNodeLimit,*::*,1");
    for (String name : CRYPTOGRAPHY_PACKAGES) {
      options.add("-XX:CompileCommand=MaxNodeLimit," + name + ".*::*,80000");
    }
    options.add("-XX:CompileCommand=MemLimit,*.*,10m~stop");
    options.addAll(CipherCompilerOptions.listOptions());
    return options;
  }

  private static List<String> getCoordinatorJvmOptions(long memoryBytes) {
    if (memoryBytes < MIN_COORDINATOR_MEMORY_BYTES) {
      throw new UsageException(
          "--memory is "
              + Units.formatSize(memoryBytes)
              + " but a coordinator requires at least 256m");
    }
    long surplusMebibytes = (memoryBytes - MIN_COORDINATOR_MEMORY_BYTES) >> 20;
    return List.of(
        "-Xmx" + (96 + surplusMebibytes * 3 / 4) + "m",
        "-Xmn" + (16 + surplusMebibytes / 8) + "m",
        "-Xss512k",
        "-XX:+UseSerialGC",
        "-XX:ActiveProcessorCount=2",
        "-XX:+UseCompactObjectHeaders",
        "-XX:+UseTransparentHugePages",
        "-XX:ReservedCodeCacheSize=" + Math.min(32, 24 + surplusMebibytes / 8) + "m",
        "-XX:TrimNativeHeapInterval=1000",
        "-XX:-UsePerfData",
        "-XX:+ExitOnOutOfMemoryError",
        "-Djdk.nio.maxCachedBufferSize=131072");
  }
}
