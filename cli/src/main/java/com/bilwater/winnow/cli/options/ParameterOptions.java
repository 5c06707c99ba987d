package com.bilwater.winnow.cli.options;

import com.bilwater.winnow.core.round.Parameter;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** One option for each parameter that an algorithm declares. */
final class ParameterOptions {
  private final Map<String, OptionSpec> optionsByParameter = new TreeMap<>();
  private final Map<String, OptionSpec> optionsBySideInput = new TreeMap<>();

  @Option(
      names = "--parameter",
      paramLabel = "KEY=VALUE",
      description = "Any other parameter of the algorithm. Repeatable.")
  private @Nullable Map<String, String> otherParameters;

  /** Called by picocli while it builds the command. */
  @Spec
  void addOptions(CommandSpec command) {
    for (Parameter parameter : Algorithms.createRegistry().listParameters()) {
      OptionSpec option =
          OptionSpec.builder("--" + parameter.name().replace('_', '-'))
              .paramLabel(parameter.valueLabel())
              .description(parameter.description())
              .type(
                  switch (parameter.type()) {
                    case FLAG -> Boolean.class;
                    case INTEGER -> Long.class;
                    case NUMBER -> Double.class;
                    case TEXT, TABLE -> String.class;
                    case LIST -> String[].class;
                  })
              .build();
      (parameter.type() == Parameter.Type.TABLE ? optionsBySideInput : optionsByParameter)
          .put(parameter.name(), option);
      command.addOption(option);
    }
  }

  /** Returns the parameters of the latest parse. */
  Map<String, String> collectParameters() {
    Map<String, String> parameters =
        new TreeMap<>(otherParameters == null ? Map.of() : otherParameters);
    parameters.putAll(collectValues(optionsByParameter));
    return parameters;
  }

  /** Returns the locations of the side inputs of the latest parse, as they were typed. */
  Map<String, String> collectSideInputs() {
    return collectValues(optionsBySideInput);
  }

  /** Omits a flag that is false. */
  private static Map<String, String> collectValues(Map<String, OptionSpec> optionsByName) {
    Map<String, String> parameters = new TreeMap<>();
    optionsByName.forEach(
        (name, option) -> {
          Object value = option.getValue();
          if (value != null && !value.equals(false)) {
            parameters.put(
                name, value instanceof String[] texts ? String.join(",", texts) : value.toString());
          }
        });
    return parameters;
  }
}
