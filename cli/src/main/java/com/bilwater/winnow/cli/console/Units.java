package com.bilwater.winnow.cli.console;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses and formats sizes, durations and counts. */
public final class Units {
  private static final Pattern SIZE = Pattern.compile("(\\d+(?:\\.\\d+)?) ?(?:([kmgt])i?)?b?");
  private static final Pattern DURATION = Pattern.compile("(\\d{1,9}(?:\\.\\d+)?) ?(ms|s|m|h|d|)");
  private static final List<String> SIZE_UNITS =
      List.of("B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB");

  private Units() {}

  /** Converts a size option to bytes. */
  public static final class SizeConverter implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      return convertOption(text, Units::parseSize);
    }
  }

  /** Converts a duration option. */
  public static final class DurationConverter implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      return convertOption(text, Units::parseDuration);
    }
  }

  private static <T> T convertOption(String text, Function<String, T> parser) {
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }

  /** Parses a byte count with an optional binary suffix: k, m, g or t. */
  public static long parseSize(String text) {
    Matcher matcher = SIZE.matcher(text.toLowerCase(Locale.ROOT));
    if (!matcher.matches()) {
      throw new IllegalArgumentException("'" + text + "' is not a size such as 512k, 256m or 64g");
    }
    int shift = matcher.group(2) == null ? 0 : 10 * ("kmgt".indexOf(matcher.group(2)) + 1);
    return (long) Math.scalb(Double.parseDouble(matcher.group(1)), shift);
  }

  /** Parses a duration with the suffix ms, s, m, h or d; a plain number is in seconds. */
  public static Duration parseDuration(String text) {
    Matcher matcher = DURATION.matcher(text.toLowerCase(Locale.ROOT));
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "'" + text + "' is not a duration such as 500ms, 30s, 10m, 2h or 7d");
    }
    if (text.endsWith("M")) {
      throw new IllegalArgumentException(
          "'%s' can mean minutes or months; write %sm for minutes, or a number of days such as 30d"
              .formatted(text, matcher.group(1)));
    }
    long unitMillis =
        switch (matcher.group(2)) {
          case "ms" -> 1;
          case "m" -> 60_000;
          case "h" -> 3_600_000;
          case "d" -> 86_400_000;
          default -> 1_000;
        };
    return Duration.ofMillis(Math.round(Double.parseDouble(matcher.group(1)) * unitMillis));
  }

  public static String formatSize(long byteCount) {
    if (byteCount < 1024) {
      return byteCount + " B";
    }
    int exponent = (63 - Long.numberOfLeadingZeros(byteCount)) / 10;
    return formatDecimal(Math.scalb((double) byteCount, -10 * exponent), 1)
        + " "
        + SIZE_UNITS.get(exponent);
  }

  public static String formatSeconds(double seconds) {
    return formatDecimal(seconds, 2) + " s";
  }

  public static String formatDecimal(double value, int fractionDigitCount) {
    return BigDecimal.valueOf(value)
        .setScale(fractionDigitCount, RoundingMode.HALF_UP)
        .toPlainString();
  }

  public static String formatCount(long count) {
    return String.format(Locale.ROOT, "%,d", count);
  }
}
