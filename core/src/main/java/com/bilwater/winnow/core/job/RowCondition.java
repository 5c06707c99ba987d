package com.bilwater.winnow.core.job;

import com.bilwater.winnow.core.error.ParameterChecks;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * One value of {@code --where}.
 *
 * @param quoted whether {@code value} was in quotes, so that it is no number in a column of text
 * @param declaredText whether {@code text} preceded the quotes, so that only bytes are compared
 * @param ruleVersion 0 in the jobs that release 4.0.0 has stored
 */
public record RowCondition(
    String column,
    Operator operator,
    String value,
    boolean quoted,
    boolean declaredText,
    int ruleVersion) {
  private static final int RULE_VERSION = 1;
  private static final Pattern SYNTAX =
      Pattern.compile(
          "(?s)\\s*+(?:\"([^\"]++)\"\\s*+|([^=!<>\"]++))(<=|>=|!=|=|<|>)\\s*+((?i:text)\\s++(?=['\"]))?(?:'([^']++)'\\s*+|\"([^\"]++)\"\\s*+|([^=!<>'\"]++))");

  /** A comparison. */
  public enum Operator {
    EQUAL("="),
    NOT_EQUAL("!="),
    LESS("<"),
    AT_MOST("<="),
    GREATER(">"),
    AT_LEAST(">=");

    private final String symbol;

    Operator(String symbol) {
      this.symbol = symbol;
    }

    /**
     * Returns whether the operator accepts a value whose comparison with the literal has the sign
     * of {@code order}.
     */
    public boolean acceptsOrder(int order) {
      return acceptsRange(order, order);
    }

    /**
     * Returns whether the operator accepts some value from one of {@code minOrder} to one of {@code
     * maxOrder}.
     */
    public boolean acceptsRange(int minOrder, int maxOrder) {
      return switch (this) {
        case EQUAL -> minOrder <= 0 && maxOrder >= 0;
        case NOT_EQUAL -> minOrder != 0 || maxOrder != 0;
        case LESS -> minOrder < 0;
        case AT_MOST -> minOrder <= 0;
        case GREATER -> maxOrder > 0;
        case AT_LEAST -> maxOrder >= 0;
      };
    }
  }

  public RowCondition(
      String column, Operator operator, String value, boolean quoted, boolean declaredText) {
    this(column, operator, value, quoted, declaredText, RULE_VERSION);
  }

  /**
   * Returns whether a reload must select the rows as release 4.0.0 did, to reproduce its digest.
   */
  public boolean hasLegacyRules() {
    return ruleVersion == 0;
  }

  /** Parses {@code COLUMN OP VALUE}, or refuses the job. */
  public static RowCondition parseCondition(String text) {
    Matcher parts = SYNTAX.matcher(text);
    ParameterChecks.requireValid(
        parts.matches() && !Objects.toString(parts.group(7), "").strip().equalsIgnoreCase("null"),
        "--where",
        "'" + text + "'",
        "COLUMN OP VALUE with one of =, !=, <, <=, > and >=. Repeat the option for several"
            + " conditions, and quote a value that contains such a sign. No condition selects a"
            + " null");
    String quotedValue = parts.group(5) != null ? parts.group(5) : parts.group(6);
    return new RowCondition(
        parts.group(1) != null ? parts.group(1) : parts.group(2).strip(),
        Stream.of(Operator.values())
            .filter(operator -> operator.symbol.equals(parts.group(3)))
            .findFirst()
            .orElseThrow(),
        quotedValue != null ? quotedValue : parts.group(7).strip(),
        quotedValue != null,
        parts.group(4) != null);
  }

  /** Returns this condition on the bytes of text. */
  public RowCondition withDeclaredText() {
    return new RowCondition(column, operator, value, true, true);
  }

  /** Returns the option as messages name it. */
  public String formatOption() {
    return "--where '%s %s %s%s'"
        .formatted(
            column,
            operator.symbol,
            declaredText ? "text " : "",
            quoted ? '"' + value + '"' : value);
  }
}
