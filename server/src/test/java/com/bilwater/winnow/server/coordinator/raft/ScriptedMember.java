package com.bilwater.winnow.server.coordinator.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.bilwater.winnow.core.codec.RecordCodec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.FileChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.MD5FileUtil;

/**
 * Member 0 of 3, with a real directory. The test supplies every message of its two peers. Each
 * entry's value is its index.
 */
final class ScriptedMember implements AutoCloseable {
  /** Computes the replies of the scripted peers. */
  interface PeerHandler {
    byte[] handlePayload(RaftEnvelope.Kind kind, byte[] payload) throws IOException;
  }

  private static final int COMMAND_BYTES = 2_000;

  private final RaftCluster.ValueSet state = new RaftCluster.ValueSet();
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final Path directory;
  private final RatisLog log;

  /** Starts a member whose peers answer only probes. */
  ScriptedMember(Path directory) throws IOException, InterruptedException {
    this(
        directory,
        true,
        (kind, _) -> {
          throw new IOException("No reply to " + kind);
        });
  }

  ScriptedMember(Path directory, boolean peersHaveLeader, PeerHandler peerHandler)
      throws IOException, InterruptedException {
    this.directory = directory;
    RaftNetwork network =
        (target, message, _) -> {
          RaftEnvelope request = RecordCodec.decode(RaftEnvelope.class, message);
          var gate =
              GateState.createInitial(StoredState.createComplete(LogIdentity.LEGACY))
                  .markCaughtUp();
          var report =
              new MemberReport(
                  target, 1, 0, LogPosition.EMPTY, gate, false, false, peersHaveLeader, List.of());
          return encodeEnvelope(
              request.kind(),
              request.kind() == RaftEnvelope.Kind.PROBE
                  ? RecordCodec.encode(MemberReport.class, report)
                  : peerHandler.handlePayload(request.kind(), request.payload()));
        };
    log =
        new RatisLog(new RaftConfiguration(0, 3, directory, 1_000), network, state, failures::add);
    RaftCluster.waitUntil("the member has its floors", () -> getReport().gate().hasFloor());
  }

