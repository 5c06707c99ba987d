package com.bilwater.winnow.server.migration;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Orders the ways to select one version of each block, where replicas differ.
 *
 * <p>A worker normally has the files of one catalog, so selecting a version trusts its holders and
 * distrusts those of the others. That leaves one choice per group of agreeing workers, and the
 * larger group comes first. Agreement on a block that nobody contests implies nothing, because
 * equal jobs give equal blocks. An earlier release may have copied single files between the groups,
 * so the other selections follow.
 */
final class VersionSelector {
  /** Each selection costs one pass over the records. */
  static final int MAX_SELECTION_COUNT = 64;

  /** The workers whose file of a block has {@code checksum}. */
  record Version(int checksum, List<String> addresses) {}

  private VersionSelector() {}

  /** Returns the selections, each parallel to {@code versionsByBlock}; none if a block has none. */
  static List<List<Version>> listSelections(List<List<Version>> versionsByBlock) {
    Set<List<Version>> selections = new LinkedHashSet<>();
    if (versionsByBlock.stream().noneMatch(List::isEmpty)) {
      List<Integer> contestedIndexes = listContestedBlocks(versionsByBlock);
      addSelections(versionsByBlock, contestedIndexes, true, selections);
      addSelections(versionsByBlock, contestedIndexes, false, selections);
    }
    return List.copyOf(selections);
  }

  /** Returns the blocks with several versions. Those that holders connect follow each other. */
  private static List<Integer> listContestedBlocks(List<List<Version>> versionsByBlock) {
    List<Integer> contestedIndexes =
        IntStream.range(0, versionsByBlock.size())
            .filter(index -> versionsByBlock.get(index).size() > 1)
            .boxed()
            .toList();
    Map<String, List<Integer>> indexesByAddress = new HashMap<>();
    for (int index : contestedIndexes) {
      streamAddresses(versionsByBlock.get(index))
          .forEach(
              address ->
                  indexesByAddress.computeIfAbsent(address, _ -> new ArrayList<>()).add(index));
    }
    Set<Integer> orderedIndexes = new LinkedHashSet<>();
    Deque<Integer> stack = new ArrayDeque<>(contestedIndexes);
    while (!stack.isEmpty()) {
      int index = stack.pop();
      if (orderedIndexes.add(index)) {
        streamAddresses(versionsByBlock.get(index))
            .map(indexesByAddress::remove)
            .filter(Objects::nonNull)
            .flatMap(List::stream)
            .forEach(stack::push);
      }
    }
    return List.copyOf(orderedIndexes);
  }

  private static Stream<String> streamAddresses(List<Version> versions) {
    return versions.stream().flatMap(version -> version.addresses().stream());
  }

  /** Searches breadth first, so a selection with fewer minority versions comes earlier. */
  private static void addSelections(
      List<List<Version>> versionsByBlock,
      List<Integer> contestedIndexes,
      boolean grouping,
      Set<List<Version>> selections) {
    // Each element has the index of the option at the first choices; later ones take option 0.
    Deque<List<Integer>> prefixes = new ArrayDeque<>(List.of(List.of()));
    while (!prefixes.isEmpty() && selections.size() < MAX_SELECTION_COUNT) {
      List<Integer> prefix = prefixes.remove();
      List<Integer> choices = new ArrayList<>();
      Map<String, Boolean> trustByAddress = new HashMap<>();
      List<Version> selection =
          new ArrayList<>(versionsByBlock.stream().map(List::getFirst).toList());
      for (int blockIndex : contestedIndexes) {
        List<Version> versions = versionsByBlock.get(blockIndex);
        List<Version> options = listOptions(versions, trustByAddress);
        int choice = 0;
        if (options.size() > 1) {
          boolean free = choices.size() >= prefix.size();
          for (int index = 1;
              free && index < options.size() && prefixes.size() < MAX_SELECTION_COUNT;
              index++) {
            prefixes.add(Stream.concat(choices.stream(), Stream.of(index)).toList());
          }
          choice = free ? 0 : prefix.get(choices.size());
          choices.add(choice);
        }
        Version selected = options.get(choice);
        selection.set(blockIndex, selected);
        if (grouping) {
          for (Version version : versions) {
            version
                .addresses()
                .forEach(address -> trustByAddress.putIfAbsent(address, version.equals(selected)));
          }
        }
      }
      selections.add(selection);
    }
  }

  /** Returns the versions whose holders are trusted most, in descending order of their count. */
  private static List<Version> listOptions(
      List<Version> versions, Map<String, Boolean> trustByAddress) {
    ToIntFunction<Version> trustLevel =
        version ->
            Integer.signum(
                version.addresses().stream()
                    .map(trustByAddress::get)
                    .filter(Objects::nonNull)
                    .mapToInt(trusted -> trusted ? 1 : -1)
                    .sum());
    int maxLevel = versions.stream().mapToInt(trustLevel).max().orElseThrow();
    return versions.stream()
        .filter(version -> trustLevel.applyAsInt(version) == maxLevel)
        .sorted(Comparator.comparingInt(version -> -version.addresses().size()))
        .toList();
  }
}
