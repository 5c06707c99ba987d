package com.bilwater.winnow.simulation.disk;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.io.DurableFiles;
import com.bilwater.winnow.simulation.scheduler.Scheduler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Random calls give the same results and exceptions as on the real file system. */
@EnabledOnOs(OS.LINUX)
class FileSystemConformanceTest {
  private static final List<String> NAMES = List.of("a", "b", "c", "a/a", "a/b", "b/a");

  @Test
  void callsMatchTheRealFileSystem(@TempDir Path directory) throws IOException {
    for (long seed = 0; seed < 100; seed++) {
      var disk = new SimulatedDisk(new Scheduler(seed), () -> 0);
      Path realRoot = Files.createDirectory(directory.resolve("seed-" + seed));

      assertThat(runCalls(Files.createDirectory(disk.getFileSystem().getPath("/root")), seed))
          .as("seed %d", seed)
          .containsExactlyElementsOf(runCalls(realRoot, seed));
    }
  }

  @Test
  void syncedTreeSurvivesAPowerLoss() throws IOException {
    for (long seed = 0; seed < 100; seed++) {
      var disk = new SimulatedDisk(new Scheduler(seed), () -> 0);
      Path root = disk.getFileSystem().getPath("/");
      runCalls(root, seed);
      try (Stream<Path> paths = Files.walk(root)) {
        for (Path path : paths.toList()) {
          DurableFiles.syncPath(path);
        }
      }
      List<String> expectedTree = describeTree(root);
      long expectedFreeBytes = Files.getFileStore(root).getUsableSpace();

      disk.losePower();

      assertThat(describeTree(root)).as("seed %d", seed).isEqualTo(expectedTree);
      assertThat(Files.getFileStore(root).getUsableSpace()).isEqualTo(expectedFreeBytes);
    }
  }

  private static List<String> runCalls(Path root, long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    List<String> results = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      String name = NAMES.get(random.nextInt(NAMES.size()));
      String targetName = NAMES.get(random.nextInt(NAMES.size()));
      int kind = random.nextInt(10);
      String result = "success";
      try {
        runCall(kind, root.resolve(name), root.resolve(targetName), random.split());
      } catch (IOException e) {
        // The exception class of a failed rename depends on the order of the kernel's checks.
        result = kind >= 8 ? "failure" : e.getClass().getSimpleName();
      }
      results.add("%d %s %s: %s %s".formatted(kind, name, targetName, result, describeTree(root)));
    }
    return results;
  }

  private static void runCall(int kind, Path path, Path target, SplittableRandom random)
      throws IOException {
    byte[] bytes = new byte[random.nextInt(10_000)];
    random.nextBytes(bytes);
    switch (kind) {
      case 0 -> Files.write(path, bytes);
      case 1 -> Files.write(path, bytes, CREATE_NEW);
      case 2 -> Files.write(path, bytes, CREATE, APPEND);
      case 3, 4 -> {
        try (FileChannel channel = FileChannel.open(path, WRITE)) {
          channel.truncate(random.nextInt(20_000));
          channel.write(ByteBuffer.wrap(bytes), random.nextInt(20_000));
        }
      }
      case 5, 6 -> Files.createDirectory(path);
      case 7 -> Files.delete(path);
      case 8 -> Files.move(path, target);
      default -> Files.move(path, target, StandardCopyOption.ATOMIC_MOVE);
    }
  }

  private static List<String> describeTree(Path root) throws IOException {
    List<String> lines = new ArrayList<>();
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.sorted().toList()) {
        lines.add(
            root.relativize(path)
                + (Files.isDirectory(path)
                    ? "/"
                    : "=" + Arrays.hashCode(Files.readAllBytes(path))));
      }
    }
    return lines;
  }
}
