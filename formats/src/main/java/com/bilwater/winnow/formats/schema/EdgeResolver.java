package com.bilwater.winnow.formats.schema;

import static com.bilwater.winnow.formats.schema.FieldTable.ABSENT;
import static com.bilwater.winnow.formats.schema.FieldTable.excludeFields;
import static com.bilwater.winnow.formats.schema.FieldTable.joinFields;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.stores.source.InputErrors;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Selects the source, the target and the weight; see {@link ColumnResolver}. */
final class EdgeResolver {
  private static final List<ColumnRole> ROLES =
      List.of(ColumnRole.SOURCE, ColumnRole.TARGET, ColumnRole.WEIGHT);

  /** Unlike the names of {@link ColumnRole#ANNOTATION}, these are no evidence of a header. */
  private static final Pattern ATTRIBUTE_NAME =
      Pattern.compile("(?i)provider|carrier|operator|isp|owner|city|region|country|status");

  private final FieldTable table;
  private final InputRequest request;
  private final int requestedWeight;

  /** The stored fields that may have a role without an option, named row indexes included. */
  private final List<Integer> storedFields;

  private final List<Integer> partitionFields;

  /** Only options can select the stored fields after the first {@code edgeFieldCount}. */
  EdgeResolver(FieldTable table, InputRequest request, int edgeFieldCount) {
    this.table = table;
    this.request = request;
    requestedWeight = table.findWeightField();
    storedFields =
        table.listStoredFields().stream().filter(field -> field < edgeFieldCount).toList();
    partitionFields =
        table.filterFields(
            table.listPartitionFields(),
            field -> field.kind() != SourceField.Kind.TEXT || isEndpoint(field.name()));
  }

  ColumnSelection resolveEdges(long declaredVertexCount) {
    List<Integer> fields = table.findRequestedFields();
    if (fields.isEmpty()) {
      fields = inferFields();
    }
    if (requestedWeight != ABSENT && fields.indexOf(requestedWeight) != 2) {
      fields = joinFields(fields, List.of(requestedWeight));
    }
    if (fields.size() < 2 || fields.size() > 3) {
      throw InputErrors.createInvalidParameter(
          "--columns selects %d columns, but a graph needs SOURCE,TARGET or SOURCE,TARGET,WEIGHT"
              .formatted(fields.size()));
    }
    fields.forEach(table::checkSingleValue);
    String idType = request.options().idType();
    boolean hasStringIds =
        idType != null
            ? idType.equalsIgnoreCase("string")
            : fields.stream()
                .limit(2)
                .anyMatch(field -> table.getField(field).kind() != SourceField.Kind.NUMBER);
    List<Column> columns = new ArrayList<>();
    for (ColumnRole role : ROLES.subList(0, fields.size())) {
      ColumnType type = hasStringIds ? ColumnType.STRING : ColumnType.INT64;
      columns.add(
          new Column(
              role.getCanonicalName(), role == ColumnRole.WEIGHT ? ColumnType.FLOAT64 : type));
    }
    return table.createSelection(
        new InputSchema(List.copyOf(columns), fields.size() == 3, false, declaredVertexCount),
        fields);
  }

  /** Returns the endpoints, and the weight unless an option selects it. */
  private List<Integer> inferFields() {
    List<Integer> candidates = excludeFields(storedFields, List.of(requestedWeight));
    List<Integer> endpoints = findNamedEndpoints(candidates);
    if (endpoints.isEmpty()) {
      endpoints = findPositionalEndpoints(candidates);
    }
    if (endpoints.isEmpty()) {
      endpoints = findNamedEndpoints(joinFields(candidates, partitionFields));
    }
    if (endpoints.isEmpty()) {
      throw createEndpointError(candidates);
    }
    return requestedWeight == ABSENT ? joinFields(endpoints, inferWeight(endpoints)) : endpoints;
  }

  private List<Integer> findNamedEndpoints(List<Integer> candidates) {
    List<Integer> endpoints =
        List.of(
            table.findRole(ColumnRole.SOURCE, candidates),
            table.findRole(ColumnRole.TARGET, candidates));
    return endpoints.contains(ABSENT) ? List.of() : endpoints;
  }

  /**
   * Returns the only two fields beside the weight, unless a name shows another role or just one of
   * them is a row index.
   */
  private List<Integer> findPositionalEndpoints(List<Integer> candidates) {
    boolean mayHavePartitionEndpoint =
        storedFields.size() < 3
            && !table.filterNames(partitionFields, EdgeResolver::isEndpoint).isEmpty();
    if (storedFields.size() > 3 || candidates.size() < 2 || mayHavePartitionEndpoint) {
      return List.of();
    }
    if (hasGeneratedNames() && table.filterFields(candidates, SourceField::index).isEmpty()) {
      return candidates.subList(0, 2);
    }
    List<Integer> endpoints =
        candidates.size() == 2
            ? candidates
            : excludeFields(candidates, List.of(table.findRole(ColumnRole.WEIGHT, candidates)));
    return endpoints.size() == 2
            && table.filterFields(endpoints, SourceField::index).size() != 1
            && table.filterNames(endpoints, EdgeResolver::hasOtherRole).isEmpty()
            && !ColumnRole.TARGET.matchesName(table.getName(endpoints.getFirst()))
            && !ColumnRole.SOURCE.matchesName(table.getName(endpoints.getLast()))
        ? endpoints
        : List.of();
  }

