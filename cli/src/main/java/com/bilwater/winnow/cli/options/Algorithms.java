package com.bilwater.winnow.cli.options;

import com.bilwater.winnow.algorithms.attributes.DifferentAttributeAlgorithm;
import com.bilwater.winnow.algorithms.kmeans.KMeansAlgorithm;
import com.bilwater.winnow.algorithms.matching.MatchingAlgorithm;
import com.bilwater.winnow.algorithms.msf.MsfAlgorithm;
import com.bilwater.winnow.algorithms.names.NamedVertexAlgorithm;
import com.bilwater.winnow.algorithms.pairs.PairWeightAlgorithm;
import com.bilwater.winnow.core.round.AlgorithmRegistry;
import java.util.List;

/** The job types of this distribution. A new algorithm is registered here and nowhere else. */
public final class Algorithms {
  private Algorithms() {}

  public static AlgorithmRegistry createRegistry() {
    return new AlgorithmRegistry(
        List.of(
            new NamedVertexAlgorithm(new PairWeightAlgorithm(new MsfAlgorithm())),
            new NamedVertexAlgorithm(
                new PairWeightAlgorithm(new DifferentAttributeAlgorithm(new MatchingAlgorithm()))),
            new KMeansAlgorithm()));
  }
}
