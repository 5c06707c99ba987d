package com.bilwater.winnow.simulation.disk;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.io.DurableFiles;
import com.bilwater.winnow.core.system.PageCache;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.simulation.SimulatedMachine;
import com.bilwater.winnow.simulation.SimulatedProcess;
import com.bilwater.winnow.simulation.Simulation;
import com.bilwater.winnow.simulation.disk.SimulatedDisk.Operation;
import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class DiskFaultTest {
  private static final String PAGE = "x".repeat(FileInode.PAGE_BYTES);

  @FunctionalInterface
  private interface DiskAction {
    void useDisk(SimulatedDisk disk, Path root) throws Exception;
  }

  @Test
  void fileNeedsAnFsyncOfItsContentAndOfItsDirectory() {
    assertThat(collectOutcomes((_, root) -> writePage(root, true, true))).containsOnly("a=x b=-");
    assertThat(collectOutcomes((_, root) -> writePage(root, true, false)))
        .containsOnly("a=x b=-", "a=- b=-");
    assertThat(collectOutcomes((_, root) -> writePage(root, false, true)))
        .containsOnly("a=x b=-", "a= b=-", "a=0 b=-");
  }

  @Test
  void unsyncedPagesSurviveInAnyOrder() {
    assertThat(
            collectOutcomes(
                (_, root) -> {
                  DurableFiles.writePrivateFile(root, "a", PAGE + PAGE);
                  Files.writeString(root.resolve("a"), (PAGE + PAGE).replace('x', 'y'), WRITE);
                }))
        .containsOnly("a=xx b=-", "a=xy b=-", "a=yx b=-", "a=yy b=-");
  }

  @Test
  void unsyncedEntriesSurviveInAnyOrder() {
    assertThat(
            collectOutcomes(
                (_, root) -> {
                  DurableFiles.writePrivateFile(root, "a", "x");
                  Files.createFile(root.resolve("b"));
                  Files.delete(root.resolve("a"));
                }))
        .containsOnly("a=x b=-", "a=x b=", "a=- b=-", "a=- b=");
  }

  @Test
  void renameIsAtomicAndPrecedesTheReuseOfItsSourceName() {
    assertThat(
            collectOutcomes(
                (_, root) -> {
                  DurableFiles.writePrivateFile(root, "a", "x");
                  Files.move(root.resolve("a"), root.resolve("b"), StandardCopyOption.ATOMIC_MOVE);
                  Files.createFile(root.resolve("a"));
                }))
        .containsOnly("a=x b=-", "a=- b=x", "a= b=x");
  }

  @Test
  void secondFsyncDoesNotWriteThePagesOfAFailedOne() {
    assertThat(
            collectOutcomes(
                (disk, root) -> {
                  writePage(root, false, true);
                  disk.setFailureProbability(Operation.SYNC, 1);
                  assertThatThrownBy(() -> DurableFiles.syncPath(root.resolve("a")))
                      .hasMessage("Input/output error");
                  disk.setFailureProbability(Operation.SYNC, 0);
                  DurableFiles.syncPath(root.resolve("a"));
                  assertThat(Files.readString(root.resolve("a"))).isEqualTo(PAGE);
                }))
        .containsOnly("a=0 b=-");
  }

  @Test
  void evictionRevealsOnlyThePagesThatAFailedFsyncLost() {
    runOnDisk(
        (disk, root) -> {
          DurableFiles.writePrivateFile(root, "a", PAGE);
          Path file = Files.writeString(root.resolve("a"), PAGE, APPEND);
          disk.setFailureProbability(Operation.SYNC, 1);
          assertThatThrownBy(() -> DurableFiles.syncPath(file)).hasMessage("Input/output error");
          Files.writeString(file, PAGE, APPEND);
          assertThat(describeFile(file)).isEqualTo("xxx");

          PageCache.evictRange(file, 0, 0);

          assertThat(describeFile(file)).isEqualTo("x0x");
        });
  }

  @Test
  void ignoredFsyncProtectsNothing() {
    assertThat(
            collectOutcomes(
                (disk, root) -> {
                  disk.setSyncIgnored(true);
                  writePage(root, true, true);
                }))
        .containsOnly("a=x b=-", "a= b=-", "a=0 b=-", "a=- b=-");
  }

  @Test
  void eachKindOfCallCanFail() {
    runOnDisk(
        (disk, root) -> {
          Path file = Files.createFile(root.resolve("a"));
          disk.setFailureProbability(Operation.WRITE, 1);
          assertThatThrownBy(() -> Files.writeString(file, "x")).hasMessage("Input/output error");
          assertThat(Files.readString(file)).isEmpty();
          disk.setFailureProbability(Operation.READ, 1);
          assertThatThrownBy(() -> Files.readString(file)).hasMessage("Input/output error");
          disk.setFailureProbability(Operation.METADATA, 1);
          assertThatThrownBy(() -> Files.delete(file)).hasMessage("Input/output error");
        });
  }

  @Test
  void fullDiskKeepsAPrefixUntilAFileIsDeleted() {
    runOnDisk(
        (disk, root) -> {
          disk.setCapacityBytes(100);
          Files.write(root.resolve("a"), new byte[70]);

          assertThatThrownBy(() -> Files.write(root.resolve("b"), new byte[70]))
              .hasMessage("No space left on device");
          assertThat(Files.size(root.resolve("b"))).isEqualTo(30);
          Files.delete(root.resolve("a"));
          assertThat(Files.getFileStore(root).getUsableSpace()).isEqualTo(70);
        });
  }

  @Test
  void slowDiskDelaysAnFsyncByItsLatencyAndItsBytes() {
    runOnDisk(
        (disk, root) -> {
          disk.setSpeed(
              new SimulatedDisk.Speed(
                  Duration.ZERO, Duration.ofSeconds(2), 10 * FileInode.PAGE_BYTES));
          Path file = Files.writeString(root.resolve("a"), PAGE.repeat(100));
          long startNanos = NodeRuntime.getCurrent().getTimeNanos();

          DurableFiles.syncPath(file);

          assertThat((NodeRuntime.getCurrent().getTimeNanos() - startNanos) / 1e9)
              .isBetween(11.0, 13.1);
        });
  }

  @Test
  void hungDiskHoldsAnInterruptedThreadUntilItRecovers() {
    runOnDisk(
        (disk, root) -> {
          NodeRuntime runtime = NodeRuntime.getCurrent();
          FileChannel channel = FileChannel.open(root);
          disk.setHung(true);
          FutureTask<Boolean> sync =
              new FutureTask<>(
                  () -> {
                    channel.force(true);
                    return true;
                  });
          Thread thread = runtime.startThread("sync", sync);
          runtime.sleep(Duration.ofSeconds(1));
          thread.interrupt();
          assertThat(runtime.joinThread(thread, Duration.ofHours(1))).isFalse();

          disk.setHung(false);

          thread.join();
          assertThat(sync.exceptionNow()).isInstanceOf(ClosedByInterruptException.class);
        });
  }

  @Test
  void killReleasesALockAndKeepsUnsyncedWrites() {
    Simulation.runSeed(
        1,
        simulation -> {
          SimulatedMachine machine = simulation.addMachine("a");
          Path file = Files.writeString(machine.getDisk().getFileSystem().getPath("/a"), "x");
          Callable<Boolean> lockFile =
              () -> FileChannel.open(file, CREATE, WRITE).tryLock() != null;
          SimulatedProcess owner = machine.startProcess();
          assertThat(owner.submitTask(lockFile).get()).isTrue();
          assertThat(machine.startProcess().submitTask(lockFile).get()).isFalse();

          owner.kill();

          assertThat(machine.startProcess().submitTask(lockFile).get()).isTrue();
          assertThat(Files.readString(file)).isEqualTo("x");
        });
  }

  private static void writePage(Path root, boolean fileSynced, boolean directorySynced)
      throws IOException {
    Path file = Files.writeString(root.resolve("a"), PAGE);
    if (fileSynced) {
      DurableFiles.syncPath(file);
    }
    if (directorySynced) {
      DurableFiles.syncPath(root);
    }
  }

  private static void runOnDisk(DiskAction action) {
    Simulation.runSeed(
        1,
        simulation -> {
          SimulatedDisk disk = simulation.addMachine("a").getDisk();
          action.useDisk(disk, disk.getFileSystem().getPath("/"));
        });
  }

  /** Returns the states of the files a and b after {@code action} and a power loss. */
  private static Set<String> collectOutcomes(DiskAction action) {
    Set<String> outcomes = new TreeSet<>();
    for (long seed = 0; seed < 200; seed++) {
      Simulation.runSeed(
          seed,
          simulation -> {
            SimulatedMachine machine = simulation.addMachine("a");
            Path root = machine.getDisk().getFileSystem().getPath("/");
            action.useDisk(machine.getDisk(), root);
            machine.losePower();
            outcomes.add(
                "a=%s b=%s"
                    .formatted(describeFile(root.resolve("a")), describeFile(root.resolve("b"))));
          });
    }
    return outcomes;
  }

  /** Returns the first character of each page, with 0 for zeros, or - for an absent file. */
  private static String describeFile(Path file) throws IOException {
    if (Files.notExists(file)) {
      return "-";
    }
    String content = Files.readString(file).replace('\0', '0');
    StringBuilder description = new StringBuilder();
    for (int offset = 0; offset < content.length(); offset += FileInode.PAGE_BYTES) {
      description.append(content.charAt(offset));
    }
    return description.toString();
  }
}
