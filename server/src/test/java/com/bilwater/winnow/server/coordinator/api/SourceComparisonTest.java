package com.bilwater.winnow.server.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.input.TableSnapshot;
import com.bilwater.winnow.protocol.message.FileSetDigest;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.SourceIdentity;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.server.coordinator.api.SourceComparison.Declarations;
import com.bilwater.winnow.server.coordinator.api.SourceComparison.Verdict;
import com.bilwater.winnow.server.coordinator.api.SourceComparison.WorkerReply;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SourceComparisonTest {
  private static final InputFile PART = new InputFile("/input/part.csv", 10, "1#a");
  private static final FileSetDigest RECORDED = FileSetDigest.ofFile(PART);

  private static final Declarations SEALED = new Declarations(false, true, false);
  private static final Declarations UNDECLARED = new Declarations(false, false, false);

  private static Message digestFile(InputFile file) {
    return new TaskMessage.InputDigest(
        FileSetDigest.ofFile(file), new long[] {FileSetDigest.computePartKey(file)}, 0, 0);
  }

  private static Message createMessage(String kind) {
    return switch (kind) {
      case "same", "modified" -> digestFile(PART);
      case "rewritten" -> digestFile(new InputFile(PART.location(), 10, "1#b"));
      case "added" -> digestFile(new InputFile("/input/added.csv", 10, "1#a"));
      case "unreachable", "down" -> new Message.Unreachable(false);
      case "empty", "lost" -> new Message.Failure(new Reason(ErrorCode.INPUT_NOT_FOUND, kind));
      default -> new Message.Failure(new Reason(ErrorCode.valueOf(kind), kind));
    };
  }

  /**
   * The workers have the ids 0, 1 and so on. One with the reply {@code removed} is omitted, and an
   * {@code unreachable} one is not exempt, unlike one that is {@code down}. A {@code lost} one is
   * empty after a disk change.
   */
  private static List<WorkerReply> createReplies(String kinds) {
    List<WorkerReply> replies = new ArrayList<>();
    List<String> kindList = List.of(kinds.split(" "));
    for (int index = 0; index < kindList.size(); index++) {
      String kind = kindList.get(index);
      if (!kind.equals("removed")) {
        replies.add(
            new WorkerReply(
                Integer.toString(index),
                "machine-" + index,
                kind.equals("down"),
                kind.equals("lost"),
                kind.equals("modified"),
                createMessage(kind)));
      }
    }
    return replies;
  }

  /** Workers 0 to 2 had parts, worker 3 had none, and worker 4 was skipped. */
  @ParameterizedTest
  @CsvSource({
    "1, same same same empty same, UNCHANGED",
    "1, same same same unreachable unreachable, UNCHANGED",
    "1, same rewritten same empty empty, CHANGED",
    "1, unreachable rewritten same empty empty, CHANGED",
    "1, same same same same empty, CHANGED",
    "1, same same empty empty empty, CHANGED",
    "1, same same removed empty empty, UNCHANGED",
    "1, same same lost empty empty, UNCHANGED",
    "1, same empty lost empty empty, CHANGED",
    "1, same rewritten removed empty empty, CHANGED",
    "2, same lost unreachable empty empty, UNKNOWN",
    "1, same same same empty modified, UNCHANGED",
    "1, same same same INPUT_INCOMPLETE empty, CHANGED",
    "1, same same unreachable empty empty, UNKNOWN",
    "1, same same INPUT_UNREADABLE empty empty, UNKNOWN",
    "1, empty empty unreachable empty empty, UNKNOWN",
    "1, empty empty removed empty empty, GONE",
    "2, same same unreachable empty empty, UNCHANGED",
    "2, same same empty empty empty, UNCHANGED",
    "2, same empty unreachable empty empty, UNKNOWN",
    "2, same empty empty empty empty, CHANGED",
    "2, empty empty unreachable empty empty, GONE",
    "2, empty unreachable unreachable empty empty, UNKNOWN",
    "1, same same down empty empty, UNCHANGED",
    "1, same rewritten down empty empty, CHANGED",
    "1, same empty down empty empty, CHANGED",
    "1, same INPUT_UNREADABLE down empty empty, UNKNOWN",
    "1, empty empty down empty empty, GONE",
    "1, down down down empty empty, UNKNOWN",
    "1, same same same empty rewritten, UNCHANGED",
    "1, same same same empty added, CHANGED",
    "1, empty empty empty empty added, CHANGED",
    "1, same same down empty added, UNKNOWN"
  })
  void comparesSealedWorkerParts(int minCopyCount, String replies, Verdict expected) {
    assertThat(compareThreeHolders(minCopyCount, SEALED, createReplies(replies)))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "false, same same same empty same, UNCHANGED",
    "false, same same same unreachable empty, UNKNOWN",
    "false, same same same empty unreachable, UNKNOWN",
    "false, same same unreachable empty empty, UNKNOWN",
    "false, empty empty empty unreachable empty, UNKNOWN",
    "false, same rewritten same unreachable empty, CHANGED",
    "true, same same same unreachable unreachable, UNCHANGED",
    "true, same same same empty modified, CHANGED"
  })
  void comparesUnsealedWorkerParts(boolean counted, String replies, Verdict expected) {
    assertThat(
            compareThreeHolders(2, new Declarations(false, false, counted), createReplies(replies)))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"machine-0, UNCHANGED", "machine-3, UNKNOWN"})
  void letsAWorkerWithTheSamePartsAnswerForItsMachine(String machineId, Verdict expected) {
    List<WorkerReply> replies = createReplies("same same removed empty empty");
    replies.add(new WorkerReply("2", machineId, false, false, false, createMessage("unreachable")));

    assertThat(compareThreeHolders(1, UNDECLARED, replies)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"true, false, UNCHANGED", "true, true, CHANGED", "false, false, CHANGED"})
  void countsThePartsOfOneLostDiskAsGone(boolean partsLost, boolean modified, Verdict expected) {
    SourceIdentity recorded =
        new SourceIdentity(
            List.of(new SourceIdentity.Listing("0", RECORDED.addFiles(RECORDED))),
            false,
            1,
            Set.of());
    WorkerReply reply = new WorkerReply("0", "", false, partsLost, modified, digestFile(PART));

    assertThat(SourceComparison.compareWorkerParts(recorded, UNDECLARED, List.of(reply)).verdict())
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"rtt, UNCHANGED", "rtt_old, CHANGED"})
  void comparesTheSchemaOfATable(String columnName, Verdict expected) {
    SourceIdentity recorded = SourceIdentity.ofSingleListing(RECORDED, false, digestSchema("rtt"));
    var current = new TaskMessage.InputDigest(RECORDED, new long[0], 0, digestSchema(columnName));

    assertThat(SourceComparison.compareSharedListing(recorded, current).verdict())
        .isEqualTo(expected);
  }

  private static long digestSchema(String columnName) {
    return TableSnapshot.computeSchemaDigest(
        new TableSnapshot(
            "1",
            Map.of(3, columnName),
            Map.of(),
            List.of(columnName),
            Set.of(),
            Map.of(),
            Set.of(),
            Map.of()));
  }

  private static Verdict compareThreeHolders(
      int minCopyCount, Declarations declarations, List<WorkerReply> replies) {
    SourceIdentity recorded =
        new SourceIdentity(
            Stream.of("0", "1", "2").map(id -> new SourceIdentity.Listing(id, RECORDED)).toList(),
            false,
            minCopyCount,
            Set.of("4"));
    return SourceComparison.compareWorkerParts(recorded, declarations, replies).verdict();
  }

  @ParameterizedTest
  @CsvSource({"machine-0, UNCHANGED", "machine-1, CHANGED"})
  void findsCopiesOfDistinctPartsOnlyOnTheSameMachine(String skippedMachineId, Verdict expected) {
    SourceIdentity recorded =
        new SourceIdentity(
            List.of(new SourceIdentity.Listing("0", RECORDED)), false, 1, Set.of("1"));
    List<WorkerReply> replies =
        List.of(
            new WorkerReply("0", "machine-0", false, false, false, digestFile(PART)),
            new WorkerReply("1", skippedMachineId, false, false, false, digestFile(PART)));

    assertThat(
            SourceComparison.compareWorkerParts(
                    recorded, new Declarations(true, false, true), replies)
                .verdict())
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "same empty, CHANGED",
    "empty unreachable, UNKNOWN",
    "empty down, GONE",
    "empty empty, GONE"
  })
  void findsNoJobOfAnEarlierReleaseUnchanged(String replies, Verdict expected) {
    assertThat(SourceComparison.compareWorkerParts(null, SEALED, createReplies(replies)).verdict())
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "empty down, false, GONE",
    "down down, true, UNKNOWN",
    "empty INPUT_UNRESPONSIVE, true, UNKNOWN",
    "INPUT_NOT_ALLOWED, true, GONE",
    "INPUT_NOT_ALLOWED, false, UNKNOWN",
    "INPUT_NOT_ALLOWED empty, false, GONE",
    "empty INPUT_INCOMPLETE, false, CHANGED"
  })
  void combinesTheFailuresOfASharedInput(String replies, boolean localPath, Verdict expected) {
    assertThat(
            SourceComparison.combineFailures(
                    createReplies(replies).stream().map(WorkerReply::message).toList(), localPath)
                .verdict())
        .isEqualTo(expected);
  }

  @Test
  void matchesAnOfferWithAListingInAnotherOrder() {
    FileSetDigest listing =
        FileSetDigest.ofFiles(
            List.of(new InputFile("/b", 2, "7#3"), new InputFile("/a", 1, "5#4")));
    List<InputFile> offered = List.of(new InputFile("/a", 1, "5"), new InputFile("/b", 2, "7"));

    assertThat(listing.matchesFiles(FileSetDigest.ofOffer(offered, 7L))).isTrue();
    assertThat(listing.matchesFiles(FileSetDigest.ofOffer(offered, null))).isTrue();
    assertThat(listing.matchesFiles(FileSetDigest.ofOffer(offered, 8L))).isFalse();
  }
}
