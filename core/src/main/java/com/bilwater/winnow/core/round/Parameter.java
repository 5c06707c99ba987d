package com.bilwater.winnow.core.round;

import com.bilwater.winnow.core.data.SideDeclaration;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.ParameterChecks;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.JobSpec;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A parameter that an {@link Algorithm} declares. The command line and manifests derive their
 * options from these declarations.
 *
 * @param name the key in {@link JobSpec#parameters} or {@link JobSpec#getSideInputs}, in snake case
 * @param valueLabel stands for the value in help text; empty for a flag
 * @param description the help text
 * @param tableName the result table that this flag or side input adds, if any
 */
public record Parameter(
    String name, Type type, String valueLabel, String description, @Nullable String tableName) {
  /** The syntax of a value. */
  public enum Type {
    FLAG,
    INTEGER,
    NUMBER,
    TEXT,
    /** Comma-separated texts. A repeated option, or an array in a manifest, appends to them. */
    LIST,
    /** The location of a side input. */
    TABLE
  }

  public static Parameter createValue(
      String name, Type type, String valueLabel, String description) {
    return new Parameter(name, type, valueLabel, description, null);
  }

  public static Parameter createFlag(String name, String description) {
    return new Parameter(name, Type.FLAG, "", description, null);
  }

  /** Returns a side input, whose columns {@link Algorithm#listSideColumns} declares. */
  public static Parameter createTable(String name, String description) {
    return new Parameter(name, Type.TABLE, "FILE", description, null);
  }

  /** Returns the flag {@code list_TABLE}, which adds a result table. */
  public static Parameter createTableFlag(String tableName, String description) {
    return new Parameter("list_" + tableName, Type.FLAG, "", description, tableName);
  }

  /** Returns this side input as one that adds the result table {@code resultTableName}. */
  public Parameter withResultTable(String resultTableName) {
    return new Parameter(name, type, valueLabel, description, resultTableName);
  }

  /** Returns whether a valid job has this side input, or has set this flag. */
  boolean isEnabled(JobSpec spec) {
    return type == Type.TABLE
        ? spec.getSideInputs().containsKey(name)
        : parseFlag(spec.parameters());
  }

  /** Returns the value of this flag, false if it is absent, or refuses the value. */
  public boolean parseFlag(Map<String, String> parameters) {
    String value = parameters.getOrDefault(name, "false");
    ParameterChecks.requireValid(
        value.equalsIgnoreCase("true") || value.equalsIgnoreCase("false"),
        name,
        "'" + value + "'",
        "true or false");
    return Boolean.parseBoolean(value);
  }

  /** Returns the finite number {@code name}, or {@code defaultValue}, or refuses the value. */
  public static double parseNumber(
      Map<String, String> parameters, String name, double defaultValue) {
    String text = parameters.get(name);
    if (text == null) {
      return defaultValue;
    }
    String message = "%s is '%s' but must be a finite decimal number".formatted(name, text);
    double value;
    try {
      value = new BigDecimal(text.strip()).doubleValue();
    } catch (NumberFormatException exception) {
      throw new WinnowException(ErrorCode.INVALID_PARAMETER, message, exception);
    }
    if (Double.isInfinite(value)) {
      throw new WinnowException(ErrorCode.INVALID_PARAMETER, message);
    }
    // Adding 0.0 turns -0.0 into 0.0, as loading does.
    return value + 0.0;
  }

  /**
   * Refuses a job with a parameter or a side input that {@code algorithm} does not declare, or with
   * an invalid flag.
   */
  public static void checkDeclarations(Algorithm algorithm, JobSpec spec) {
    List<String> names =
        algorithm.getParameters().stream()
            .filter(parameter -> parameter.type != Type.TABLE)
            .map(Parameter::name)
            .toList();
    for (String name : new TreeSet<>(spec.parameters().keySet())) {
      if (!names.contains(name)) {
        throw new WinnowException(
            ErrorCode.INVALID_PARAMETER,
            "Parameter '%s' does not apply to %s, whose parameters are: %s"
                .formatted(name, algorithm.getType(), String.join(", ", names)));
      }
    }
    for (Parameter parameter : algorithm.getParameters()) {
      if (parameter.type == Type.FLAG) {
        parameter.parseFlag(spec.parameters());
      }
    }
    spec.getSideInputs()
        .forEach(
            (name, location) -> {
              if (algorithm.getParameters().stream()
                  .noneMatch(
                      parameter -> parameter.type == Type.TABLE && parameter.name.equals(name))) {
                throw new WinnowException(
                    ErrorCode.INVALID_PARAMETER,
                    "Side input '%s' does not apply to %s; remove %s"
                        .formatted(
                            location, algorithm.getType(), SideDeclaration.formatOption(name)));
              }
            });
  }
}
