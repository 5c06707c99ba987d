package com.bilwater.winnow.core.round;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** The job types that a node supports. */
public final class AlgorithmRegistry {
  private final Map<String, Algorithm> algorithms = new LinkedHashMap<>();

  public AlgorithmRegistry(List<Algorithm> algorithms) {
    algorithms.forEach(algorithm -> this.algorithms.put(algorithm.getType(), algorithm));
  }

  /** Returns a registry of these algorithms and {@code algorithm}. */
  public AlgorithmRegistry withAlgorithm(Algorithm algorithm) {
    return new AlgorithmRegistry(
        Stream.concat(algorithms.values().stream(), Stream.of(algorithm)).toList());
  }

  /** Returns the parameters of all algorithms. Algorithms may share a declaration. */
  public List<Parameter> listParameters() {
    return algorithms.values().stream()
        .flatMap(algorithm -> algorithm.getParameters().stream())
        .distinct()
        .toList();
  }

  /** Returns the names of the extra tables that a job of any type can have. */
  public List<String> listExtraTableNames() {
    return listParameters().stream().map(Parameter::tableName).filter(Objects::nonNull).toList();
  }

  /** Returns the algorithm for {@code type}, or refuses an unknown type. */
  public Algorithm getAlgorithm(String type) {
    Algorithm algorithm = algorithms.get(type);
    if (algorithm == null) {
      throw new WinnowException(
          ErrorCode.INVALID_PARAMETER,
          "Job type is '%s' but must be one of: %s"
              .formatted(type, String.join(", ", algorithms.keySet())));
    }
    return algorithm;
  }
}
