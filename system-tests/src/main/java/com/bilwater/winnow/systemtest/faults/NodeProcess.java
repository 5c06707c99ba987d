package com.bilwater.winnow.systemtest.faults;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.cli.cluster.LocalNode;
import com.bilwater.winnow.cli.console.ExitStatus;
import com.bilwater.winnow.cli.node.NodeMain;
import com.bilwater.winnow.cli.node.NodeRole;
import com.bilwater.winnow.client.download.AtomicFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One node of a {@link FaultCluster}, and the faults of its process. */
final class NodeProcess {
  private static final Pattern DISK_ERROR =
      Pattern.compile("^error: .*(No space left|Input/output error|Read-only file system)");

  private static final Pattern PEAK_RESIDENT_SIZE = Pattern.compile("VmHWM:\\s*(\\d+) kB");

  /** Stops process $0 for 90 ms of every 100 ms, until standard input is closed. */
  private static final String THROTTLE_SCRIPT =
      "while kill -STOP $0; read -t 0.09; status=$?; kill -CONT $0; ((status > 128)); do"
          + " read -t 0.01; done";

  /** The failure domains of a node; {@code zone} is empty in a cluster without zones. */
  record Location(String machineId, String zone) {}

  private final int index;
  private final Location location;
  private final LocalNode node;
  private final ProcessBuilder builder;
  private final ClusterLog log;
  private final Shell shell;
  private volatile @Nullable Process process;
  private volatile @Nullable Thread logReader;
  private volatile boolean listening;
  private volatile boolean diskErrorLogged;
  private long peakResidentBytes;

  NodeProcess(
      int index,
      LocalNode node,
      Location location,
      List<String> command,
      ClusterLog log,
      Shell shell)
      throws IOException {
    this.index = index;
    this.node = node;
    this.location = location;
    this.log = log;
    this.shell = shell;
    builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().put(NodeMain.EXIT_WITH_PARENT_VARIABLE, "true");
    setClockOffset(0);
  }

  /** Returns the library of the package libfaketime, if it is installed. */
  static Optional<Path> findClockLibrary() {
    return Stream.of("lib/x86_64-linux-gnu", "lib/aarch64-linux-gnu", "lib64", "lib")
        .map(directory -> Path.of("/usr", directory, "faketime/libfaketimeMT.so.1"))
        .filter(Files::exists)
        .findFirst();
  }

  /** Makes {@link #setClockOffset} take effect, from the next start. */
  void preloadClockLibrary(Path library) {
    addPreloadedLibrary(library);
    setVariables(
        Map.of(
            "FAKETIME_TIMESTAMP_FILE", getClockFile().toString(),
            "FAKETIME_CACHE_DURATION", "1",
            "FAKETIME_DONT_FAKE_MONOTONIC", "1",
            "FAKETIME_FORCE_MONOTONIC_FIX", "0",
            "NO_FAKE_STAT", "1"));
  }

  /** Makes {@link #setDiskMode} take effect, from the next start. */
  void preloadDiskLibrary(Path library) throws IOException {
    Files.write(getDiskFaultFile(), new byte[DiskFaultLibrary.FAULT_FILE_BYTES]);
    addPreloadedLibrary(library);
    setVariables(
        Map.of(
            "WINNOW_DISK_FAULT_FILE",
            getDiskFaultFile().toString(),
            "WINNOW_FAULTY_DIRECTORY",
            node.getDataDirectory().toAbsolutePath() + "/"));
  }

  private void addPreloadedLibrary(Path library) {
    builder
        .environment()
        .merge("LD_PRELOAD", library.toString(), (others, path) -> others + ":" + path);
  }

  /** Overwrites the fault file in place, because the node has mapped it. */
  @SuppressWarnings("EnumOrdinal")
  void setDiskMode(DiskFaultLibrary.Mode mode) throws IOException {
    Files.write(
        getDiskFaultFile(),
        new byte[] {(byte) mode.ordinal()},
        StandardOpenOption.CREATE,
        StandardOpenOption.WRITE);
  }

  DiskFaultLibrary.CallCounts countDiskCalls() throws IOException {
    return DiskFaultLibrary.CallCounts.readCounts(getDiskFaultFile());
  }

  private Path getDiskFaultFile() {
    return node.clusterDirectory().resolve(getId() + ".disk-fault").toAbsolutePath();
  }

  /** Sets the command of the next start. */
  void setCommand(List<String> command) {
    builder.command(command);
  }

