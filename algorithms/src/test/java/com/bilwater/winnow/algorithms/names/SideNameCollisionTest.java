package com.bilwater.winnow.algorithms.names;

import static com.bilwater.winnow.algorithms.testing.JobFixtures.WORKER_TASK_BYTES;
import static com.bilwater.winnow.algorithms.testing.JobFixtures.createLimits;
import static com.bilwater.winnow.algorithms.testing.JobFixtures.createSpec;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.algorithms.attributes.DifferentAttributeAlgorithm;
import com.bilwater.winnow.algorithms.matching.MatchingAlgorithm;
import com.bilwater.winnow.algorithms.msf.MsfAlgorithm;
import com.bilwater.winnow.algorithms.pairs.PairWeightAlgorithm;
import com.bilwater.winnow.algorithms.testing.JobInput;
import com.bilwater.winnow.algorithms.testing.JobOutcome;
import com.bilwater.winnow.algorithms.testing.LoadedInput;
import com.bilwater.winnow.algorithms.testing.RecordTable;
import com.bilwater.winnow.core.data.SideDeclaration;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.names.NameHash;
import com.bilwater.winnow.core.round.Algorithm;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** With a hash of one bit, the names of side inputs collide with each other and the input's. */
class SideNameCollisionTest {
  private static final ClusterLimits LIMITS = createLimits(4, WORKER_TASK_BYTES, 1);
  private static final int HASH_BITS = 1;
  private static final JobSpec DIFFERENT_CITIES =
      createSpec("matching", 1, Map.of("different", "city")).toBuilder()
          .sideInput("vertex_table", "/sites")
          .build();

  @ParameterizedTest
  @CsvSource({"msf, a b", "matching, a b", "msf, 10.0.0.1 b", "matching, 10.0.0.1 10.0.0.2"})
  void listsEveryPreviousEdgeOfOtherVerticesAsRemoved(String type, String edge) {
    JobSpec spec = createSpec(type, 1, Map.of()).toBuilder().sideInput("previous", "/old").build();
    String[] links =
        IntStream.range(0, 9).mapToObj(index -> "u" + index + " v" + index).toArray(String[]::new);

    JobOutcome outcome = runJob(spec, HASH_BITS, edge, Map.of("previous", createTable(links)));

    RecordTable changes = outcome.getTable("changes");
    assertThat(outcome.getCount("added_count")).isEqualTo(1);
    assertThat(Stream.concat(changes.getStrings(1).stream(), changes.getStrings(2).stream()))
        .containsExactlyInAnyOrder((edge + " " + String.join(" ", links)).split(" "));
  }

  @ParameterizedTest
  @CsvSource({"a, b", "10.0.0.1, 10.0.0.2"})
  void readsTheAttributesOfCollidingNames(String source, String target) {
    RecordTable sites =
        createTable(source + " Oslo", target + " Rome", "c Bern", "d Riga", "e Graz");
    JobOutcome outcome =
        runJob(DIFFERENT_CITIES, HASH_BITS, source + " " + target, Map.of("vertex_table", sites));
    assertThat(outcome.getResult().getRowCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({
    "'10.0.0.1 Oslo;c Bern;d Riga;e Graz;f Lyon', it lacks",
    "'10.0.0.1 Oslo;b Rome;c Bern;d Riga;b Graz', repeats an id"
  })
  void refusesAnInvalidTableDespiteCollisions(String rows, String expectedText) {
    Map<String, RecordTable> sides = Map.of("vertex_table", createTable(rows.split(";")));
    assertThatThrownBy(() -> runJob(DIFFERENT_CITIES, HASH_BITS, "10.0.0.1 b", sides))
        .hasMessageContaining(expectedText);
  }

  @Test
  void acceptsATableOfAddressesBesideAPreviousName() {
    JobOutcome outcome =
        runJob(
            DIFFERENT_CITIES.toBuilder().sideInput("previous", "/old").build(),
            NameHash.BIT_COUNT,
            "10.0.0.1 10.0.0.2",
            Map.of(
                "vertex_table",
                createTable("10.0.0.1 Oslo", "10.0.0.2 Rome"),
                "previous",
                createTable("10.0.0.1 retired")));
    assertThat(outcome.getTable("changes").getStrings(0))
        .containsExactlyInAnyOrder("added", "removed");
  }

  /** A space separates the two values of a row. */
  private static RecordTable createTable(String... rows) {
    return RecordTable.fromColumns(List.of(selectColumn(rows, 0), selectColumn(rows, 1)));
  }

  private static String[] selectColumn(String[] rows, int column) {
    return Stream.of(rows).map(row -> row.split(" ", -1)[column]).toArray(String[]::new);
  }

  private static JobOutcome runJob(
      JobSpec spec, int hashBits, String edge, Map<String, RecordTable> sides) {
    Algorithm algorithm =
        new NamedVertexAlgorithm(
            new PairWeightAlgorithm(
                spec.type().equals("msf")
                    ? new MsfAlgorithm()
                    : new DifferentAttributeAlgorithm(new MatchingAlgorithm())),
            hashBits);
    String[] edges = {edge};
    LoadedInput input =
        LoadedInput.encodeStringIds(
            JobInput.createEdges(selectColumn(edges, 0), selectColumn(edges, 1), new double[] {1}),
            spec.seed(),
            hashBits,
            1);
    for (SideDeclaration side : algorithm.listSideDeclarations(spec)) {
      input = input.withSideTable(side, Objects.requireNonNull(sides.get(side.name())));
    }
    return NamedVertexAlgorithmTest.runLoaded(algorithm, spec, input, LIMITS, 1);
  }
}
