package com.bilwater.winnow.client.upload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.input.SealHeader;
import com.bilwater.winnow.core.job.InputOptions;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.JobSpecBuilder;
import com.bilwater.winnow.protocol.api.UploadOffer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class OfferListerTest {
  @TempDir Path directory;

  @Test
  void namesTheEncodingForAPathThatItCannotRepresent() {
    // No encoding can represent an unpaired surrogate.
    JobSpec spec = JobSpec.builder("msf", "/edges-" + Character.MIN_SURROGATE).build();

    assertThatThrownBy(() -> new OfferLister(spec, false).findOffer())
        .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_PARAMETER)
        .hasMessageContaining("LC_ALL=C.UTF-8");
  }

  @Test
  void offersEachLocalInputBesideARemoteOne() throws IOException {
    String path = Files.writeString(directory.resolve("a.csv"), "1,2\n").toString();

    assertThat(findOffer(JobSpec.builder("kmeans", path).sideInput("s3://bucket/a"), true).files())
        .hasSize(1);
    assertThat(
            findOffer(JobSpec.builder("kmeans", "worker:///a").sideInput(path), false).sideFiles())
        .hasSize(1);
  }

  @Test
  void offersOnlyTheChangeTimesOfTooManyFiles() throws IOException {
    for (int index = 0; index < 50_000; index++) {
      Files.createFile(directory.resolve(index + ".csv"));
    }
    JobSpecBuilder job = JobSpec.builder("kmeans", directory.toString());
    UploadOffer fullOffer = findOffer(job, false);
    assertThat(fullOffer.files().size()).isEqualTo(50_000);

    UploadOffer offer = findOffer(job.sideInput(directory + "/0.csv"), false);

    assertThat(offer.files().size()).isZero();
    assertThat(offer.sideFiles()).hasSize(1);
    assertThat(offer.changeTimeSum()).isNotZero().isEqualTo(fullOffer.changeTimeSum());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void offersOnlyTheChangeTimesOfNamesThatExceedARequestOrALogEntry(boolean longPaths)
      throws IOException {
    Path parent =
        Files.createDirectories(
            directory.resolve(longPaths ? ("d".repeat(200) + "/").repeat(4) : ""));
    Random random = new Random(1);
    byte[] name = new byte[longPaths ? 4 : 110];
    for (int index = 0; index < 10_000; index++) {
      random.nextBytes(name);
      Files.createFile(parent.resolve(index + HexFormat.of().formatHex(name) + ".csv"));
    }

    UploadOffer offer = findOffer(JobSpec.builder("kmeans", parent.toString()), false);

    assertThat(offer.files().size()).isZero();
    assertThat(offer.changeTimeSum()).isNotZero();
  }

  @Test
  void offersTheSideInputBeforeTheMarkerExists() throws IOException {
    String path = Files.writeString(directory.resolve("a.csv"), "1,2\n").toString();

    UploadOffer offer =
        findOffer(
            JobSpec.builder("kmeans", path).sideInput(path).waitForInput(Duration.ofHours(1)),
            false);

    assertThat(offer.files()).isEmpty();
    assertThat(offer.sideFiles()).hasSize(1);
  }

  @Test
  void offersNoFilesBesideAStaleMarker() throws IOException {
    Files.writeString(directory.resolve("a.csv"), "1,2\n");
    Path marker = Files.createFile(directory.resolve("_SUCCESS"));
    JobSpecBuilder job =
        JobSpec.builder("msf", directory.toString()).waitForInput(Duration.ofHours(1));
    assertThat(findOffer(job, false).files()).hasSize(1);

    Files.setLastModifiedTime(marker, FileTime.fromMillis(0));
    assertThat(findOffer(job, false)).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"*.csv", "edges.csv", "unmounted/export", "loop/export"})
  void leavesAnAwaitedInputThatItLacksToTheWorkers(String input) throws IOException {
    Files.writeString(directory.resolve("night.json"), "{}");
    Files.createSymbolicLink(directory.resolve("unmounted"), Path.of("absent"));
    Files.createSymbolicLink(directory.resolve("loop"), Path.of("loop"));
    JobSpecBuilder job =
        JobSpec.builder("msf", directory + "/" + input).waitForInput(Duration.ofHours(1));
    assertThat(findOffer(job, false)).isNull();
  }

  @Test
  void offersOnlyTheFilesThatEqualTheirSeal() throws IOException {
    Path part = Files.writeString(directory.resolve("a.csv"), "1,2\n");
    JobSpecBuilder job = JobSpec.builder("msf", directory.toString()).inputVersion("9");
    assertThat(findOffer(job, false).failure().message()).contains("_SUCCESS");

    Files.writeString(
        directory.resolve("_SUCCESS"), "winnow-seal-1 parts=1 bytes=4 input-version=9\n4 a.csv\n");
    assertThat(findOffer(job, false).files()).hasSize(1);
    assertThat(findOffer(job, false).marker().seal()).isEqualTo(new SealHeader("9", 0, 0, 1, 4));

    Files.delete(part);
    assertThat(findOffer(job, false).failure().code()).isEqualTo(ErrorCode.INPUT_INCOMPLETE);
    assertThat(findOffer(job.waitForInput(Duration.ofHours(1)), true).failure()).isNull();
  }

  @Test
  void reportsTheDeletionOfAnAwaitedSealedPartAsAChange() throws IOException {
    Path part = Files.writeString(directory.resolve("a.csv"), "1,2\n");
    Files.writeString(
        directory.resolve("_SUCCESS"), "winnow-seal-1 parts=1 bytes=4 input-version=9\n4 a.csv\n");
    JobSpecBuilder job =
        JobSpec.builder("msf", directory.toString())
            .inputVersion("9")
            .waitForInput(Duration.ofHours(1));
    OfferLister lister = new OfferLister(job.build(), false);
    UploadOffer offer = lister.findOffer();
    Reason failure = new Reason(ErrorCode.INPUT_UNREADABLE, "a.csv is missing or unreadable");
    assertThat(lister.renewOffer(offer, failure).failure()).isEqualTo(failure);

    Files.delete(part);
    assertThat(lister.renewOffer(offer, failure).failure().code())
        .isEqualTo(ErrorCode.INPUT_CHANGED);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 1444: a renewal compares every partition",
      withExceptions = AssertionError.class)
  void renewsAnOfferAlthoughAnExcludedPartitionHasGrown() throws Exception {
    Path selected = Files.createDirectory(directory.resolve("day=1")).resolve("a.csv");
    Path excluded = Files.createDirectory(directory.resolve("day=2")).resolve("a.csv");
    Files.writeString(selected, "1,2\n");
    Files.writeString(excluded, "1,2\n");
    JobSpec job =
        JobSpec.builder("msf", directory.toString())
            .inputOptions(InputOptions.builder().where(List.of("day = 1")).build())
            .build();
    OfferLister lister = new OfferLister(job, true);
    UploadOffer offer = lister.findOffer();

    // Inode change times have the resolution of a clock tick.
    Thread.sleep(50);
    Files.setLastModifiedTime(selected, Files.getLastModifiedTime(selected));
    Files.writeString(excluded, "1,2\n3,4\n");

    assertThat(lister.renewOffer(offer, new Reason(ErrorCode.INPUT_CHANGED, "")).failure())
        .isNull();
  }

  @Test
  void refusesAFileOfAnotherKindOnlyIfTheAwaitedSealListsIt() throws IOException {
    Files.writeString(directory.resolve("a.csv"), "1,2\n");
    Files.writeString(directory.resolve("a.csv.partial"), "1,2\n");
    Path seal = directory.resolve("_SUCCESS");
    Files.writeString(seal, "winnow-seal-1 parts=1 bytes=4 input-version=9\n4 a.csv\n");
    JobSpecBuilder job =
        JobSpec.builder("msf", directory.toString())
            .inputVersion("9")
            .waitForInput(Duration.ofHours(1));
    assertThat(findOffer(job, false)).isNull();

    Files.writeString(
        seal, "winnow-seal-1 parts=2 bytes=8 input-version=9\n4 a.csv\n4 a.csv.partial\n");
    assertThat(findOffer(job, false).failure().code()).isEqualTo(ErrorCode.INPUT_AMBIGUOUS);
  }

  @Test
  void ignoresAnyFailureOfASideInputUntilTheMainInputIsOffered() throws IOException {
    Path sites = Files.createDirectory(directory.resolve("sites"));
    Files.writeString(sites.resolve("a.csv"), "1,2\n");
    Files.writeString(sites.resolve("a.csv.tmp"), "1,2\n");
    Path input = Files.createDirectory(directory.resolve("input"));
    JobSpecBuilder job =
        JobSpec.builder("kmeans", input.toString())
            .sideInput(sites.toString())
            .waitForInput(Duration.ofHours(1));
    assertThat(findOffer(job, false).failure()).isNull();

    Files.writeString(input.resolve("a.csv"), "1,2\n");
    Files.createFile(input.resolve("_SUCCESS"));
    assertThat(findOffer(job, false).failure().code()).isEqualTo(ErrorCode.INPUT_AMBIGUOUS);
    assertThat(findOffer(job, false).marker().realLocation())
        .isEqualTo(input.toRealPath() + "/_SUCCESS");
  }

  @Test
  void refusesACompleteExportWithoutParts() throws IOException {
    Path marker = Files.createFile(directory.resolve("_SUCCESS"));
    Files.createFile(directory.resolve("manifest"));
    JobSpecBuilder job = JobSpec.builder("msf", directory + "/*.csv");
    assertThat(findOffer(job, false))
        .isNotNull()
        .extracting(offer -> offer.failure().code())
        .isEqualTo(ErrorCode.INPUT_NOT_FOUND);

    Files.delete(marker);
    assertThat(findOffer(job, false)).isNull();
  }

  @Test
  void waitsForThePartsOfAGlobBesideAMarker() throws IOException {
    Files.createFile(directory.resolve("_SUCCESS"));
    JobSpecBuilder job =
        JobSpec.builder("msf", directory + "/day9-*.csv").waitForInput(Duration.ofHours(1));
    assertThat(findOffer(job, true).failure()).isNull();

    Files.writeString(directory.resolve("day9-0.csv"), "1,2\n");
    assertThat(findOffer(job, true).files()).hasSize(1);
  }

  @Test
  void announcesASideInputThatDoesNotExistYet() {
    JobSpecBuilder job =
        JobSpec.builder("kmeans", "worker:///a")
            .sideInput(directory + "/centers.csv")
            .waitForInput(Duration.ofHours(1));

    assertThat(findOffer(job, false).sideChangeTimeSum()).isZero();
  }

  @Test
  void leavesOnlyAnAbsentInputToTheWorkers() throws IOException {
    JobSpecBuilder job = JobSpec.builder("msf", directory.toString());
    assertThat(findOffer(job, false)).isNull();
    assertThat(findOffer(job, true).failure().code()).isEqualTo(ErrorCode.INPUT_NOT_FOUND);

    Files.createDirectory(directory.resolve("_temporary"));
    assertThat(findOffer(job, false).failure().code()).isEqualTo(ErrorCode.INPUT_INCOMPLETE);
  }

  private static UploadOffer findOffer(JobSpecBuilder job, boolean forced) {
    return new OfferLister(job.build(), forced).findOffer();
  }
}
