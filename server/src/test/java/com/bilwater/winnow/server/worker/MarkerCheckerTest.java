package com.bilwater.winnow.server.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.InputFile;
import com.bilwater.winnow.core.job.LocalInputFiles;
import com.bilwater.winnow.core.job.SuccessMarker;
import com.bilwater.winnow.core.job.UnfinishedExport;
import com.bilwater.winnow.formats.source.ByteSource;
import com.bilwater.winnow.formats.source.InputStore;
import com.bilwater.winnow.formats.source.InputStores;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.TaskMessage.WorkerMarker;
import com.bilwater.winnow.protocol.message.TaskMessage.WorkerMarker.Content;
import com.bilwater.winnow.server.worker.task.InputCallExecutor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class MarkerCheckerTest {
  private static final long WAIT_TIMEOUT_MILLIS = 120_000;
  @AutoClose private final InputCallExecutor calls = new InputCallExecutor(1);
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"edges.csv", "e[1]{a,b}*.csv"})
  void reportsAMarkerBesideAWorkerFile(String name) throws IOException {
    var stores = new InputStores(List.of(directory.toString()), List.of(), Map.of());
    var checker = new MarkerChecker(stores, calls, WAIT_TIMEOUT_MILLIS);
    var request = new TaskMessage.CheckMarker(1, "worker://" + directory.resolve(name), null);
    assertThatThrownBy(() -> checker.checkMarker(request))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INPUT_NOT_READY);

    long markerMillis = Files.createFile(directory.resolve("_SUCCESS")).toFile().lastModified();
    // The marker of a glob is in the directory in which it starts.
    assertThat(checker.checkMarker(request))
        .isEqualTo(
            new WorkerMarker(
                name.contains("*") ? Content.NO_PARTS : Content.NO_PATH,
                markerMillis,
                WAIT_TIMEOUT_MILLIS));

    Files.createFile(directory.resolve(name));
    Files.createFile(directory.resolve("e1a.csv"));
    assertThat(checker.checkMarker(request))
        .isEqualTo(new WorkerMarker(Content.EMPTY_FILE, markerMillis, WAIT_TIMEOUT_MILLIS));
    assertThat(checker.checkMarker(new TaskMessage.CheckMarker(1, "worker://" + directory, null)))
        .isEqualTo(new WorkerMarker(Content.EMPTY_PARTS, markerMillis, WAIT_TIMEOUT_MILLIS));

    Files.writeString(directory.resolve(name), "1,2\n");
    assertThat(checker.checkMarker(request))
        .isEqualTo(new WorkerMarker(Content.FILE, markerMillis, WAIT_TIMEOUT_MILLIS));
    assertThat(stores.listFiles(SuccessMarker.toFileGlob(request.location())))
        .isEqualTo(stores.listFiles(request.location()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "/*/part-*.csv"})
  void reportsWhetherAnyOfManyPartsHasData(String glob) throws IOException {
    var checker =
        new MarkerChecker(
            new InputStores(List.of(directory.toString()), List.of(), Map.of()),
            calls,
            WAIT_TIMEOUT_MILLIS);
    var request = new TaskMessage.CheckMarker(1, "worker://" + directory + glob, null);
    Path partition = Files.createDirectory(directory.resolve("day=9"));
    for (int index = 0; index < 1200; index++) {
      Files.createFile(partition.resolve("part-%d.csv".formatted(index)));
    }
    long markerMillis =
        Files.writeString(directory.resolve("_SUCCESS"), "{}").toFile().lastModified();
    assertThat(checker.checkMarker(request))
        .isEqualTo(new WorkerMarker(Content.EMPTY_PARTS, markerMillis, WAIT_TIMEOUT_MILLIS));
    assertThat(LocalInputFiles.hasData(directory + glob, _ -> {}, Duration.ZERO)).isTrue();

    Files.writeString(partition.resolve("part-600.csv"), "1,2\n");
    assertThat(checker.checkMarker(request))
        .isEqualTo(new WorkerMarker(Content.PARTS, markerMillis, WAIT_TIMEOUT_MILLIS));
  }

  @Test
  void ignoresTheMarkerOfASharedGlobWithoutParts() throws IOException {
    var checker =
        new MarkerChecker(
            new InputStores(List.of(directory.toString()), List.of(), Map.of()),
            calls,
            WAIT_TIMEOUT_MILLIS);
    var request = new TaskMessage.CheckMarker(1, directory + "/day9-*.csv", null);
    Files.writeString(directory.resolve("day8-0.csv"), "1,2\n");
    Files.createFile(directory.resolve("_SUCCESS"));
    assertThatThrownBy(() -> checker.checkMarker(request))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INPUT_NOT_READY);

    Files.writeString(directory.resolve("day9-0.csv"), "1,2\n");
    assertThat(checker.checkMarker(request)).isEqualTo(new Message.Ack());
  }

  @Test
  void ignoresAMarkerFromBeforeTheClientsExport() throws IOException {
    var checker =
        new MarkerChecker(
            new InputStores(List.of(directory.toString()), List.of(), Map.of()),
            calls,
            WAIT_TIMEOUT_MILLIS);
    Files.writeString(directory.resolve("part.csv"), "1,2\n");
    long markerMillis = Files.createFile(directory.resolve("_SUCCESS")).toFile().lastModified();

    assertThat(checker.checkMarker(new TaskMessage.CheckMarker(1, "worker://" + directory, null)))
        .isEqualTo(new WorkerMarker(Content.PARTS, markerMillis, WAIT_TIMEOUT_MILLIS));
    assertThat(
            checker.checkMarker(
                new TaskMessage.CheckMarker(
                    1, directory.toString(), new UnfinishedExport(markerMillis, 0, false))))
        .isEqualTo(new Message.Ack());
    var request =
        new TaskMessage.CheckMarker(
            1, directory.toString(), new UnfinishedExport(markerMillis + 3_600_000, 0, false));
    assertThatThrownBy(() -> checker.checkMarker(request))
        .hasMessageContaining("the client's files");
  }

  @Test
  void comparesTheClientsParentDirectoryOnlyWithTheMarkerOfAFile() throws IOException {
    var checker =
        new MarkerChecker(
            new InputStores(List.of(directory.toString()), List.of(), Map.of()),
            calls,
            WAIT_TIMEOUT_MILLIS);
    Path file = Files.writeString(directory.resolve("edges.csv"), "1,2\n");
    long markerMillis = Files.createFile(directory.resolve("_SUCCESS")).toFile().lastModified();
    var export = new UnfinishedExport(markerMillis + 3_600_000, 0, true);

    assertThatThrownBy(
            () -> checker.checkMarker(new TaskMessage.CheckMarker(1, file.toString(), export)))
        .hasMessageContaining("the client's files");
    for (String input : List.of(directory.toString(), directory + "/*.csv")) {
      assertThat(checker.checkMarker(new TaskMessage.CheckMarker(1, input, export)))
          .isEqualTo(new Message.Ack());
    }
  }

  @Test
  void acceptsAPreservedModificationTimeOnlyInTheClientsDirectory() throws IOException {
    var checker =
        new MarkerChecker(
            new InputStores(List.of(directory.toString()), List.of(), Map.of()),
            calls,
            WAIT_TIMEOUT_MILLIS);
    Files.setLastModifiedTime(
        Files.createFile(directory.resolve("_SUCCESS")), FileTime.fromMillis(0));
    long inode = UnfinishedExport.readInode(directory);
    LongFunction<Message> checkMarker =
        clientInode ->
            checker.checkMarker(
                new TaskMessage.CheckMarker(
                    1,
                    directory.toString(),
                    new UnfinishedExport(directory.toFile().lastModified(), clientInode, false)));

    assertThat(checkMarker.apply(inode)).isEqualTo(new Message.Ack());
    assertThatThrownBy(() -> checkMarker.apply(inode + 1))
        .hasMessageContaining("the client's files");
  }

  @Test
  @ExpectedToFail(
      value = "The new directory equals an old export that only the workers have",
      withExceptions = WinnowException.class)
  void acceptsAPreservedModificationTimeInADirectoryThatReplacedTheClients() throws IOException {
    Path input = Files.createDirectory(directory.resolve("input"));
    var export =
        new UnfinishedExport(
            input.toFile().lastModified(), UnfinishedExport.readInode(input), false);
    Path copy = Files.createDirectory(directory.resolve("copy"));
    Files.setLastModifiedTime(Files.createFile(copy.resolve("_SUCCESS")), FileTime.fromMillis(0));
    Files.move(copy, input, StandardCopyOption.ATOMIC_MOVE);

    export.requireLaterMarker(input);
  }

  @Test
  void comparesFewerPartsOnASlowMount() {
    List<Long> entryCounts = new ArrayList<>();
    InputStore store =
        new InputStore() {
          @Override
          public void requireMarker(String location, long maxEntryCount) {
            entryCounts.add(maxEntryCount);
            LockSupport.parkNanos(100_000_000);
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

    new MarkerChecker(store, calls, WAIT_TIMEOUT_MILLIS)
        .checkMarker(new TaskMessage.CheckMarker(1, "/input", null));

    assertThat(entryCounts).isNotEmpty().allMatch(count -> count <= 50);
  }
}