  /** Returns whether the names are absent or only count, as a,b,c and V1,V2,V3 do. */
  private boolean hasGeneratedNames() {
    String first = table.getName(storedFields.getFirst());
    if (first.isEmpty()) {
      return table.filterNames(storedFields, name -> !name.isEmpty()).isEmpty();
    }
    return !hasOtherRole(first.substring(0, first.length() - 1))
        && ColumnRole.isCountingSequence(storedFields.stream().map(table::getName).toList());
  }

  private static boolean isEndpoint(String name) {
    return ColumnRole.SOURCE.matchesName(name) || ColumnRole.TARGET.matchesName(name);
  }

  private static boolean hasOtherRole(String name) {
    return Stream.of(
            ColumnRole.WEIGHT, ColumnRole.LATITUDE, ColumnRole.ROW_NUMBER, ColumnRole.TIMESTAMP)
        .anyMatch(role -> role.resemblesName(name));
  }

  /** Returns the weight, or no field if the file has no further data. */
  private List<Integer> inferWeight(List<Integer> endpoints) {
    List<Integer> stored = excludeFields(storedFields, endpoints);
    List<Integer> data =
        table.filterFields(stored, field -> field.isData() && !isAnnotation(field));
    List<Integer> partitions =
        table.filterFields(excludeFields(partitionFields, endpoints), EdgeResolver::mayBeWeight);
    // Of the partition keys only "weight" counts: length=10 may describe a run, not each edge.
    List<Integer> named =
        table.filterNames(joinFields(stored, partitions), "weight"::equalsIgnoreCase);
    List<Integer> candidates = table.filterFields(stored, EdgeResolver::mayBeWeight);
    if (storedFields.size() == 3 && data.size() == 1 && hasGeneratedNames()) {
      return data;
    }
    if (named.size() == 1 && (candidates.isEmpty() || candidates.containsAll(named))) {
      return named;
    }
    if (named.isEmpty()
        && candidates.size() == 1
        && ColumnRole.WEIGHT.matchesName(table.getName(candidates.getFirst()))) {
      return candidates;
    }
    if (candidates.isEmpty() && data.isEmpty() && partitions.isEmpty()) {
      return List.of();
    }
    throw table.createAmbiguity(
        "the names do not identify one weight column", listReadings(endpoints));
  }

  private static boolean isAnnotation(SourceField field) {
    return field.kind() == SourceField.Kind.TEXT
        && (ColumnRole.ANNOTATION.matchesName(field.name())
            || ATTRIBUTE_NAME.matcher(field.name()).matches());
  }

  private static boolean mayBeWeight(SourceField field) {
    return ColumnRole.WEIGHT.matchesName(field.name())
        || (field.kind() != SourceField.Kind.TEXT
            && ColumnRole.WEIGHT.resemblesName(field.name())
            && !ColumnRole.TIMESTAMP.resemblesName(field.name()));
  }

  /** Returns the options for {@code endpoints} with each plausible weight, and without one. */
  private List<String> listReadings(List<Integer> endpoints) {
    if (requestedWeight != ABSENT) {
      return List.of(table.formatOption(endpoints));
    }
    List<Integer> weights =
        table.filterFields(
            excludeFields(joinFields(storedFields, partitionFields), endpoints),
            EdgeResolver::mayBeWeight);
    if (weights.isEmpty()) {
      weights =
          table.filterFields(
              excludeFields(storedFields, endpoints),
              field -> field.kind() != SourceField.Kind.TEXT);
    }
    return Stream.concat(
            weights.stream()
                .limit(FieldTable.MAX_READING_COUNT - 1)
                .map(weight -> table.formatOption(joinFields(endpoints, List.of(weight)))),
            Stream.of(table.formatOption(endpoints) + " for no weight"))
        .toList();
  }

  private WinnowException createEndpointError(List<Integer> candidates) {
    List<Integer> plausible =
        joinFields(
            table.filterNames(partitionFields, EdgeResolver::isEndpoint),
            table.filterNames(candidates, name -> !hasOtherRole(name)));
    List<Integer> named = table.filterNames(plausible, EdgeResolver::isEndpoint);
    List<Integer> ranked = joinFields(named, excludeFields(plausible, named));
    if (ranked.size() >= 2) {
      List<Integer> sources = table.filterNames(named, ColumnRole.SOURCE::matchesName);
      List<Integer> targets = excludeFields(named, sources);
      List<String> readings = new ArrayList<>();
      for (int rank = 0; rank < Math.min(2, Math.min(sources.size(), targets.size())); rank++) {
        readings.addAll(listReadings(List.of(sources.get(rank), targets.get(rank))));
      }
      if (readings.isEmpty()) {
        readings.addAll(listReadings(ranked.subList(0, 2)));
      }
      if (storedFields.size() == 2
          && storedFields.equals(excludeFields(plausible, partitionFields))) {
        readings.add(table.formatOption(storedFields));
      }
      return table.createAmbiguity(
          "the names do not identify the source, target and weight", readings);
    }
    if (candidates.size() >= 2) {
      return table.createAmbiguity(
          "a graph needs a source and a target column, but the name of column %s shows another role"
              .formatted(table.describeField(excludeFields(candidates, plausible).getFirst())),
          List.of(table.formatOption(candidates.subList(0, 2)) + " if these are the endpoints"));
    }
    return InputErrors.createMalformed(
        table.getLocation(),
        "a graph needs a source and a target column, but the file has %s; if the delimiter was not recognized, pass --delimiter"
            .formatted(table.describeFields()));
  }
}
