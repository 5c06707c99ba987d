package com.bilwater.winnow.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.input.ChangeTimes;
import com.bilwater.winnow.core.input.FileLookup;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.job.InputOptions;
import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.stores.InputStores;
import com.bilwater.winnow.stores.listing.LocalInputFiles;
import com.bilwater.winnow.stores.source.ByteSource;
import com.bilwater.winnow.stores.source.FileSignature;
import com.bilwater.winnow.stores.source.InputStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LocalInputTest {
  @TempDir Path directory;
  private Path root;
  private InputStore store;

  @BeforeEach
  void createFiles() throws IOException {
    root = directory.resolve("night [2]");
    for (String name :
        List.of(
            "b.csv",
            "a.csv",
            "c.csv.1",
            "day=1/d.csv",
            "_SUCCESS",
            ".a.csv.crc",
            "_temporary/e.csv",
            "../other.csv")) {
      Files.createDirectories(root.resolve(name).getParent());
      Files.writeString(root.resolve(name), "1,2\n");
    }
    // Beside _temporary, the marker must not be older than the parts that a test adds.
    Files.setLastModifiedTime(
        root.resolve("_SUCCESS"), FileTime.from(Instant.now().plusSeconds(3600)));
    store = new InputStores(List.of(root.toString()), List.of(), Map.of());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "/;a.csv b.csv c.csv.1 day=1/d.csv",
        "/*.csv;a.csv b.csv",
        "/**/*.csv;a.csv b.csv day=1/d.csv",
        "/day=*;day=1/d.csv",
        "/*/?.csv;day=1/d.csv",
        "/{a,c}.*;a.csv c.csv.1",
        "/_SUCCESS;_SUCCESS"
      })
  void listsPartsInNameOrder(String suffix, String expectedNames) {
    for (String scheme : List.of("", "worker://")) {
      assertThat(store.listFiles(scheme + root + suffix))
          .extracting(file -> root.relativize(Path.of(file.location())).toString())
          .containsExactly(expectedNames.split(" "));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "'', _SUCCESS",
    "/a.csv, _SUCCESS",
    "/day=*/*.csv, _SUCCESS",
    "/day=1, day=1/_SUCCESS",
    "/day=2/*.csv, day=2/_SUCCESS"
  })
  void requiresTheMarkerOfTheInputDirectory(String suffix, String markerName) throws IOException {
    Path marker = root.resolve(markerName);
    Files.deleteIfExists(marker);
    for (String scheme : List.of("", "worker://")) {
      MemoryInput.assertRefused(
          () -> store.requireMarker(scheme + root + suffix, true),
          ErrorCode.INPUT_NOT_READY,
          marker.toString());
    }
    Files.createDirectories(marker.getParent());
    Files.createFile(marker);
    store.requireMarker(root + suffix, true);
    MemoryInput.assertRefused(
        () -> store.requireMarker(directory.toString(), true),
        ErrorCode.INPUT_NOT_ALLOWED,
        "input roots");
  }

  /** ELOOP stands for EIO, which a test cannot cause without privileges. */
  @ParameterizedTest
  @ValueSource(strings = {"disk2/export", "disk*/export/*.csv"})
  void reportsALookupErrorInsteadOfAbsentParts(String suffix) throws IOException {
    Files.writeString(
        Files.createDirectories(root.resolve("disk1/export")).resolve("a.csv"), "1,2\n");
    Files.createSymbolicLink(root.resolve("disk2"), Path.of("disk2"));

    MemoryInput.assertRefused(
        () -> LocalInputFiles.listFiles(root + "/" + suffix),
        ErrorCode.INPUT_UNREADABLE,
        "Cannot look up " + root.resolve("disk2"));
    MemoryInput.assertRefused(
        () -> store.listFiles(root + "/a.csv/export"), ErrorCode.INPUT_NOT_FOUND, "a.csv/export");
  }

  @ParameterizedTest
  @ValueSource(strings = {"other.csv", "absent.csv"})
  void refusesAMarkerLinkThatLeavesTheRoots(String targetName) throws IOException {
    Files.delete(root.resolve("_SUCCESS"));
    Files.createSymbolicLink(root.resolve("_SUCCESS"), directory.resolve(targetName));

    MemoryInput.assertRefused(
        () -> store.listFiles(root.toString()), ErrorCode.INPUT_NOT_ALLOWED, "input roots");
  }

  @Test
  void doesNotExamineATableRootOutsideTheRoots() throws IOException {
    Files.createDirectory(root.resolve("_delta_log"));
    String partition = root + "/day=1";

    assertThat(new InputStores(List.of(partition), List.of(), Map.of()).listFiles(partition))
        .hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "/a.csv", "/day=*"})
  void requiresAMarkerThatIsNotMuchOlderThanTheParts(String suffix) throws IOException {
    Path marker = root.resolve("_SUCCESS");
    Files.setLastModifiedTime(marker, FileTime.from(Instant.now().minusSeconds(20)));
    MemoryInput.assertRefused(
        () -> store.listFiles(root.toString()), ErrorCode.INPUT_INCOMPLETE, "not older than");
    Files.move(root.resolve("_temporary"), root.resolve("_other"));
    assertThat(MemoryInput.listAwaitedFiles(store, root + suffix)).isNotEmpty();

    Files.setLastModifiedTime(marker, FileTime.from(Instant.now().minusSeconds(3600)));
    MemoryInput.assertRefused(
        () -> MemoryInput.listAwaitedFiles(store, root + suffix),
        ErrorCode.INPUT_NOT_READY,
        "not older than");
    assertThat(store.listFiles(root + suffix)).isNotEmpty();
  }

  @Test
  void ignoresAMarkerAboveARunningExport() throws IOException {
    Path table = root.resolve("table");
    Path temporary = Files.createDirectories(table.resolve("day=2/_temporary"));
    Files.createFile(table.resolve("_SUCCESS"));

    MemoryInput.assertRefused(
        () -> store.requireMarker(table.toString(), true), ErrorCode.INPUT_NOT_READY, "day=2");
    store.requireMarker(table + "/day={1,3}", true);
    Files.delete(temporary);
    store.requireMarker(table.toString(), true);
  }

  @Test
  void countsEachChangeTimeAsProgress() {
    List<InputFile> files = store.listFiles(root + "/*.csv");
    AtomicLong lookupCount = new AtomicLong();

    ScopedValue.where(FileLookup.LOOKUP_COUNT, lookupCount)
        .run(() -> files.forEach(ChangeTimes::addToVersion));

    assertThat(lookupCount).hasValue(2);
  }

  @Test
  void looksUpEachPartOnceInEachOfTwoScans() throws IOException {
    Path directory = Files.createDirectory(root.resolve("parts"));
    Files.writeString(directory.resolve("first.csv"), "1,2\n");
    long singlePartCount = countLookups(directory);
    for (int index = 0; index < 10; index++) {
      Files.writeString(directory.resolve(index + ".csv"), "1,2\n");
    }

    assertThat(countLookups(directory) - singlePartCount).isEqualTo(20);
  }

  private long countLookups(Path directory) {
    AtomicLong lookupCount = new AtomicLong();
    ScopedValue.where(FileLookup.LOOKUP_COUNT, lookupCount)
        .run(() -> store.listFiles(directory.toString()));
    return lookupCount.get();
  }

  @Test
  void recognizesZstdByAnySkippableFrame() throws IOException {
    Path path = Files.write(root.resolve("frame"), HexFormat.of().parseHex("5e2a4d1800000000"));
    InputFile file = store.listFiles(path.toString()).getFirst();

    try (ByteSource source = store.openFile(file)) {
      assertThat(FileSignature.readSignature(file, source)).isEqualTo(FileSignature.ZSTD);
    }
  }

  @Test
  void refusesMissingInputsAndInvalidLocations() {
    MemoryInput.assertRefused(
        () -> store.listFiles(root + "/absent.csv"), ErrorCode.INPUT_NOT_FOUND, "absent.csv");
    MemoryInput.assertRefused(
        () -> store.listFiles(root + "/*.parquet"), ErrorCode.INPUT_NOT_FOUND, "*.parquet");
    MemoryInput.assertRefused(
        () -> store.listFiles("hdfs:///a"), ErrorCode.INVALID_PARAMETER, "s3://");
  }

  @Test
  void readsOnlyUnderTheRoots() throws IOException {
    Path link = Files.createSymbolicLink(root.resolve("link.csv"), directory.resolve("other.csv"));
    for (String location :
        List.of(
            root + "/../other.csv",
            root + "/../absent.csv",
            directory + "/*",
            link.toString(),
            root.toString())) {
      MemoryInput.assertRefused(
          () -> store.listFiles(location), ErrorCode.INPUT_NOT_ALLOWED, "input roots");
    }
    MemoryInput.assertRefused(
        () -> store.openFile(new InputFile(link.toString(), 4, "")),
        ErrorCode.INPUT_NOT_ALLOWED,
        "link.csv");
  }

  @Test
  void refusesCredentialFilesUnderARootByAnyName() throws IOException {
    Path secret = root.resolve("a.csv");
    store = new InputStores(List.of("/"), List.of(root.resolve("absent.key"), secret), Map.of());
    for (Path path :
        List.of(
            secret,
            root.resolve("day=1/../a.csv"),
            Files.createSymbolicLink(root.resolve("symbolic.csv"), secret),
            Files.createLink(root.resolve("hard.csv"), secret))) {
      InputFile file = store.listFiles(path.toString()).getFirst();
      MemoryInput.assertRefused(
          () -> store.openFile(file), ErrorCode.INPUT_NOT_ALLOWED, "credential");
    }
    store.openFile(store.listFiles(root + "/b.csv").getFirst()).close();
  }

  @Test
  void listsAFileOnceUnderItsPathWithoutLinks() throws IOException {
    Files.createSymbolicLink(root.resolve("day=0"), Path.of("day=1"));
    Files.createSymbolicLink(root.resolve("0.csv"), root.resolve("b.csv"));
    Files.createSymbolicLink(root.resolve("day=1/parent"), Path.of(".."));
    Path hidden = Files.createDirectory(root.resolve(".store"));
    Files.writeString(hidden.resolve("f.csv"), "1,2\n");
    Files.createSymbolicLink(hidden.resolve("loop"), Path.of("../y"));
    Files.createSymbolicLink(root.resolve("y"), hidden);
    Files.createSymbolicLink(root.resolve("x"), hidden);

    for (String scheme : List.of("", "worker://")) {
      assertThat(store.listFiles(scheme + root))
          .extracting(file -> root.relativize(Path.of(file.location())).toString())
          .containsExactly("a.csv", "b.csv", "c.csv.1", "day=1/d.csv", "x/f.csv");
    }
    assertThat(store.listFiles(root + "/day=0")).hasSize(1);
    Files.createSymbolicLink(root.resolve("dangling.csv"), Path.of("absent.csv"));
    MemoryInput.assertRefused(
        () -> store.listFiles(root.toString()), ErrorCode.INPUT_UNREADABLE, "dangling.csv");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "../outside",
        "../outside/*.csv",
        "../outside/../night [2]/a.csv",
        "link",
        "link/a.csv",
        "l*/a.csv",
        ""
      })
  void refusesAlikeWhetherOrNotAPathOutsideTheRootsExists(String suffix) throws IOException {
    Path outside = directory.resolve("outside");
    Files.createSymbolicLink(root.resolve("link"), outside);
    ThrowingCallable listing = () -> store.listFiles(root + "/" + suffix);
    String message = catchThrowable(listing).getMessage();

    Files.writeString(Files.createDirectory(outside).resolve("a.csv"), "1,2\n");

    MemoryInput.assertRefused(listing, ErrorCode.INPUT_NOT_ALLOWED, "input roots");
    assertThat(catchThrowable(listing)).hasMessage(message);
  }

  @Test
  void refusesTheS3CredentialsFile() {
    store =
        new InputStores(
            List.of("/"), List.of(), Map.of("AWS_SHARED_CREDENTIALS_FILE", root + "/a.csv"));
    InputFile file = store.listFiles(root + "/a.csv").getFirst();
    MemoryInput.assertRefused(
        () -> store.openFile(file), ErrorCode.INPUT_NOT_ALLOWED, "credential");
  }

  @Test
  void tellsWorkerPartsApartByTheirInodes() throws IOException {
    Path path = root.resolve("a.csv");
    Path copy = Files.copy(path, root.resolve("copy"));
    Files.setLastModifiedTime(copy, Files.getLastModifiedTime(path));
    List<InputFile> files = store.listFiles("worker://" + path);
    assertThat(
            store
                .listFiles("worker://" + Files.createLink(root.resolve("link"), path))
                .getFirst()
                .version())
        .isEqualTo(files.getFirst().version());
    InputReader reader = new InputReader(store);
    InputLayout layout = reader.inspectInput(files, InputShape.EDGES, InputOptions.DEFAULTS);

    Files.move(copy, path, StandardCopyOption.REPLACE_EXISTING);

    MemoryInput.assertRefused(
        () -> reader.readFiles(layout, files, _ -> {}), ErrorCode.INPUT_CHANGED, "a.csv");
  }

  @Test
  void detectsAChangeThatKeepsTheSizeAndModificationTime() throws IOException {
    Path path = root.resolve("a.csv");
    InputFile file = store.listFiles(path.toString()).getFirst();
    List<InputFile> files = List.of(ChangeTimes.addToVersion(file));
    FileTime listedTime = Files.getLastModifiedTime(path);
    InputReader reader = new InputReader(store);
    InputLayout layout = reader.inspectInput(files, InputShape.EDGES, InputOptions.DEFAULTS);

    // A change time can have the resolution of a timer tick.
    while (files.contains(ChangeTimes.addToVersion(file))) {
      Files.setLastModifiedTime(Files.writeString(path, "3,4\n"), listedTime);
    }

    MemoryInput.assertRefused(
        () -> reader.readFiles(layout, files, _ -> {}), ErrorCode.INPUT_CHANGED, "a.csv");
  }

  @Test
  void detectsChangedFiles() throws IOException {
    Path path = root.resolve("a.csv");
    List<InputFile> files = store.listFiles(path.toString());
    FileTime listedTime = Files.getLastModifiedTime(path);
    InputReader reader = new InputReader(store);
    InputLayout layout = reader.inspectInput(files, InputShape.EDGES, InputOptions.DEFAULTS);
    Files.setLastModifiedTime(path, FileTime.fromMillis(0));
    MemoryInput.assertRefused(
        () -> reader.readFiles(layout, files, _ -> {}), ErrorCode.INPUT_CHANGED, "a.csv");
    for (String content : List.of("1,2\n3,4\n", "1,", "x,y,z\n")) {
      Files.setLastModifiedTime(Files.writeString(path, content), listedTime);
      MemoryInput.assertRefused(
          () -> reader.readFiles(layout, files, _ -> {}), ErrorCode.INPUT_CHANGED, "a.csv");
    }
    Files.delete(path);
    MemoryInput.assertRefused(
        () -> reader.readFiles(layout, files, _ -> {}), ErrorCode.INPUT_NOT_FOUND, "worker://");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/volume/export", "/volume/*/*.csv", "/*/*.csv"})
  void refusesADanglingLinkThatMayLeadToWorkerParts(String suffix) throws IOException {
    Files.createSymbolicLink(root.resolve("volume"), Path.of("absent"));
    MemoryInput.assertRefused(
        () -> store.listFiles("worker://" + root + suffix),
        ErrorCode.INPUT_UNREADABLE,
        "volume has no target");
  }
}