  MemberReport getReport() {
    try {
      return RecordCodec.decode(
          MemberReport.class, sendRequest(RaftEnvelope.Kind.PROBE, new byte[0]));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Appends the entries from {@code startIndex} to {@code endIndex - 1}, and asserts success. */
  void appendEntries(long term, long previousTerm, int startIndex, int endIndex, long commitIndex)
      throws IOException {
    var request =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(createHeader())
            .setLeaderTerm(term)
            .setLeaderCommit(commitIndex);
    if (startIndex > 0) {
      request.setPreviousLog(TermIndex.valueOf(previousTerm, startIndex - 1).toProto());
    }
    for (int index = startIndex; index < endIndex; index++) {
      request.addEntries(
          LogEntryProto.newBuilder()
              .setTerm(term)
              .setIndex(index)
              .setStateMachineLogEntry(
                  StateMachineLogEntryProto.newBuilder()
                      .setClientId(RatisLog.GROUP_ID.toByteString())
                      .setCallId(index)
                      .setLogData(createCommand(index))));
    }
    byte[] reply = sendRequest(RaftEnvelope.Kind.APPEND_ENTRIES, request.build().toByteArray());
    assertEquals(
        AppendEntriesReplyProto.AppendResult.SUCCESS,
        AppendEntriesReplyProto.parseFrom(reply).getResult());
  }

  /** Returns whether the member votes for a candidate whose log ends with {@code lastEntry}. */
  boolean requestVote(long term, LogPosition lastEntry) throws IOException {
    var request =
        RequestVoteRequestProto.newBuilder()
            .setServerRequest(createHeader())
            .setCandidateTerm(term)
            .setCandidateLastEntry(
                TermIndex.valueOf(lastEntry.term(), lastEntry.index()).toProto());
    byte[] reply = sendRequest(RaftEnvelope.Kind.REQUEST_VOTE, request.build().toByteArray());
    return RequestVoteReplyProto.parseFrom(reply).getServerReply().getSuccess();
  }

  private static ByteString createCommand(int value) {
    byte[] command = new byte[COMMAND_BYTES];
    Arrays.fill(command, (byte) 1);
    return ByteString.copyFrom(ByteBuffer.wrap(command).putInt(value).array());
  }

  /** Installs a snapshot with the values from 0 to {@code lastIndex}, and asserts success. */
  void installSnapshot(long term, int lastIndex) throws IOException {
    installSnapshot(term, lastIndex, createSnapshotFile(lastIndex));
  }

  /** Returns the bytes of a snapshot file with the values from 0 to {@code lastIndex}. */
  byte[] createSnapshotFile(int lastIndex) throws IOException {
    Path file = Files.createTempDirectory(directory, "sender").resolve("snapshot");
    SnapshotFile.writeFile(file, output -> output.write(encodeSnapshot(lastIndex)));
    byte[] content = Files.readAllBytes(file);
    FileUtils.deleteFully(file.getParent());
    return content;
  }

  /** Sends {@code content} with a matching MD5 hash, and asserts success. */
  void installSnapshot(long term, int lastIndex, byte[] content) throws IOException {
    var file =
        FileChunkProto.newBuilder()
            .setFilename("sm/snapshot.%d_%d".formatted(term, lastIndex))
            .setData(ByteString.copyFrom(content))
            .setFileDigest(ByteString.copyFrom(MD5FileUtil.newMD5().digest(content)))
            .setDone(true);
    var request =
        InstallSnapshotRequestProto.newBuilder()
            .setServerRequest(createHeader())
            .setLeaderTerm(term)
            .setSnapshotChunk(
                InstallSnapshotRequestProto.SnapshotChunkProto.newBuilder()
                    .setRequestId("request")
                    .setTermIndex(TermIndex.valueOf(term, lastIndex).toProto())
                    .addFileChunks(file)
                    .setDone(true));
    byte[] reply = sendRequest(RaftEnvelope.Kind.INSTALL_SNAPSHOT, request.build().toByteArray());
    assertTrue(InstallSnapshotReplyProto.parseFrom(reply).getServerReply().getSuccess());
  }

  static byte[] encodeSnapshot(int lastIndex) {
    ByteBuffer content = ByteBuffer.allocate(Integer.BYTES * (lastIndex + 1));
    IntStream.rangeClosed(0, lastIndex).forEach(content::putInt);
    return content.array();
  }

  /** Makes the call that a stalled election thread of an earlier term would make. */
  void changeToLeader() throws ReflectiveOperationException {
    Object division = getDivision();
    var method = division.getClass().getDeclaredMethod("changeToLeader");
    method.setAccessible(true);
    method.invoke(division);
  }

  Object getDivision() throws ReflectiveOperationException {
    var field = RatisLog.class.getDeclaredField("division");
    field.setAccessible(true);
    return field.get(log);
  }

  List<Throwable> takeFailures() {
    List<Throwable> reported = List.copyOf(failures);
    failures.clear();
    return reported;
  }

  void waitForValueCount(int valueCount) throws InterruptedException {
    RaftCluster.waitUntil(
        "the member has %d values".formatted(valueCount), () -> state.values.size() == valueCount);
  }

  private static RaftRpcRequestProto.Builder createHeader() {
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(GatedRpc.getPeerId(1).toByteString())
        .setReplyId(GatedRpc.getPeerId(0).toByteString())
        .setRaftGroupId(RaftGroupIdProto.newBuilder().setId(RatisLog.GROUP_ID.toByteString()));
  }

  private byte[] sendRequest(RaftEnvelope.Kind kind, byte[] payload) throws IOException {
    byte[] reply = log.handleMessage(encodeEnvelope(kind, payload));
    return RecordCodec.decode(RaftEnvelope.class, reply).payload();
  }

  private static byte[] encodeEnvelope(RaftEnvelope.Kind kind, byte[] payload) {
    var incarnations = List.of(new IncarnationTracker.Incarnation(1, 1));
    return RecordCodec.encode(
        RaftEnvelope.class,
        new RaftEnvelope(kind, 1, 0, 3, incarnations, LogIdentity.LEGACY, payload));
  }

  @Override
  public void close() {
    log.close();
    assertEquals(List.of(), failures);
  }
}
