package com.bilwater.winnow.core.data;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** A named column of an input or a result. */
public record Column(String name, ColumnType type) {
  /** Returns the types of {@code columns}, in order. */
  public static List<ColumnType> getTypes(List<Column> columns) {
    return columns.stream().map(Column::type).toList();
  }

  /**
   * Returns {@code names} in which each name in [start, end) has a suffix such as {@code _1} if it
   * equals an earlier name or one outside that range.
   */
  public static List<String> renameDuplicates(List<String> names, int start, int end) {
    Set<String> allNames = new HashSet<>(names);
    Set<String> usedNames = new HashSet<>(names.subList(0, start));
    usedNames.addAll(names.subList(end, names.size()));
    Map<String, Integer> suffixesByName = new HashMap<>();
    List<String> uniqueNames = new ArrayList<>(names);
    for (int index = start; index < end; index++) {
      String name = names.get(index);
      if (!usedNames.add(name)) {
        do {
          uniqueNames.set(index, name + "_" + suffixesByName.merge(name, 1, Integer::sum));
        } while (!allNames.add(uniqueNames.get(index)));
      }
    }
    return uniqueNames;
  }

  /** Applies {@link #renameDuplicates} to the names of {@code columns}. */
  public static List<Column> renameDuplicateColumns(List<Column> columns, int start, int end) {
    List<String> names = renameDuplicates(columns.stream().map(Column::name).toList(), start, end);
    return IntStream.range(0, names.size())
        .mapToObj(index -> new Column(names.get(index), columns.get(index).type()))
        .toList();
  }
}
