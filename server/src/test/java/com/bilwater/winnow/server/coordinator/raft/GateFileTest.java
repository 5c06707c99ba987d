package com.bilwater.winnow.server.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GateFileTest {
  private static final LogPosition LAST_ENTRY = new LogPosition(2, 30);
  private static final long LOG_ID = 9;

  /** What release 3.0.0 encodes before and after member 4 acknowledges its omission. */
  private static final String PENDING_OMISSION =
      "1e0d9a010803043c03043c03043c02020a0d9a010803043c03043c03043c";

  private static final String ACKNOWLEDGED_OMISSION = "130002029a010d9a010803043c03043c03043c";

  @TempDir private Path directory;

  static void writeRelease3Files(Path directory, int recoveryCount, boolean omissionPending)
      throws IOException {
    Files.deleteIfExists(directory.resolve("vote-gate"));
    byte[] identity = ByteBuffer.allocate(13).putLong(LOG_ID).putInt(recoveryCount).array();
    SnapshotFile.writeFile(directory.resolve("log-identity"), output -> output.write(identity));
    byte[] omissions =
        HexFormat.of().parseHex(omissionPending ? PENDING_OMISSION : ACKNOWLEDGED_OMISSION);
    SnapshotFile.writeFile(directory.resolve("omissions"), output -> output.write(omissions));
  }

  @ParameterizedTest
  @CsvSource({"0, false, 0,", "2, true, 9, 4"})
  void convertsTheFilesOfRelease3(
      int recoveryCount, boolean omissionPending, long recoveryId, Integer omittedIndex)
      throws IOException {
    writeRelease3Files(directory, recoveryCount, omissionPending);
    var expected =
        new StoredState(new LogIdentity(LOG_ID, recoveryId, false), null, false, 0, omittedIndex);

    assertThat(GateFile.loadState(directory, LAST_ENTRY)).isEqualTo(expected);

    assertThat(directory).isDirectoryNotContaining("glob:**{log-identity,omissions}*");
    assertThat(GateFile.loadState(directory, LAST_ENTRY)).isEqualTo(expected);
  }

  @Test
  void aLogOfAnEarlierReleaseIsComplete() throws IOException {
    assertThat(GateFile.loadState(directory, LAST_ENTRY))
        .isEqualTo(StoredState.createComplete(LogIdentity.LEGACY));
  }

  @Test
  void aDirectoryThatStartedEmptyStaysIncompleteWithEntries() throws IOException {
    StoredState first = GateFile.loadState(directory, LogPosition.EMPTY);

    assertThat(first.incomplete()).isTrue();
    assertThat(GateFile.loadState(directory, LAST_ENTRY)).isEqualTo(first);
  }

  @Test
  void aLogWithoutCommandsGetsANewIdentityAndKeepsItsTermFloor() throws IOException {
    GateFile.writeState(
        directory, StoredState.createComplete(LogIdentity.LEGACY).raiseTermFloor(5));

    StoredState state = GateFile.loadState(directory, new LogPosition(1, 0));

    assertThat(state.identity()).isNotEqualTo(LogIdentity.LEGACY);
    assertThat(state.incomplete()).isTrue();
    assertThat(state.termFloor()).isEqualTo(5);
  }

  @Test
  void refusesAFlippedBit() throws IOException {
    GateFile.loadState(directory, LAST_ENTRY);
    byte[] content = Files.readAllBytes(directory.resolve("vote-gate"));
    content[content.length - 1] ^= 1;
    Files.write(directory.resolve("vote-gate"), content);

    assertThatThrownBy(() -> GateFile.loadState(directory, LAST_ENTRY))
        .hasMessageContaining("does not match its checksum");
  }
}
