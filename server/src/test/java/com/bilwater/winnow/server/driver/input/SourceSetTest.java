package com.bilwater.winnow.server.driver.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.driver.cluster.WorkerFixtures;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SourceSetTest {
  private static final long GROUP_BYTES = 1000;

  private final WorkerState first = createWorker("a");
  private final WorkerState second = createWorker("b");
  private final WorkerState third = createWorker("c");

  private final SourceSet sources =
      new SourceSet(
          List.of(
              createPart(0, first, second),
              createPart(1, first, second),
              createPart(2, second, third),
              createPart(3, first, third),
              createPart(4, third)),
          false,
          null);

  private static WorkerState createWorker(String id) {
    return WorkerFixtures.createWorker(
        new WorkerInfo(id, 1, id + ":1", "", id, "", 1, 1, 1, WorkerInfo.State.UP));
  }

  private static SourcePart createPart(int index, WorkerState... holders) {
    return new SourcePart(new InputFile("part-" + index, 10, ""), List.of(holders));
  }

  @Test
  void splitFilesStartsAGroupWhereTheHoldersChange() {
    assertThat(sources.splitFiles(GROUP_BYTES)).map(List::size).containsExactly(2, 1, 1, 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {300_000, 2_500_000, 10_000_000})
  void splitFilesGivesSharedPartsToEqualGroupsThatCoverEachByteOnce(int partBytes) {
    Random random = new Random(partBytes);
    List<InputFile> files =
        IntStream.range(0, 200)
            .mapToObj(
                index ->
                    new InputFile("p" + index, partBytes + random.nextLong(partBytes / 10), ""))
            .toList();
    SourceSet shared = SourceSet.createShared(files, null);
    int groupCount = 7;
    long groupBytes = Math.ceilDiv(shared.countBytes(), groupCount);

    List<List<SourceSet.FileRange>> groups = shared.splitFiles(groupBytes);

    assertThat(groups)
        .hasSize(groupCount)
        .allSatisfy(
            group -> {
              assertThat(SourceSet.countBytes(group)).isCloseTo(groupBytes, within(2L << 20));
              assertThat(
                      SourceExtent.describeRanges(shared, SourceExtent.indexParts(shared), group)
                          .findRanges(shared, SourceExtent.indexParts(shared)))
                  .isEqualTo(group);
            });
    Map<InputFile, Long> endsByFile = new LinkedHashMap<>();
    for (SourceSet.FileRange range : groups.stream().flatMap(List::stream).toList()) {
      assertThat(range.start()).isEqualTo(endsByFile.getOrDefault(range.part().file(), 0L));
      endsByFile.put(range.part().file(), range.end());
    }
    assertThat(endsByFile.keySet()).containsExactlyElementsOf(files);
    endsByFile.forEach((file, end) -> assertThat(end).isEqualTo(file.sizeBytes()));
  }

  @Test
  void splitFilesByHoldersGivesEvenGroupsThatTheirExtentsRestore() {
    SourceSet alternating = createAlternatingParts(IntStream.range(0, 12).toArray());
    Map<Long, Integer> partIndexes = SourceExtent.indexParts(alternating);

    List<List<SourceSet.FileRange>> groups = alternating.splitFilesByHolders(50);

    assertThat(groups)
        .map(
            group ->
                group.stream().map(range -> alternating.parts().indexOf(range.part())).toList())
        .containsExactly(List.of(0, 2, 4), List.of(1, 3, 5), List.of(6, 8, 10), List.of(7, 9, 11));
    for (List<SourceSet.FileRange> group : groups) {
      assertThat(
              SourceExtent.describeRanges(alternating, partIndexes, group)
                  .findRanges(alternating, partIndexes))
          .isEqualTo(group);
    }
    SourceSet shortened = new SourceSet(alternating.parts().subList(0, 11), false, null);
    assertThat(
            SourceExtent.describeRanges(alternating, partIndexes, groups.getLast())
                .findRanges(shortened, SourceExtent.indexParts(shortened)))
        .isEmpty();
  }

  @Test
  void interleavedExtentFindsItsPartsWhicheverOtherPartsAreListed() {
    SourceSet accepted = createAlternatingParts(0, 1, 2, 4, 5, 6);
    List<SourceSet.FileRange> group = accepted.splitFilesByHolders(GROUP_BYTES).getFirst();
    SourceExtent extent =
        SourceExtent.describeRanges(accepted, SourceExtent.indexParts(accepted), group);

    assertThat(group).hasSize(4);
    assertThat(findRanges(extent, createAlternatingParts(0, 2, 4, 6))).isEqualTo(group);
    assertThat(findRanges(extent, createAlternatingParts(0, 2, 4, 5, 6, 7))).isEqualTo(group);
    assertThat(findRanges(extent, createAlternatingParts(0, 1, 2, 3, 4, 5, 6))).isEqualTo(group);
    assertThat(findRanges(extent, createAlternatingParts(0, 1, 2, 3, 5, 6))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"4096, false", "4097, true", "170000, true"})
  void largeHeapDoesNotRaiseTheInterleavedPartCount(int partCount, boolean consecutive) {
    SourceSet alternating = createAlternatingParts(IntStream.range(0, partCount).toArray());
    Map<Long, Integer> partIndexes = SourceExtent.indexParts(alternating);

    assertThat(SplitPolicy.splitSources(alternating, 1 << 20, 8, 1_000_000, true))
        .map(group -> SourceExtent.describeRanges(alternating, partIndexes, group).isConsecutive())
        .containsOnly(consecutive);
  }

  private SourceSet createAlternatingParts(int... indexes) {
    return new SourceSet(
        IntStream.of(indexes)
            .mapToObj(index -> createPart(index, index % 2 == 0 ? first : second))
            .toList(),
        false,
        null);
  }

  private static List<SourceSet.FileRange> findRanges(SourceExtent extent, SourceSet listing) {
    return extent.findRanges(listing, SourceExtent.indexParts(listing));
  }

  @Test
  void splitFilesCanIgnoreTheHolders() {
    assertThat(sources.splitFiles(GROUP_BYTES, Long.MAX_VALUE)).map(List::size).containsExactly(5);
  }

  @Test
  void splitFilesReadsOnlySmallPartsRemotely() {
    SourcePart large = new SourcePart(new InputFile("part-2", 100, ""), List.of(first));
    List<SourcePart> parts =
        List.of(
            createPart(0, first),
            createPart(1, second),
            large,
            createPart(3, first),
            createPart(4, third));

    assertThat(new SourceSet(parts, false, null).splitFiles(GROUP_BYTES, 10))
        .map(List::size)
        .containsExactly(2, 2, 1);
  }
}
