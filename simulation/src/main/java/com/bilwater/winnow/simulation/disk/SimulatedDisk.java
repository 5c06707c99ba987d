package com.bilwater.winnow.simulation.disk;

import com.bilwater.winnow.simulation.scheduler.ProcessState;
import com.bilwater.winnow.simulation.scheduler.Scheduler;
import com.bilwater.winnow.simulation.scheduler.SimulatedThread;
import com.bilwater.winnow.simulation.scheduler.WaitQueue;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystem;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The file system of one machine, with its timing and faults. Every call on it is a point at which
 * other threads run. It promises only what POSIX does: an fsync of a file covers its content, and
 * an fsync of a directory covers its entries.
 */
public final class SimulatedDisk {
  public static final long DEFAULT_CAPACITY_BYTES = 1L << 40;

  /** The mean latencies, and the rate at which fsyncs write, which they share. */
  public record Speed(Duration callLatency, Duration syncLatency, long bytesPerSecond) {
    public static final Speed DEFAULT =
        new Speed(Duration.ofNanos(20_000), Duration.ofMillis(2), 500_000_000);
  }

  /** A class of system calls. */
  public enum Operation {
    /** Opening, listing, renaming, deleting and reading attributes. */
    METADATA,
    READ,
    WRITE,
    /** As on Linux, a failed fsync marks the pages clean, so a second one falsely succeeds. */
    SYNC
  }

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final InodeTable inodes;
  private final FileSystem fileSystem;
  private final Map<Operation, Double> failureProbabilities = new EnumMap<>(Operation.class);
  private final WaitQueue hungThreads = new WaitQueue();
  private boolean hung;
  private boolean syncIgnored;
  private Speed speed = Speed.DEFAULT;
  private long transferEndNanos;

  /** Creates an empty disk, whose file times come from {@code wallClockMillis}. */
  public SimulatedDisk(Scheduler scheduler, LongSupplier wallClockMillis) {
    this.scheduler = scheduler;
    random = scheduler.createSource().getRandom();
    inodes = new InodeTable(wallClockMillis, random.nextLong(1, Integer.MAX_VALUE));
    fileSystem = new SimulatedFileSystem(this);
  }

  public FileSystem getFileSystem() {
    return fileSystem;
  }

  /** Creates a durable file and its directories at once, even on a full disk. */
  public void installFile(String location, byte[] content, Instant modifiedTime)
      throws IOException {
    Path path = fileSystem.getPath("/");
    Path file = fileSystem.getPath(location);
    for (int index = 0; index < file.getNameCount(); index++) {
      Inode parent = inodes.getInode(path);
      path = path.resolve(file.getName(index));
      if (inodes.findInode(path) == null) {
        Inode inode = inodes.createInode(path, index < file.getNameCount() - 1);
        if (inode instanceof FileInode created) {
          long capacityBytes = inodes.getCapacityBytes();
          inodes.setCapacityBytes(Long.MAX_VALUE / 2);
          var _ = inodes.writeFile(created, ByteBuffer.wrap(content), 0);
          inodes.setCapacityBytes(capacityBytes);
        }
        inode.modifiedMillis = modifiedTime.toEpochMilli();
        var _ = inodes.syncInode(inode);
        var _ = inodes.syncInode(parent);
      }
    }
  }

  /** Returns the files below {@code directory} by location, at once and in spite of any fault. */
  public SortedMap<String, byte[]> readFiles(String directory) throws IOException {
    SortedMap<String, byte[]> contentsByLocation = new TreeMap<>();
    switch (findInode(directory)) {
      case DirectoryInode parent -> {
        for (String name : parent.getEntries().keySet()) {
          contentsByLocation.putAll(readFiles(directory + "/" + name));
        }
      }
      case FileInode file -> {
        ByteBuffer content = ByteBuffer.allocate((int) file.getSize());
        var _ = file.readBytes(content, 0);
        contentsByLocation.put(directory, content.array());
      }
      case null -> {}
    }
    return contentsByLocation;
  }

