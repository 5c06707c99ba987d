package com.bilwater.winnow.server.migration;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VersionSelectorTest {
  private static final int OWN = 1;
  private static final int FOREIGN = 2;

  @Test
  void triesEachGroupOfAgreeingWorkersFirst() {
    List<List<VersionSelector.Version>> blocks = new ArrayList<>();
    // Equal jobs give equal blocks, so this agreement joins no groups.
    blocks.add(List.of(createVersion(OWN, "a", "b", "c")));
    blocks.addAll(
        Collections.nCopies(
            1_000, List.of(createVersion(OWN, "a"), createVersion(FOREIGN, "b", "c"))));

    List<List<VersionSelector.Version>> selections = VersionSelector.listSelections(blocks);
    assertThat(selections.get(0).subList(1, 1_001))
        .allMatch(version -> version.checksum() == FOREIGN);
    assertThat(selections.get(1)).allMatch(version -> version.checksum() == OWN);
    assertThat(selections).hasSizeLessThanOrEqualTo(VersionSelector.MAX_SELECTION_COUNT);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 6})
  void findsTheOwnFilesAmongWorkersOnARing(int foreignCount) {
    for (int seed = 0; seed < 200; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Set<Integer> foreignWorkers =
          random.ints(0, 16).distinct().limit(foreignCount).boxed().collect(Collectors.toSet());
      List<List<VersionSelector.Version>> blocks = new ArrayList<>();
      for (int first : random.ints(200, 0, 16).toArray()) {
        Map<Integer, List<String>> holdersByChecksum =
            IntStream.range(first, first + 3)
                .map(index -> index % 16)
                .boxed()
                .collect(
                    Collectors.groupingBy(
                        worker -> foreignWorkers.contains(worker) ? FOREIGN : OWN,
                        Collectors.mapping(String::valueOf, Collectors.toList())));
        if (holdersByChecksum.containsKey(OWN)) {
          blocks.add(
              holdersByChecksum.entrySet().stream()
                  .map(entry -> new VersionSelector.Version(entry.getKey(), entry.getValue()))
                  .toList());
        }
      }
      assertThat(
              VersionSelector.listSelections(blocks).stream()
                  .anyMatch(
                      selection ->
                          selection.stream().allMatch(version -> version.checksum() == OWN)))
          .as("seed %d", seed)
          .isTrue();
    }
  }

  @Test
  void alsoTriesAWorkerWithFilesOfBothCatalogs() {
    VersionSelector.Version first = createVersion(OWN, "a");
    VersionSelector.Version second = createVersion(OWN, "b");

    assertThat(
            VersionSelector.listSelections(
                List.of(
                    List.of(first, createVersion(FOREIGN, "b")),
                    List.of(second, createVersion(FOREIGN, "a")))))
        .hasSize(4)
        .contains(List.of(first, second));
  }

  @Test
  void hasNoSelectionIfABlockIsAbsent() {
    assertThat(VersionSelector.listSelections(List.of(List.of(createVersion(OWN, "a")), List.of())))
        .isEmpty();
  }

  private static VersionSelector.Version createVersion(int checksum, String... addresses) {
    return new VersionSelector.Version(checksum, List.of(addresses));
  }
}
