package com.bilwater.winnow.server.coordinator.raft;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.server.migration.Release3RaftFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Optional;

/** The file with a member's {@link StoredState}. It has a checksum and is replaced atomically. */
final class GateFile {
  private static final String FILE_NAME = "vote-gate";

  private GateFile() {}

  /**
   * Returns the durable state of a process that starts on {@code directory}, whose log ends with
   * {@code lastEntry}.
   */
  static StoredState loadState(Path directory, LogPosition lastEntry) throws IOException {
    Optional<StoredState> stored =
        readContent(directory.resolve(FILE_NAME))
            .map(content -> RecordCodec.decode(StoredState.class, content));
    StoredState state =
        (stored.isPresent() ? stored.get() : readEarlierRelease(directory))
            .restart(lastEntry, new SecureRandom().nextLong());
    if (!stored.equals(Optional.of(state))) {
      writeState(directory, state);
    }
    for (String name : Release3RaftFiles.FILE_NAMES) {
      Files.deleteIfExists(directory.resolve(name));
    }
    return state;
  }

  private static StoredState readEarlierRelease(Path directory) throws IOException {
    LogIdentity identity =
        readContent(directory.resolve(Release3RaftFiles.IDENTITY_FILE_NAME))
            .map(Release3RaftFiles::decodeIdentity)
            .map(old -> new LogIdentity(old.id(), old.recoveryId(), old.restoring()))
            .orElse(LogIdentity.LEGACY);
    Optional<Integer> omittedIndex =
        readContent(directory.resolve(Release3RaftFiles.OMISSIONS_FILE_NAME))
            .flatMap(Release3RaftFiles::findOmittedIndex);
    return new StoredState(identity, null, false, 0, omittedIndex.orElse(null));
  }

  private static Optional<byte[]> readContent(Path file) throws IOException {
    try (InputStream input = SnapshotFile.openContent(file)) {
      return Optional.of(input.readAllBytes());
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  static void writeState(Path directory, StoredState state) throws IOException {
    SnapshotFile.writeFile(
        directory.resolve(FILE_NAME),
        output -> output.write(RecordCodec.encode(StoredState.class, state)));
  }
}