  /** Deletes a file or a directory tree at once and durably, if it exists. */
  public void deleteFiles(String location) throws IOException {
    Path path = fileSystem.getPath(location);
    Inode inode = findInode(location);
    if (inode instanceof DirectoryInode directory) {
      for (String name : List.copyOf(directory.getEntries().keySet())) {
        deleteFiles(location + "/" + name);
      }
    }
    if (inode != null) {
      inodes.deleteInode(path);
      var _ = inodes.syncInode(inodes.getInode(path.resolve("..")));
    }
  }

  private @Nullable Inode findInode(String location) throws IOException {
    try {
      return inodes.findInode(fileSystem.getPath(location));
    } catch (NoSuchFileException _) {
      return null;
    }
  }

  /** Inverts one byte of a file that is not empty, in the cache and on the medium. */
  public void corruptFile(String location) throws IOException {
    FileInode file = (FileInode) inodes.getInode(fileSystem.getPath(location));
    long position = random.nextLong(file.getSize());
    ByteBuffer value = ByteBuffer.allocate(1);
    var _ = file.readBytes(value, position);
    file.writeBytes(ByteBuffer.wrap(new byte[] {(byte) ~value.get(0)}), position);
    var _ = inodes.syncInode(file);
  }

  /** Makes each later {@code operation} fail with an I/O error with {@code probability}. */
  public void setFailureProbability(Operation operation, double probability) {
    failureProbabilities.put(operation, probability);
  }

  /** Makes writes fail that would take the total file size above {@code capacityBytes}. */
  public void setCapacityBytes(long capacityBytes) {
    inodes.setCapacityBytes(capacityBytes);
  }

  public void setSpeed(Speed speed) {
    this.speed = speed;
  }

  /** While set, every call blocks, and an interrupt does not end it. */
  public void setHung(boolean hung) {
    this.hung = hung;
    hungThreads.signalThreads();
  }

  /** While set, an fsync has no effect, as on a disk whose write cache ignores flushes. */
  public void setSyncIgnored(boolean syncIgnored) {
    this.syncIgnored = syncIgnored;
  }

  public void addListener(FileListener listener) {
    inodes.addListener(listener);
  }

  /**
   * Keeps a random subset of the unsynced pages, file sizes and directory changes, regardless of
   * their order. The processes that used the disk must have been killed.
   */
  public void losePower() {
    inodes.losePower(random);
  }

  InodeTable getInodes() {
    return inodes;
  }

  RandomGenerator getRandom() {
    return random;
  }

  @Nullable ProcessState findCallingProcess() {
    SimulatedThread thread = scheduler.findCurrentThread();
    return thread == null ? null : thread.getProcess();
  }

  /** Takes the time of a call, and throws if it fails. Its effect follows atomically. */
  void beginOperation(Operation operation) throws IOException {
    delayCaller(drawLatencyNanos(speed.callLatency()));
    if (drawFailure(operation)) {
      throw createIoError();
    }
  }

  /** Covers only the changes before the call, not those that other threads make during it. */
  void syncInode(Inode inode) throws IOException {
    delayCaller(drawLatencyNanos(speed.callLatency()));
    if (drawFailure(Operation.SYNC)) {
      inode.failSync();
      throw createIoError();
    }
    long byteCount = syncIgnored ? 0 : inodes.syncInode(inode);
    long nowNanos = scheduler.getTimeNanos();
    transferEndNanos =
        Math.max(nowNanos, transferEndNanos) + byteCount * 1_000_000_000L / speed.bytesPerSecond();
    delayCaller(transferEndNanos - nowNanos + drawLatencyNanos(speed.syncLatency()));
  }

  private boolean drawFailure(Operation operation) {
    return random.nextDouble() < failureProbabilities.getOrDefault(operation, 0.0);
  }

  private long drawLatencyNanos(Duration mean) {
    long meanNanos = mean.toNanos();
    return meanNanos / 2 + random.nextLong(meanNanos + 1);
  }

  private void delayCaller(long nanos) {
    SimulatedThread thread = scheduler.findCurrentThread();
    if (thread != null) {
      long endNanos = scheduler.getTimeNanos() + nanos;
      SimulatedThread.repeatUninterruptibly(
          () ->
              thread.sleepNanos(endNanos - scheduler.getTimeNanos())
                  && hungThreads.waitUntil(() -> !hung));
    }
  }

  private static IOException createIoError() {
    return new IOException("Input/output error");
  }
}