  /** Sets environment variables, from the next start. */
  void setVariables(Map<String, String> variables) {
    builder.environment().putAll(variables);
  }

  /** Returns the index among all nodes. */
  int getIndex() {
    return index;
  }

  String getId() {
    return node.getId();
  }

  Location getLocation() {
    return location;
  }

  boolean isWorker() {
    return node.role() == NodeRole.WORKER;
  }

  NodeDisk getDisk() {
    return new NodeDisk(node.getDataDirectory());
  }

  long getPid() {
    return requireNonNull(process).pid();
  }

  boolean isRunning() {
    return requireNonNull(process).isAlive();
  }

  void startProcess() throws IOException {
    listening = false;
    diskErrorLogged = false;
    Process started = builder.start();
    process = started;
    logReader =
        Thread.ofPlatform()
            .daemon()
            .start(() -> started.inputReader().lines().forEach(this::appendLogLine));
  }

  private void appendLogLine(String line) {
    if (line.contains(" listens on ")) {
      listening = true;
    } else if (DISK_ERROR.matcher(line).find()) {
      diskErrorLogged = true;
    }
    log.appendLine(getId(), line);
  }

  /**
   * Starts a worker again if a disk error ends it before it listens, as its service manager would.
   * Any other exit remains a violation.
   */
  void repeatFailedStart() throws Exception {
    Polling.waitUntil(this + " listens or exits", () -> listening || !isRunning());
    if (!isRunning()) {
      int exitStatus = awaitExit();
      if (!listening && diskErrorLogged && exitStatus == ExitStatus.FAILURE) {
        log.appendNote("restarting " + this + ", whose start failed with status " + exitStatus);
        startProcess();
      }
    }
  }

  /** Sends SIGKILL, without waiting for the exit. */
  void killProcess() {
    samplePeakResidentBytes();
    requireNonNull(process).toHandle().destroyForcibly();
  }

  /** Sends SIGTERM, without waiting for the exit. */
  void terminateProcess() {
    samplePeakResidentBytes();
    requireNonNull(process).toHandle().destroy();
  }

  /** Waits for the exit and the last log line, and returns the exit status. */
  int awaitExit() throws InterruptedException {
    requireNonNull(logReader).join();
    return requireNonNull(process).waitFor();
  }

  boolean exitsWithin(Duration timeout) throws InterruptedException {
    return requireNonNull(process).waitFor(timeout);
  }

  void setPaused(boolean paused) throws IOException {
    if (isRunning()) {
      shell.runCommand("kill -" + (paused ? "STOP " : "CONT ") + getPid());
    }
  }

  /** Runs the node at a tenth of its speed until the returned object is closed. */
  AutoCloseable throttleProcess() throws IOException {
    Process throttle =
        new ProcessBuilder("bash", "-c", THROTTLE_SCRIPT, Long.toString(getPid())).start();
    return () -> {
      throttle.getOutputStream().close();
      throttle.waitFor();
    };
  }

  /** Saves the disk as a crash at this instant would leave it. */
  void saveDiskSnapshot() throws IOException, InterruptedException {
    setPaused(true);
    // System calls that are in progress complete after SIGSTOP.
    Thread.sleep(100);
    getDisk().saveSnapshot();
    setPaused(false);
  }

  /** Fails every write to a file. A disk that is really full would still allow overwrites. */
  void setDiskFull(boolean full) throws IOException {
    // A node may exit when it cannot write.
    shell.runCommand(
        "prlimit --pid %1$d --fsize=%2$s: || ! kill -0 %1$d"
            .formatted(getPid(), full ? "0" : "unlimited"));
  }

  /** Shifts the wall clock within 2 s; the monotonic clock is unaffected. */
  void setClockOffset(long offsetSeconds) throws IOException {
    AtomicFile.writeString(getClockFile(), "%+d%n".formatted(offsetSeconds));
  }

  private Path getClockFile() {
    return node.clusterDirectory().resolve(getId() + ".clock");
  }

  /** Returns the largest {@code VmHWM} of this node's processes. */
  synchronized long samplePeakResidentBytes() {
    try {
      Matcher size =
          PEAK_RESIDENT_SIZE.matcher(Files.readString(Path.of("/proc/" + getPid() + "/status")));
      if (size.find() && isRunning()) {
        peakResidentBytes = Math.max(peakResidentBytes, Long.parseLong(size.group(1)) << 10);
      }
    } catch (IOException exited) {
      return peakResidentBytes;
    }
    return peakResidentBytes;
  }

  @Override
  public String toString() {
    return getId();
  }
}
