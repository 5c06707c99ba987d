package com.bilwater.winnow.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.bilwater.winnow.cli.node.NodeCommandLine;
import com.bilwater.winnow.cli.node.NodeMain;
import com.bilwater.winnow.cli.node.NodeRole;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The process, data directory, log file and pid file of one node of a local cluster. */
public record LocalNode(Path clusterDirectory, NodeRole role, int index) {
  private static final Path SETSID = Path.of("/usr/bin/setsid");
  private static final int LOG_TAIL_BYTES = 1_000;

  public String getId() {
    return role.getLabel() + "-" + index;
  }

  public Path getDataDirectory() {
    return clusterDirectory.resolve("data", getId());
  }

  public Path getLogFile() {
    return clusterDirectory.resolve("logs", getId() + ".log");
  }

  private Path getPidFile() {
    return clusterDirectory.resolve("pids", getId() + ".pid");
  }

  /** Returns the node's process, unless it has exited or its pid now belongs to another program. */
  public Optional<ProcessHandle> findProcess() {
    String marker = NodeCommandLine.getProcessMarker(getDataDirectory()) + " ";
    try {
      return ProcessHandle.of(Long.parseLong(Files.readString(getPidFile()).strip()))
          .filter(process -> process.info().commandLine().orElse("").contains(marker));
    } catch (NoSuchFileException | NumberFormatException neverStarted) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Starts {@code command} in a session of its own, which the terminal's signals do not reach. */
  Process startProcess(List<String> command, boolean exitWithParent) throws IOException {
    Files.createDirectories(clusterDirectory.resolve("logs"));
    Files.createDirectories(clusterDirectory.resolve("pids"));
    ProcessBuilder builder =
        new ProcessBuilder(new ArrayList<>(command))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()));
    if (Files.isExecutable(SETSID)) {
      builder.command().addFirst(SETSID.toString());
    }
    if (exitWithParent) {
      builder.environment().put(NodeMain.EXIT_WITH_PARENT_VARIABLE, "true");
    }
    Process process = builder.start();
    Files.writeString(getPidFile(), process.pid() + "\n");
    return process;
  }

  String readLogTail() throws IOException {
    try (InputStream log = Files.newInputStream(getLogFile())) {
      log.skipNBytes(Math.max(0, Files.size(getLogFile()) - LOG_TAIL_BYTES));
      return new String(log.readAllBytes(), UTF_8).strip();
    }
  }
}
