package com.bilwater.winnow.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.input.MarkerRequirement;
import com.bilwater.winnow.core.input.SealHeader;
import com.bilwater.winnow.stores.InputStores;
import com.bilwater.winnow.stores.listing.ExportLister;
import com.bilwater.winnow.stores.listing.LocalInputFiles;
import com.bilwater.winnow.stores.listing.Seal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The listing of sealed exports. */
class SealTest {
  private static final List<String> NAMES =
      List.of("a.csv", "day=1/a\nb/100% b.csv", "day=1/empty.csv", "day=2/é[1].csv");

  @TempDir Path directory;
  private InputStores store;

  static void sealDirectory(Path sealedDirectory, String inputVersion) throws IOException {
    List<InputFile> parts = LocalInputFiles.listSealedFiles(sealedDirectory);
    SealHeader header =
        new SealHeader(
            inputVersion, 0, 0, parts.size(), parts.stream().mapToLong(InputFile::sizeBytes).sum());
    Files.writeString(
        sealedDirectory.resolve("_SUCCESS"),
        Seal.formatSeal(
            header, sealedDirectory + "/", parts, IntStream.range(0, parts.size()).toArray()));
  }

  @BeforeEach
  void writeExport() throws IOException {
    store = new InputStores(List.of(directory.toString()), List.of(), Map.of());
    for (String name : NAMES) {
      Files.createDirectories(directory.resolve(name).getParent());
      Files.writeString(directory.resolve(name), name.contains("empty") ? "" : "1,2\n3,45\n");
    }
    sealDirectory(directory, "night 9");
  }

  private ExportLister.Export listExport(String location) {
    return ExportLister.listExport(
        store, location, Long.MAX_VALUE, new MarkerRequirement(false, "night 9"));
  }

