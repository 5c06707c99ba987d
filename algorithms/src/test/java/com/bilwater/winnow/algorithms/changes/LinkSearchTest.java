package com.bilwater.winnow.algorithms.changes;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.algorithms.graph.Edge;
import com.bilwater.winnow.algorithms.graph.WeightKeys;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LinkSearchTest {
  @ParameterizedTest
  @CsvSource({
    "1.1, 0.1, 0.99",
    "10, 0.7, 3",
    "-0.3, 0.1, -0.33",
    "7, 0, 7",
    "7, 1, 0",
    "0, 0.1, 0"
  })
  void linkWinsADecimalTie(double weight, double threshold, double reduced) {
    Edge link = createEdge(weight);
    assertThat(LinkSearch.precedesEdge(link, createEdge(reduced), threshold)).isTrue();
    assertThat(LinkSearch.precedesEdge(link, createEdge(Math.nextDown(reduced)), threshold))
        .isFalse();
  }

  private static Edge createEdge(double weight) {
    return new Edge(WeightKeys.encodeWeight(weight), 1, 2);
  }
}
