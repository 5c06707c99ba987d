package com.bilwater.winnow.server.driver.input;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.protocol.message.DiskChange;
import com.bilwater.winnow.protocol.message.ListingDigest;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ListingEvidenceTest {
  private static final String LOCATION = "worker:///data/edges";
  private static final long CHANGE_MILLIS = 1_000_000;
  private static final InputFile PART_A = createPart("/data/edges/a", 1);
  private static final InputFile PART_B = createPart("/data/edges/b", 1);

  /** Neither the time of the parts nor a part on the changed worker has any effect. */
  @ParameterizedTest
  @CsvSource({
    "/data/edges, EMPTY_DIRECTORY, /, , true",
    "/data/edges, EMPTY_DIRECTORY, /, /data, false",
    "/data/edges, EMPTY_DIRECTORY, /, /data/edges/1, true",
    "/data/edges, OLD_DIRECTORY, /, , true",
    "/data/edges, MOUNT, /data, , true",
    "/data/edges, MOUNT, /data/edges/2, , true",
    "/data/edges, MOUNT, /data/edge, , false",
    "/scratch/../data/edges, MOUNT, /data, , true",
    "/data/disk*/edges, MOUNT, /data/disk2, , true",
    "/data/disk*/edges, MOUNT, /scratch, , false"
  })
  void decidesWhetherAChangedDiskMayHaveHadParts(
      String path,
      DiskChange.Cause cause,
      String changedPath,
      String intactPath,
      boolean unproven) {
    List<String> intactPaths = intactPath == null ? List.of() : List.of(intactPath);
    var changes = List.of(new DiskChange(cause, changedPath, intactPaths, CHANGE_MILLIS));
    for (long exportMillis : List.of(CHANGE_MILLIS - 1, CHANGE_MILLIS + 86_400_000)) {
      InputFile ownPart = createPart("/data/edges/b", exportMillis);
      for (List<InputFile> ownParts : List.of(List.<InputFile>of(), List.of(ownPart))) {
        ListingEvidence evidence = new ListingEvidence("worker://" + path, null);
        evidence.addList(
            "a", List.of(), List.of(createPart("/data/edges/a", exportMillis)), List.of());
        evidence.addList("b", changes, ownParts, List.of());

        assertThat(evidence.findUnprovenWorkerIds("ab"))
            .isEqualTo(unproven ? Set.of("b") : Set.of());
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "MOUNT, /disk1, , /disk1/edges, true",
    "MOUNT, /disk1/2, , /disk1/*/edges, true",
    "MOUNT, /disk2, , /disk1/edges, false",
    "EMPTY_DIRECTORY, /, /data, /system/edges, true",
    "EMPTY_DIRECTORY, /, /data, /data/other, false"
  })
  void comparesAChangeWithTheTargetsOfLinks(
      DiskChange.Cause cause,
      String changedPath,
      String intactPath,
      String target,
      boolean unproven) {
    List<String> intactPaths = intactPath == null ? List.of() : List.of(intactPath);
    var changes = List.of(new DiskChange(cause, changedPath, intactPaths, CHANGE_MILLIS));
    ListingEvidence evidence = new ListingEvidence(LOCATION, null);
    evidence.addList("a", changes, List.of(), List.of(target));

    assertThat(evidence.findUnprovenWorkerIds("")).isEqualTo(unproven ? Set.of("a") : Set.of());
  }

  @Test
  void refusesTheEarlierPartOfAnOldDiskWithTheSameSize() {
    ListingEvidence evidence = createSuccessor(Set.of());
    evidence.addList("a", List.of(), List.of(PART_A), List.of());
    evidence.addList("b", List.of(), List.of(createPart(PART_B.location(), 0)), List.of());

    assertThat(evidence.findContradiction("ab").message()).contains("the parts on b differ");
  }

  @Test
  void addsPartsOnlyToAnUnprovenListing() {
    ListingEvidence proven = createSuccessor(Set.of());
    ListingEvidence unproven = createSuccessor(Set.of("c"));
    for (ListingEvidence evidence : List.of(proven, unproven)) {
      evidence.addList("a", List.of(), List.of(PART_A), List.of());
      evidence.addList("b", List.of(), List.of(PART_B), List.of());
      evidence.addList("c", List.of(), List.of(createPart("/data/edges/c", 1)), List.of());
    }

    assertThat(proven.findContradiction("abc").message()).contains("the parts on c differ");
    assertThat(unproven.findContradiction("abc")).isNull();
  }

  @Test
  void keepsThePartsOfAnUnprovenListing() {
    ListingEvidence evidence = createSuccessor(Set.of("c"));
    evidence.addList("a", List.of(), List.of(PART_A), List.of());
    evidence.addList("b", List.of(), List.of(), List.of());
    evidence.addList("c", List.of(), List.of(createPart("/data/edges/c", 1)), List.of());

    assertThat(evidence.findContradiction("ac").message()).contains("the parts on b differ");
  }

  @Test
  void doesNotLetAnUnprovenListingProveItself() {
    ListingEvidence evidence = createSuccessor(Set.of("c"));
    var changes =
        List.of(new DiskChange(DiskChange.Cause.EMPTY_DIRECTORY, "/", List.of(), CHANGE_MILLIS));
    evidence.addList("a", List.of(), List.of(PART_A), List.of());
    evidence.addList("b", List.of(), List.of(PART_B), List.of());
    evidence.addList("c", changes, List.of(), List.of());
    evidence.addList("d", changes, List.of(), List.of());

    assertThat(evidence.findUnprovenWorkerIds("ab")).containsExactly("c");
  }

  /** Returns the evidence of a driver whose predecessor has logged parts on workers a and b. */
  private static ListingEvidence createSuccessor(Set<String> unprovenIds) {
    ListingEvidence first = new ListingEvidence(LOCATION, null);
    first.addList("a", List.of(), List.of(PART_A), List.of());
    first.addList("b", List.of(), List.of(PART_B), List.of());
    return new ListingEvidence(
        LOCATION, new ListingDigest("ab", unprovenIds, unprovenIds, true, first.getChecksums()));
  }

  private static InputFile createPart(String path, long modificationMillis) {
    return new InputFile(path, 10, Long.toString(modificationMillis * 1_000_000, 36));
  }
}