  private void assertNotReady(String location, String expectedText) {
    MemoryInput.assertRefused(() -> listExport(location), ErrorCode.INPUT_NOT_READY, expectedText);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "worker://"})
  void acceptsAnIntactExportWithAnyFileTimes(String scheme) throws IOException {
    long fingerprint = listExport(scheme + directory).marker().computeFingerprint();
    SplittableRandom random = new SplittableRandom(1);
    for (int trial = 0; trial < 20; trial++) {
      for (String name : Stream.concat(NAMES.stream(), Stream.of("_SUCCESS")).toList()) {
        Files.setLastModifiedTime(
            directory.resolve(name), FileTime.fromMillis(random.nextLong(1L << 41)));
      }
      ExportLister.Export export = listExport(scheme + directory);
      assertThat(export.files()).hasSameSizeAs(NAMES);
      assertThat(export.marker().computeFingerprint()).isEqualTo(fingerprint);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "worker://"})
  void refusesEveryTruncationOfAPartOrOfTheSeal(String scheme) throws IOException {
    for (String name : Stream.concat(NAMES.stream(), Stream.of("_SUCCESS")).toList()) {
      Path file = directory.resolve(name);
      byte[] content = Files.readAllBytes(file);
      for (int length = 0; length < content.length; length++) {
        Files.write(file, Arrays.copyOf(content, length));
        assertNotReady(scheme + directory, file.toString());
      }
      Files.write(file, content);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "worker://"})
  void refusesAnyMissingPart(String scheme) throws IOException {
    for (String name : NAMES.reversed()) {
      Files.delete(directory.resolve(name));
      assertNotReady(scheme + directory, "the sealed part " + directory.resolve(name));
    }
  }

  @Test
  void refusesAFurtherPartAndAnotherVersion() throws IOException {
    Files.createFile(directory.resolve("b.csv"));
    assertNotReady(directory.toString(), "a seal that lists " + directory.resolve("b.csv"));
    sealDirectory(directory, "night 8");
    assertNotReady(directory.toString(), "which has 'night 8'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "night 9\n", "{\"input_version\": \"night 9\", \"filenames\": []}\n"})
  void takesAMarkerWithOtherContentOnlyAsAMarker(String content) throws IOException {
    Files.writeString(directory.resolve("_SUCCESS"), content.repeat(5_000));

    assertNotReady(directory.toString(), "'winnow seal' did not write");
    assertThat(MemoryInput.listAwaitedFiles(store, directory.toString())).hasSameSizeAs(NAMES);
  }

  @Test
  void comparesOnlyThePartsThatTheInputSelects() throws IOException {
    Files.writeString(directory.resolve("points.parquet"), "other");
    Files.createSymbolicLink(directory.resolve("latest"), Path.of("day=1"));
    sealDirectory(directory, "night 9");
    Files.delete(directory.resolve("points.parquet"));
    assertThat(listExport(directory + "/a.csv").files()).hasSize(1);
    assertThat(listExport(directory + "/day=*").files()).hasSize(3);

    Files.delete(directory.resolve("day=1/empty.csv"));
    assertThat(listExport(directory + "/day={2,3}/*.csv").files()).hasSize(1);
    assertNotReady(directory + "/day=*/*.csv", "empty.csv");
  }

  @Test
  void reportsNoPartsOnlyForAWorkerWithoutPartsAndSeal() throws IOException {
    Files.delete(directory.resolve("a.csv"));
    assertNotReady("worker://" + directory + "/a.csv", "the sealed part");

    Files.delete(directory.resolve("_SUCCESS"));
    assertNotReady("worker://" + directory, "_SUCCESS");
    MemoryInput.assertRefused(
        () -> listExport("worker://" + directory + "/absent"), ErrorCode.INPUT_NOT_FOUND, "absent");
  }

  @Test
  void refusesOneShardAsASharedInput() throws IOException {
    Path marker = directory.resolve("_SUCCESS");
    Files.writeString(marker, Files.readString(marker).replace(" parts=", " shard=1/2 parts="));

    MemoryInput.assertRefused(
        () -> listExport(directory.toString()), ErrorCode.INPUT_INCOMPLETE, "shard 1/2");
    assertThat(listExport("worker://" + directory).marker().seal().shardIndex()).isEqualTo(1);
  }

  @Test
  void sealsNoRunningExport() throws IOException {
    Files.createDirectory(directory.resolve("day=2/_temporary"));
    MemoryInput.assertRefused(
        () -> sealDirectory(directory, "night 9"), ErrorCode.INPUT_INCOMPLETE, "day=2/_temporary");
  }

  @Test
  void acceptsAnAwaitedCopyWithOldTimesThatIsRenamedIntoPlace() throws IOException {
    Path copy = Files.createDirectory(directory.resolve("_copy"));
    for (String name : List.of("part-0.csv", "_SUCCESS")) {
      Files.setLastModifiedTime(Files.createFile(copy.resolve(name)), FileTime.fromMillis(0));
    }
    Path export = Files.move(copy, directory.resolve("export"));

    assertThat(MemoryInput.listAwaitedFiles(store, export.toString())).hasSize(1);
  }

  @Test
  void returnsTheChecksumsOfTheSelectedPartsUnlessTheSealIsOfTheFirstFormat() throws IOException {
    assertThat(listExport(directory + "/day=*").marker().partChecksums())
        .isEqualTo("000000010000000200000003");

    Files.writeString(
        directory.resolve("_SUCCESS"),
        "winnow-seal-1 parts=1 bytes=9 input-version=night 9\n9 a.csv\n");
    assertThat(listExport(directory + "/a.csv").marker().partChecksums()).isNull();
  }

  @Test
  void comparesASealOf200000Parts() throws IOException {
    List<InputFile> parts =
        IntStream.range(0, 200_000)
            .mapToObj(index -> new InputFile("%s/part-%06d".formatted(directory, index), 1, ""))
            .toList();
    Files.writeString(
        directory.resolve("_SUCCESS"),
        Seal.formatSeal(
            new SealHeader("night 9", 0, 0, parts.size(), parts.size()),
            directory + "/",
            parts,
            new int[parts.size()]));
    for (int index = 199_990; index < 199_999; index++) {
      Files.writeString(directory.resolve("part-" + index), "\n");
    }

    assertThat(listExport(directory + "/part-19999[0-8]").files()).hasSize(9);
    assertNotReady(directory + "/part-19999*", "part-199999");
  }
}
