package com.bilwater.winnow.server.coordinator.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.net.ConnectException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;

/**
 * Members of one replicated log in this process, with real directories and a controllable network.
 */
final class RaftCluster implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final Path directory;
  private final int memberCount;

  /** The member that is being constructed, which may already send probes, or -1. */
  private volatile int startingIndex = -1;

  private final int snapshotIntervalEntries;
  private final Map<Integer, RatisLog> logs = new ConcurrentHashMap<>();
  private final Map<Integer, ValueSet> states = new ConcurrentHashMap<>();
  private final Set<Integer> isolatedMembers = ConcurrentHashMap.newKeySet();
  private final Set<Integer> unreplicatedMembers = ConcurrentHashMap.newKeySet();
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final Map<Thread, RatisLog> logsByHandler = new ConcurrentHashMap<>();
  private final ExecutorService handlerExecutor = Executors.newCachedThreadPool();
  private final Set<Integer> corruptReplyMembers = ConcurrentHashMap.newKeySet();
  private volatile LongSupplier latencyMillis = () -> 0;

  /** A set of values; adding one is idempotent. */
  static final class ValueSet implements LogStateMachine {
    final Set<Integer> values = ConcurrentHashMap.newKeySet();

    @Override
    public byte[] applyCommand(byte[] command) {
      values.add(ByteBuffer.wrap(command).getInt());
      return command;
    }

    @Override
    public void writeSnapshot(OutputStream output) throws IOException {
      for (int value : values) {
        output.write(encodeValue(value));
      }
    }

    @Override
    public void readSnapshot(InputStream input) throws IOException {
      values.clear();
      ByteBuffer buffer = ByteBuffer.wrap(input.readAllBytes());
      while (buffer.hasRemaining()) {
        values.add(buffer.getInt());
      }
    }
  }

  RaftCluster(Path directory, int memberCount, int snapshotIntervalEntries) throws IOException {
    this.directory = directory;
    this.memberCount = memberCount;
    this.snapshotIntervalEntries = snapshotIntervalEntries;
    startMembers(IntStream.range(0, memberCount).toArray());
  }

  static byte[] encodeValue(int value) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(value).array();
  }

  void startMembers(int... indexes) throws IOException {
    for (int index : indexes) {
      ValueSet state = new ValueSet();
      states.put(index, state);
      var configuration =
          new RaftConfiguration(index, memberCount, getDirectory(index), snapshotIntervalEntries);
      startingIndex = index;
      logs.put(
          index,
          new RatisLog(
              configuration,
              (target, request, timeout) -> deliverRequest(index, target, request, timeout),
              state,
              failures::add));
      startingIndex = -1;
    }
  }

  private byte[] deliverRequest(int source, int target, byte[] request, Duration timeout)
      throws IOException {
    RatisLog log = logs.get(target);
    if (log == null
        || !(logs.containsKey(source) || source == startingIndex)
        || isolatedMembers.contains(source)
        || isolatedMembers.contains(target)) {
      throw new ConnectException("Member " + target + " is unreachable");
    }
    RaftEnvelope.Kind kind = RecordCodec.decode(RaftEnvelope.class, request).kind();
    if ((kind == RaftEnvelope.Kind.APPEND_ENTRIES || kind == RaftEnvelope.Kind.INSTALL_SNAPSHOT)
        && unreplicatedMembers.contains(target)) {
      throw new ConnectException("Member " + target + " receives no entries");
    }
    if (kind == RaftEnvelope.Kind.APPEND_ENTRIES && corruptReplyMembers.remove(target)) {
      return new byte[0];
    }
    try {
      Thread.sleep(latencyMillis.getAsLong());
      return handlerExecutor
          .submit(() -> handleRequest(log, request))
          .get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    } catch (ExecutionException | TimeoutException exception) {
      throw new IOException(exception);
    }
  }

  private byte[] handleRequest(RatisLog log, byte[] request) throws IOException {
    synchronized (logsByHandler) {
      logsByHandler.put(Thread.currentThread(), log);
    }
    try {
      return log.handleMessage(request);
    } finally {
      synchronized (logsByHandler) {
        logsByHandler.remove(Thread.currentThread());
      }
    }
  }

  /** Also ends their running requests, as the exit of a process does, so that none writes later. */
  void stopMembers(int... indexes) {
    List<RatisLog> stoppedLogs = Arrays.stream(indexes).mapToObj(logs::remove).toList();
    stoppedLogs.forEach(RatisLog::close);
    synchronized (logsByHandler) {
      logsByHandler.entrySet().stream()
          .filter(entry -> stoppedLogs.contains(entry.getValue()))
          .forEach(entry -> entry.getKey().interrupt());
    }
    try {
      waitUntil(
          "their handlers end",
          () ->
              logsByHandler.entrySet().stream()
                  .filter(entry -> stoppedLogs.contains(entry.getValue()))
                  .allMatch(entry -> isJoiningFuture(entry.getKey())));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** An append ignores interrupts while it waits for the log thread, which has ended by now. */
  private static boolean isJoiningFuture(Thread handler) {
    Object blocker = LockSupport.getBlocker(handler);
    return blocker != null && blocker.getClass().getEnclosingClass() == CompletableFuture.class;
  }

  void isolateMember(int index) {
    isolatedMembers.add(index);
  }

  void setLatencyMillis(LongSupplier latencyMillis) {
    this.latencyMillis = latencyMillis;
  }

  /** Makes the reply to each member's next append request undecodable. */
  void corruptNextReplies(Integer... indexes) throws InterruptedException {
    corruptReplyMembers.addAll(List.of(indexes));
    waitUntil("the corrupt replies are delivered", corruptReplyMembers::isEmpty);
  }

  void healNetwork() {
    isolatedMembers.clear();
    unreplicatedMembers.clear();
  }

  /** Drops the entries and snapshots for a member. Probes and votes still reach it. */
  void blockReplication(int index) {
    unreplicatedMembers.add(index);
  }

  /** Restarts members with empty disks. */
  void replaceMembers(int... indexes) throws IOException {
    stopMembers(indexes);
    for (int index : indexes) {
      FileUtils.deleteFully(getDirectory(index));
    }
    startMembers(indexes);
  }

  MemberReport getReport(int index) {
    return getLog(index).listReports().getLast();
  }

  RatisLog getLog(int index) {
    return logs.get(index);
  }

  Path getDirectory(int index) {
    return directory.resolve("member-" + index);
  }

  /** Copies the directory of an idle or stopped member. */
  void backUpDisk(int index) throws IOException {
    Path backup = directory.resolve("backup-" + index);
    FileUtils.deleteFully(backup);
    try (Stream<Path> paths = Files.walk(getDirectory(index))) {
      for (Path path : paths.toList()) {
        Files.copy(path, backup.resolve(getDirectory(index).relativize(path)));
      }
    }
  }

  /** Replaces the directory of a stopped member with its backup, or empties it if there is none. */
  void replaceDisk(int index) throws IOException {
    FileUtils.deleteFully(getDirectory(index));
    Path backup = directory.resolve("backup-" + index);
    if (Files.exists(backup)) {
      Files.move(backup, getDirectory(index));
    }
  }

  Optional<Integer> findLeader() {
    return logs.entrySet().stream()
        .filter(
            entry ->
                !isolatedMembers.contains(entry.getKey())
                    && entry.getValue().getLeaderTerm() != ReplicatedLog.NOT_LEADER)
        .map(Map.Entry::getKey)
        .findFirst();
  }

  int waitForLeader() throws InterruptedException {
    AtomicInteger leader = new AtomicInteger();
    waitUntil("a leader exists", () -> leader.updateAndGet(_ -> findLeader().orElse(-1)) >= 0);
    return leader.get();
  }

  /** Commits each value from {@code start} to {@code end - 1}, retrying across failovers. */
  void commitValues(int start, int end) throws InterruptedException {
    for (int value = start; value < end; value++) {
      byte[] command = encodeValue(value);
      waitUntil(
          "value " + value + " commits",
          () ->
              findLeader()
                  .map(logs::get)
                  .map(
                      log ->
                          log.appendCommand(command).handle((_, failure) -> failure == null).join())
                  .orElse(false));
    }
  }

  /** Waits until a member has stopped itself, and returns the cause. */
  Throwable takeFailure() throws InterruptedException {
    waitUntil("a member fails", () -> !failures.isEmpty());
    return failures.removeFirst();
  }

  /**
   * Waits until a member prints the command that excludes only {@code excludedIndexes}, and runs
   * it.
   */
  void runPrintedResume(int index, Integer... excludedIndexes) throws InterruptedException {
    String command =
        "'winnow cluster resume --without %s'"
            .formatted(OutageDiagnosis.formatIndexes(List.of(excludedIndexes)));
    waitUntil(
        "member %d prints %s".formatted(index, command),
        () -> getLog(index).describeOutage().contains(command));
    assertTrue(getLog(index).isWaitingForResume());
    waitUntil("the members resume", () -> tryResume(index, excludedIndexes));
  }

  /** Returns false if the command must be repeated. */
  boolean tryResume(int index, Integer... excludedIndexes) {
    try {
      getLog(index).resumeWithout(Set.of(excludedIndexes));
      return true;
    } catch (WinnowException exception) {
      assertEquals(ErrorCode.CLUSTER_UNAVAILABLE, exception.getCode(), exception.getMessage());
      return false;
    } catch (InterruptedException exception) {
      throw new AssertionError(exception);
    }
  }

  /** Waits until all members have one identity, one last entry, and exactly the first values. */
  void waitForEqualStates(int valueCount) throws InterruptedException {
    waitForValueCount(valueCount);
    waitUntil(
        "all logs are equal",
        () ->
            logs.keySet().stream()
                    .map(this::getReport)
                    .map(report -> List.of(report.gate().getIdentity(), report.lastEntry()))
                    .distinct()
                    .count()
                == 1);
    Set<Integer> expectedValues = Set.copyOf(IntStream.range(0, valueCount).boxed().toList());
    for (int index = 0; index < memberCount; index++) {
      assertEquals(expectedValues, states.get(index).values, "the values of member " + index);
    }
  }

  int getValueCount(int index) {
    return states.get(index).values.size();
  }

  /** Waits until every running member has caught up and applied {@code valueCount} values. */
  void waitForValueCount(int valueCount) throws InterruptedException {
    for (int index : logs.keySet()) {
      waitUntil(
          "member %d has %d values".formatted(index, valueCount),
          () -> getValueCount(index) == valueCount);
      waitUntilCaughtUp(index);
    }
  }

  void waitUntilCaughtUp(int index) throws InterruptedException {
    waitUntil(
        "member " + index + " catches up",
        () -> getLog(index).getMemberStates().get(index) != MemberState.CATCHING_UP);
  }

  static void waitUntil(String description, BooleanSupplier condition) throws InterruptedException {
    assertTrue(pollCondition(condition, TIMEOUT), "Timed out waiting until " + description);
  }

  static boolean pollCondition(BooleanSupplier condition, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      Thread.sleep(10);
    }
    return true;
  }

  @Override
  public void close() {
    stopMembers(logs.keySet().stream().mapToInt(Integer::intValue).toArray());
    handlerExecutor.shutdownNow();
    assertEquals(List.of(), failures);
  }
}
