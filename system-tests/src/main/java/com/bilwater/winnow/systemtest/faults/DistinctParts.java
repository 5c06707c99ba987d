package com.bilwater.winnow.systemtest.faults;

import com.bilwater.winnow.cli.node.Directories;
import com.bilwater.winnow.core.job.JobSpec;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Random;

/**
 * Inputs of which each worker has its own part, at one path. Each worker runs in a mount namespace
 * in which its directory is mounted at that path.
 */
final class DistinctParts {
  private static final String INPUT_VERSION = "1";
  private static final String PART_NAME = "part-0.csv";

  private final Path root;
  private final List<String> workerIds;

  DistinctParts(Path root, Collection<String> workerIds) {
    this.root = root;
    // A job reads parts of one path in the order of their machine ids.
    this.workerIds = workerIds.stream().sorted().toList();
  }

  /** Returns the command that mounts the parts of {@code workerId} and then runs its arguments. */
  List<String> getCommandPrefix(String workerId) {
    return List.of(
        "unshare",
        "--mount",
        "sh",
        "-c",
        "mkdir -p \"$1\" \"$2\" && mount --bind \"$1\" \"$2\" && shift 2 && exec \"$@\"",
        "sh",
        root.resolve(workerId).toString(),
        getMountPoint().toString());
  }

  private Path getMountPoint() {
    return root.resolve("local");
  }

  /**
   * Divides the CSV input of {@code job} unevenly among the workers, of which some get no part. The
   * returned job is sealed, has the exact record count, or has neither. A table stays shared.
   */
  JobSpec writeParts(JobSpec job, Random random) throws IOException {
    Path inputFile = Path.of(job.input());
    if (Files.isDirectory(inputFile)) {
      return job;
    }
    deleteParts(job);
    List<String> holderIds =
        workerIds.stream()
            .filter(id -> id.equals(workerIds.getLast()) || random.nextInt(6) > 0)
            .toList();
    long rowCount = Workload.countRows(inputFile);
    long[] endRows = random.longs(holderIds.size(), 0, rowCount + 1).sorted().toArray();
    endRows[endRows.length - 1] = rowCount;
    int proof = random.nextInt(3);
    try (BufferedReader input = Files.newBufferedReader(inputFile)) {
      String header = input.readLine();
      long row = 0;
      for (int index = 0; index < holderIds.size(); index++) {
        Path directory =
            Files.createDirectories(root.resolve(holderIds.get(index)).resolve(job.name()));
        try (Writer part = Files.newBufferedWriter(directory.resolve(PART_NAME))) {
          for (part.append(header).append('\n'); row < endRows[index]; row++) {
            part.append(input.readLine()).append('\n');
          }
        }
        if (proof == 0) {
          writeSeal(directory, index, holderIds.size());
        }
      }
    }
    boolean counted = proof == 1 && job.inputOptions().parseSelection().conditions().isEmpty();
    return Workload.replaceInput(job, Workload.WORKER_SCHEME + getMountPoint().resolve(job.name()))
        .inputOptions(job.inputOptions().toBuilder().workerParts("distinct").build())
        .inputVersion(proof == 0 ? INPUT_VERSION : null)
        .minRecords(counted ? rowCount : 0)
        .build();
  }

  /** Follows the documented format of a seal, as an exporter would. */
  private static void writeSeal(Path directory, int shardIndex, int shardCount) throws IOException {
    long byteCount = Files.size(directory.resolve(PART_NAME));
    Files.write(
        directory.resolve("_SUCCESS"),
        List.of(
            "winnow-seal-1 shard=%d/%d parts=1 bytes=%d input-version=%s"
                .formatted(shardIndex, shardCount, byteCount, INPUT_VERSION),
            byteCount + " " + PART_NAME));
  }

  static boolean hasParts(JobSpec job) {
    return "distinct".equals(job.inputOptions().workerParts());
  }

  synchronized void deleteParts(JobSpec job) throws IOException {
    for (String workerId : workerIds) {
      Directories.deleteTree(root.resolve(workerId).resolve(job.name()));
    }
  }

  /** Deletes all parts of a stopped worker. */
  synchronized void erasePartsOf(String workerId) throws IOException {
    Directories.deleteTree(root.resolve(workerId));
  }
}
