package com.bilwater.winnow.server.worker.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.input.MarkerIdentity;
import com.bilwater.winnow.core.input.MarkerRequirement;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.server.worker.task.InputCallExecutor;
import com.bilwater.winnow.stores.InputStores;
import com.bilwater.winnow.stores.listing.MarkerFile;
import com.bilwater.winnow.stores.listing.SuccessMarker;
import com.bilwater.winnow.stores.source.ByteSource;
import com.bilwater.winnow.stores.source.InputStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MarkerCheckerTest {
  private static final MarkerRequirement WAITING = new MarkerRequirement(true, null);

  @AutoClose private final InputCallExecutor calls = new InputCallExecutor(1, 0);
  @TempDir private Path directory;
  private MarkerChecker checker;

  @ParameterizedTest
  @ValueSource(strings = {"edges.csv", "e[1]{a,b}*.csv"})
  void reportsAMarkerBesideAWorkerFile(String name) throws IOException {
    var stores = new InputStores(List.of(directory.toString()), List.of(), Map.of());
    checker = new MarkerChecker(stores, calls);
    String location = "worker://" + directory.resolve(name);
    assertThatThrownBy(() -> readMarker(location))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INPUT_NOT_READY);

    Files.createFile(directory.resolve("_SUCCESS"));
    MarkerIdentity marker = readMarker(location);
    // The marker of a glob is in the directory in which it starts.
    assertThat(marker.inputAbsent()).isEqualTo(!name.contains("*"));

    Files.writeString(directory.resolve(name), "1,2\n");
    Files.createFile(directory.resolve("e1a.csv"));
    assertThat(readMarker(location))
        .isEqualTo(
            new MarkerIdentity(
                marker.version(),
                null,
                false,
                marker.realLocation(),
                marker.modificationMillis(),
                null));
    assertThat(stores.listFiles(SuccessMarker.toFileGlob(location)))
        .isEqualTo(stores.listFiles(location));
  }

  @Test
  void runsOneProbeOfAJobAtATime() {
    List<Message> nestedReplies = new ArrayList<>();
    InputStore store =
        new InputStore() {
          @Override
          public MarkerFile requireMarker(String location, boolean partsCompared) {
            if (location.equals("/outer")) {
              nestedReplies.add(checkMarker(1, "/inner"));
              nestedReplies.add(checkMarker(2, "/inner"));
            }
            return new MarkerFile(
                new InputFile(location + "/_SUCCESS", 0, "1"), "0:1", "", "/_SUCCESS", 1);
          }

          @Override
          public List<InputFile> listFiles(String location, long maxListingBytes) {
            throw new UnsupportedOperationException();
          }

          @Override
          public ByteSource openFile(InputFile file) {
            throw new UnsupportedOperationException();
          }
        };
    checker = new MarkerChecker(store, calls);
    Message report = checkMarker(1, "/outer");

    assertThat(nestedReplies).containsExactly(new Message.Unreachable(true), report);
    assertThat(checkMarker(1, "/inner")).isEqualTo(report);
  }

  private Message checkMarker(long jobId, String location) {
    return checker.checkMarker(new TaskMessage.CheckMarker(jobId, location, WAITING));
  }

  private MarkerIdentity readMarker(String location) {
    return ((TaskMessage.MarkerReport) checkMarker(1, location)).marker();
  }
}
