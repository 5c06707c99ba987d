package com.bilwater.winnow.server.coordinator.raft;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.util.MD5FileUtil;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts a member on the files that a crash or a power loss can leave. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LogDirectoryTest {
  @TempDir Path directory;

  /** Writes entries 0 to 11 in four segments, with three entries of each term from 1 to 4. */
  @BeforeEach
  void writeSegments() throws Exception {
    try (var member = new ScriptedMember(directory)) {
      for (int term = 1; term <= 4; term++) {
        member.appendEntries(term, term - 1, 3 * term - 3, 3 * term, -1);
      }
    }
  }

  @ParameterizedTest(name = "unwritten bytes {0} to {1}")
  @CsvSource({"5120,8192,11", "2560,3072,10", "8,512,9"})
  void dropsATornWrite(int startOffset, int endOffset, int entryCount) throws Exception {
    Path segment = resolvePath("current/log_inprogress_9");
    byte[] content = Arrays.copyOf(Files.readAllBytes(segment), 2 << 20);
    Arrays.fill(content, startOffset, endOffset, (byte) 0);
    Files.write(segment, content);
    assertRecovery((entryCount + 2) / 3, entryCount);
  }

  @ParameterizedTest
  @ValueSource(strings = {"current/log_inprogress_9", "current/log_6-8"})
  void refusesAFlippedBit(String name) throws Exception {
    byte[] content = Arrays.copyOf(Files.readAllBytes(resolvePath(name)), 2 << 20);
    content[5_000] ^= 2;
    Files.write(resolvePath(name), content);
    assertThrows(IOException.class, () -> new ScriptedMember(directory));
  }

  @Test
  void refusesEveryFlippedBitInTheLengthOfAnEntry() throws Exception {
    Path segment = resolvePath("current/log_inprogress_9");
    byte[] content = Arrays.copyOf(Files.readAllBytes(segment), 1 << 16);
    int offset = 8;
    for (int entryIndex = 9; entryIndex <= 11; entryIndex++) {
      for (int bit = 0; bit < 16; bit++) {
        byte[] damaged = content.clone();
        damaged[offset + bit / 8] ^= (byte) (1 << (bit % 8));
        Files.write(segment, damaged);
        assertThrows(
            IOException.class,
            () -> recoverSegment(segment),
            "entry " + entryIndex + ", bit " + bit);
        assertArrayEquals(damaged, Files.readAllBytes(segment));
      }
      offset += 2 + (content[offset] & 0x7f) + (content[offset + 1] << 7) + 4;
    }
    assertEquals(0, content[offset]);
  }

  @ParameterizedTest(name = "zeros from {0} to {1}")
  @CsvSource({"0,512,0", "2560,3072,1"})
  void dropsIntactEntriesOfASingleMemberOnlyOnRequest(
      int startOffset, int endOffset, int entryCount) throws Exception {
    Path segment = resolvePath("current/log_inprogress_9");
    byte[] content = Arrays.copyOf(Files.readAllBytes(segment), 2 << 20);
    Arrays.fill(content, startOffset, endOffset, (byte) 0);
    Files.write(segment, content);

    String message = assertThrows(IOException.class, () -> recoverSegment(segment)).getMessage();

    assertArrayEquals(content, Files.readAllBytes(segment));
    int size = Integer.parseInt(message.replaceAll(".*truncate --size (\\d+) .*", "$1"));
    Files.write(segment, Arrays.copyOf(content, size));
    assertEquals(entryCount, recoverSegment(segment).entries().size());
  }

  private static SegmentFile recoverSegment(Path segment) throws IOException {
    return SegmentFile.recoverFile(LogSegmentPath.matchLogSegment(segment), false);
  }

  @Test
  void keepsEntriesThatAFailedFsyncLeftOnlyInThePageCache() throws Exception {
    Path originalFile =
        Files.createLink(directory.resolve("original"), resolvePath("current/log_inprogress_9"));
    try (var member = new ScriptedMember(directory)) {
      member.appendEntries(4, 4, 12, 13, -1);
    }

    // A reboot reveals the sectors that the first process failed to write.
    byte[] content = Files.readAllBytes(originalFile);
    Arrays.fill(content, 2560, 3072, (byte) 0);
    Files.write(originalFile, content);

    assertRecovery(4, 13);
  }

  @Test
  void refusesAMissingSegment() throws Exception {
    Files.delete(resolvePath("current/log_3-5"));
    assertThrows(IOException.class, () -> new ScriptedMember(directory));
  }

  @ParameterizedTest(name = "converted={0}")
  @ValueSource(booleans = {false, true})
  void opensAnIntactSnapshotOfEitherFormatAndRefusesADamagedOne(boolean converted)
      throws Exception {
    Path snapshot = resolvePath("sm/snapshot.4_11");
    writeSnapshot(4, 11);
    MD5FileUtil.computeAndSaveMd5ForFile(snapshot.toFile());
    if (converted) {
      new ScriptedMember(directory).close();
    }
    byte[] content = Files.readAllBytes(snapshot);
    for (int offset : new int[] {0, content.length - 1}) {
      byte[] damaged = content.clone();
      damaged[offset] ^= 1;
      Files.write(snapshot, damaged);
      assertThrows(IOException.class, () -> new ScriptedMember(directory));
    }
    Files.write(snapshot, content);
    assertRecovery(4, 12);
    SnapshotFile.verifyFile(snapshot);
  }

  @Test
  void completesAnInterruptedPurge() throws Exception {
    writeSnapshot(4, 9);
    Files.delete(resolvePath("current/log_6-8"));
    assertRecovery(4, 12);
  }

  @Test
  void completesATruncationThatLeftTheOpenSegment() throws Exception {
    Files.delete(resolvePath("current/log_6-8"));
    assertRecovery(2, 6);
  }

  @Test
  void completesATruncationThatDidNotRenameItsSegment() throws Exception {
    Files.move(resolvePath("current/log_inprogress_9"), resolvePath("current/log_9-20"));
    try (var member = new ScriptedMember(directory)) {
      member.appendEntries(5, 4, 10, 11, 10);
      member.waitForValueCount(11);
    }
  }

  @ParameterizedTest(name = "snapshotIndex={0}")
  @ValueSource(ints = {7, 11, 20})
  void completesAnInstallationThatLeftTheOldLog(int snapshotIndex) throws Exception {
    writeSnapshot(5, snapshotIndex);
    assertRecovery(5, snapshotIndex + 1);
  }

  @Test
  void restoresTheSnapshotThatAnInstallationRenamed() throws Exception {
    writeSnapshot(1, 2);
    Files.delete(resolvePath("current/log_0-2"));
    Files.move(resolvePath("sm"), resolvePath("sm.tmp20270108-093000_000"));
    assertRecovery(4, 12);
  }

  @Test
  void syncsANewSegmentsDirectoryAndAnUnpublishedSnapshot() throws Exception {
    Path recordingFile = directory.resolve("recording.jfr");
    try (var member = new ScriptedMember(directory);
        var recording = new Recording()) {
      member.appendEntries(4, 4, 12, 13, -1);
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      member.appendEntries(5, 4, 13, 14, -1);
      member.appendEntries(5, 5, 14, 15, -1);
      member.installSnapshot(5, 20);
      recording.dump(recordingFile);
    }
    List<Path> syncedPaths =
        RecordingFile.readAllEvents(recordingFile).stream()
            .map(event -> Path.of(event.getString("path")))
            .toList();
    assertEquals(1, syncedPaths.stream().filter(resolvePath("current")::equals).count());
    assertTrue(syncedPaths.contains(resolvePath("tmp/snapshot-request/snapshot.5_20")));
  }

  /** Asserts that the member starts with {@code entryCount} entries and commits one more. */
  private void assertRecovery(long lastTerm, int entryCount) throws Exception {
    try (var member = new ScriptedMember(directory)) {
      assertEquals(new LogPosition(lastTerm, entryCount - 1), member.getReport().lastEntry());
      member.appendEntries(5, lastTerm, entryCount, entryCount + 1, entryCount);
      member.waitForValueCount(entryCount + 1);
    }
  }

  /** Writes a snapshot as release 1.0.0 did, without a header. */
  private void writeSnapshot(long term, int lastIndex) throws IOException {
    Files.write(
        resolvePath("sm/snapshot.%d_%d".formatted(term, lastIndex)),
        ScriptedMember.encodeSnapshot(lastIndex));
  }

  private Path resolvePath(String name) {
    return directory.resolve(RatisLog.GROUP_ID.getUuid().toString()).resolve(name);
  }
}
