package com.bilwater.winnow.formats.schema;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The coordinates that may be row numbers, in parts that are each too short to show it.
 *
 * @param values by the name of a field, its ascending integers
 * @param refusal throws the refusal for a field
 */
public record AscendingFields(SortedMap<String, List<String>> values, Consumer<String> refusal) {
  public static final AscendingFields NONE = new AscendingFields(new TreeMap<>(), _ -> {});

  /** Returns whether the next part belongs to the sample and can change the verdict. */
  public boolean needsNextPart() {
    return values.values().stream().anyMatch(run -> run.size() < RoleChecks.MAX_SAMPLED_ROWS);
  }

  /** Returns the fields that still ascend with the values of the {@code next} part. */
  public AscendingFields appendPart(AscendingFields next) {
    SortedMap<String, List<String>> runs = new TreeMap<>(values);
    runs.keySet().retainAll(next.values.keySet());
    runs.replaceAll(
        (field, run) ->
            Stream.concat(run.stream(), next.values.getOrDefault(field, List.of()).stream())
                .toList());
    runs.values().removeIf(run -> !RoleChecks.isAscending(run));
    return new AscendingFields(runs, refusal);
  }

  /** Refuses the first field that one part with the same values would be refused for. */
  public void checkRoles() {
    values.forEach(
        (field, run) -> {
          if (RoleChecks.hasAscendingIntegers(run)) {
            refusal.accept(field);
          }
        });
  }
}
