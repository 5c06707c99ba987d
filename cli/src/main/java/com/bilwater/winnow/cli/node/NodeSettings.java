package com.bilwater.winnow.cli.node;

import com.bilwater.winnow.cli.console.UsageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** The option values of one node, as text. */
public final class NodeSettings {
  private final NodeRole role;
  private final Map<NodeOption, String> values = new EnumMap<>(NodeOption.class);

  public NodeSettings(NodeRole role) {
    this.role = role;
  }

  public NodeRole getRole() {
    return role;
  }

  public void setValue(NodeOption option, Object value) {
    values.put(option, value.toString());
  }

  /** Sets the option that {@code assignment}, of the form {@code key=value}, names. */
  public void applyAssignment(String assignment) {
    String[] parts = assignment.split("=", 2);
    String key = getKey(assignment);
    List<NodeOption> options = NodeOption.listOptions(role);
    for (NodeOption option : options) {
      if (parts.length == 2 && option.getKey().equals(key)) {
        setValue(option, parts[1].strip());
        return;
      }
    }
    throw new UsageException(
        "Invalid %s setting '%s'; expected KEY = VALUE with one of the keys %s"
            .formatted(role.getLabel(), key, options.stream().map(NodeOption::getKey).toList()));
  }

  /** Returns the canonical key of {@code assignment}. */
  public static String getKey(String assignment) {
    return assignment.split("=", 2)[0].strip().replace('_', '-').toLowerCase(Locale.ROOT);
  }

  /** Applies a file of {@code key = value} lines and {@code #} comments. Values may be quoted. */
  void applyFile(Path file) throws IOException {
    for (String line : Files.readAllLines(file)) {
      String assignment = line.replaceAll("^\\x{FEFF}", "").replaceAll("(^|\\s)#.*", "").strip();
      if (!assignment.isEmpty()) {
        applyAssignment(assignment.replaceAll("=\\s*([\"'])(.*)\\1$", "=$2"));
      }
    }
  }

  List<String> listAssignments() {
    return values.entrySet().stream()
        .map(entry -> entry.getKey().getKey() + "=" + entry.getValue())
        .toList();
  }

  /** Returns the parsed value or default of {@code option}, if it has one. */
  public <T> Optional<T> findValue(NodeOption option, Function<String, T> parser) {
    String value = values.containsKey(option) ? values.get(option) : option.defaultValue;
    try {
      return Optional.ofNullable(value).map(parser);
    } catch (IllegalArgumentException e) {
      throw new UsageException(
          "Invalid value '%s' for --%s: %s"
              .formatted(
                  value,
                  option.getKey(),
                  e instanceof NumberFormatException ? "expected a number" : e.getMessage()),
          e);
    }
  }

  <T> T getValue(NodeOption option, Function<String, T> parser) {
    return findValue(option, parser)
        .orElseThrow(
            () ->
                new UsageException(
                    "A %s requires --%s, as a flag or in the --config file"
                        .formatted(role.getLabel(), option.getKey())));
  }

  boolean isEnabled(NodeOption option) {
    return getValue(
        option,
        value ->
            switch (value.toLowerCase(Locale.ROOT)) {
              case "true" -> true;
              case "false" -> false;
              default -> throw new IllegalArgumentException("expected true or false");
            });
  }
}
