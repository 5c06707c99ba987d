package com.bilwater.winnow.server.coordinator.raft;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;

/**
 * Distinguishes logs whose terms and indexes are unrelated. A first start, a restore and a recovery
 * each begin such a log. Members with different ids exchange no votes or entries.
 *
 * @param recoveryCount increases with every accepted loss of entries; 0 if there was none
 * @param restoring whether the log is a backup that has not taken effect yet
 */
record LogIdentity(long id, int recoveryCount, boolean restoring) {
  /** The identity of every log that a release before 3.0.0 began. */
  static final LogIdentity LEGACY = new LogIdentity(0, 0, false);

  private static final String FILE_NAME = "log-identity";

  static LogIdentity createRandom(boolean restoring) {
    return new LogIdentity(new SecureRandom().nextLong(), 0, restoring);
  }

  /** Returns the identity after a loss. Members that accept it concurrently derive the same id. */
  static LogIdentity createRecovered(List<MemberReport> members) {
    return new LogIdentity(
        members.stream().mapToLong(MemberReport::processId).sum(),
        members.stream()
                .mapToInt(member -> member.gate().identity().recoveryCount())
                .max()
                .orElse(0)
            + 1,
        false);
  }

  /** Reads the identity in a member's {@code directory}, if it has one. */
  static Optional<LogIdentity> readFile(Path directory) throws IOException {
    try (var input = new DataInputStream(SnapshotFile.openContent(directory.resolve(FILE_NAME)))) {
      return Optional.of(new LogIdentity(input.readLong(), input.readInt(), input.readBoolean()));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  /** Atomically and durably replaces the identity in a member's {@code directory}. */
  void writeFile(Path directory) throws IOException {
    SnapshotFile.writeFile(
        directory.resolve(FILE_NAME),
        output -> {
          var data = new DataOutputStream(output);
          data.writeLong(id);
          data.writeInt(recoveryCount);
          data.writeBoolean(restoring);
        });
  }
}
