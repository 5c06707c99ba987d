package com.bilwater.winnow.server.coordinator.raft;

import static com.bilwater.winnow.core.io.DurableFiles.syncPath;

import com.bilwater.winnow.core.io.DurableFiles;
import com.bilwater.winnow.server.node.ConfigurationRejectedException;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.SecureRandom;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.FileUtils;

/**
 * A {@link SnapshotFile} whose content begins with the cluster id, and the term and index of its
 * last entry. It names no members, so it can be restored into a cluster of any size. A restored
 * member has a new {@link LogIdentity}.
 */
public final class BackupFile {
  private BackupFile() {}

  static void writeFile(Path file, String clusterId, TermIndex lastEntry, LogStateMachine state)
      throws IOException {
    SnapshotFile.writeFile(
        file,
        output -> {
          var header = new DataOutputStream(output);
          header.writeUTF(clusterId);
          header.writeLong(lastEntry.getTerm());
          header.writeLong(lastEntry.getIndex());
          state.writeSnapshot(output);
        });
  }

  /** Returns false if {@code file} is absent or corrupt, and throws if it cannot be read. */
  public static boolean isIntact(Path file) throws IOException {
    return !Files.notExists(file) && SnapshotFile.isIntact(file);
  }

  /** Verifies {@code file}, and returns the id of the cluster that wrote it. */
  public static String readClusterId(Path file) throws IOException {
    try (var input = new DataInputStream(SnapshotFile.openContent(file))) {
      return input.readUTF();
    }
  }

  /** Verifies {@code file}, and returns the snapshot of the state machine in it. */
  public static InputStream openSnapshot(Path file) throws IOException {
    var input = new DataInputStream(SnapshotFile.openContent(file));
    input.readUTF();
    input.skipNBytes(2L * Long.BYTES);
    return input;
  }

  /** Atomically creates the directory of a member that has only the state in {@code file}. */
  public static void restoreMember(RaftConfiguration configuration, Path file, String clusterId)
      throws IOException {
    Path directory = configuration.directory();
    if (!Files.notExists(directory)) {
      throw new ConfigurationRejectedException(
          ("--restore requires an empty data directory, but %s exists. Remove --restore if the"
                  + " backup has been restored; otherwise move the data directory away")
              .formatted(directory));
    }
    Path stagingDirectory = directory.resolveSibling(directory.getFileName() + ".restoring");
    FileUtils.deleteFully(stagingDirectory);
    try (var input = new DataInputStream(SnapshotFile.openContent(file))) {
      String backupClusterId = input.readUTF();
      if (!backupClusterId.equals(clusterId)) {
        throw new ConfigurationRejectedException(
            "Backup %s is of cluster %s but the credentials are of cluster %s; use its credentials"
                .formatted(file, backupClusterId, clusterId));
      }
      long term = input.readLong();
      long index = input.readLong();
      Path root = stagingDirectory.resolve(RatisLog.GROUP_ID.getUuid().toString());
      Path snapshots =
          Files.createDirectories(root.resolve(RaftStorageDirectory.STATE_MACHINE_DIR_NAME));
      SnapshotFile.writeFile(
          snapshots.resolve(SimpleStateMachineStorage.getSnapshotFileName(term, index)),
          input::transferTo);
      DurableFiles.writePrivateFile(
          root.resolve(RaftStorageDirectory.CURRENT_DIR_NAME),
          "raft-meta",
          "term=%d\nvotedFor=\n".formatted(term));
    }
    GateFile.writeState(
        stagingDirectory,
        StoredState.createComplete(new LogIdentity(new SecureRandom().nextLong(), 0, true)));
    syncPath(stagingDirectory);
    Files.move(stagingDirectory, directory, StandardCopyOption.ATOMIC_MOVE);
    syncPath(directory.resolve(".."));
  }
}
