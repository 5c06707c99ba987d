package com.bilwater.winnow.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.formats.schema.InputFormat;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Seeded random inputs. {@code -Dfuzz.scale=N} runs N times as many seeds. */
class TextFuzzTest {
  private static final int SCALE = Integer.getInteger("fuzz.scale", 1);
  private static final List<String> FIELD_FORMATS = List.of("%s", "%s", "\"%s\"", " %s", " \"%s\"");
  private static final byte[] SYNTAX_BYTES =
      "0123456789,,,;|\t  \n\n\r\"\"#%.-+eEacp/`\\N\u00e9\0\1".getBytes(StandardCharsets.UTF_8);

  @Test
  void parsesNumbersAsTheJdkDoes() {
    for (int seed = 0; seed < 60 * SCALE; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      String format = FIELD_FORMATS.get(seed % FIELD_FORMATS.size());
      String rowFormat =
          String.join(",", format, format, format) + List.of("\n", "\r\n", "\r").get(seed % 3);
      StringBuilder text = new StringBuilder("source,target,weight\n");
      List<List<Object>> expected = new ArrayList<>();
      for (int row = 0; row < 5000; row++) {
        long source = random.nextLong() >> random.nextInt(64);
        long target =
            row % 1000 == 999
                ? Long.MAX_VALUE + random.nextInt(2)
                : random.nextInt(100_000_000) >> random.nextInt(27);
        String weight = generateDecimal(random, seed % 8 == 7 ? random.nextInt(7) : seed % 8);
        text.append(rowFormat.formatted(source, target, weight));
        expected.add(List.of(source, target, Double.parseDouble(weight) + 0.0));
      }
      MemoryInput input = MemoryInput.createEdges(text.toString());
      assertRowsEqual(
          seed, input.readRows(input.inspectInput(), random.nextInt(100, 300_000)), expected);
    }
  }

  /** A column of at most 9 digits takes a shorter path, and its decimals are converted as ints. */
  @Test
  void parsesSignedNumbersOfEightToTenDigits() {
    for (int seed = 0; seed < 30 * SCALE; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      String format = FIELD_FORMATS.get(seed % FIELD_FORMATS.size());
      long min = List.of(0L, 10_000_000L, -999_999_999L).get(seed % 3);
      long bound = seed % 2 == 0 ? 1_000_000_000 : 1_004_000_000;
      StringBuilder text = new StringBuilder("source,target,weight\n");
      List<List<Object>> expected = new ArrayList<>();
      for (int row = 0; row < 3000; row++) {
        long source = random.nextLong(min, bound);
        long target = random.nextLong(min, bound) >> random.nextInt(8);
        String weight =
            BigDecimal.valueOf(random.nextLong(min, bound), 4 + seed % 4).toPlainString();
        text.append(
            (String.join(",", format, format, format) + "\n").formatted(source, target, weight));
        expected.add(List.of(source, target, Double.parseDouble(weight)));
      }
      assertRowsEqual(seed, MemoryInput.createEdges(text.toString()).readRows(), expected);
    }
  }

  /** The first record takes the row parser, and one among many others takes the column decoder. */
  @Test
  void acceptsTheSameFieldsOnBothPaths() {
    String header = "source,target,weight\n";
    InputLayout layout = MemoryInput.createEdges(header).inspectInput();
    for (int seed = 0; seed < 20_000 * SCALE; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      StringBuilder field = new StringBuilder(generateDigits(random, 0, random.nextInt(25)));
      for (int count = random.nextInt(4); count > 0; count--) {
        field.insert(
            random.nextInt(field.length() + 1),
            List.of(".", ".", "-", "+", "e-", "e+", " ", "/", ":", "é", "\"")
                .get(random.nextInt(11)));
      }
      field.insert(0, random.nextInt(3) == 0 ? "-" : "");
      String format = FIELD_FORMATS.get(random.nextInt(FIELD_FORMATS.size()));
      String value = random.nextInt(4) == 0 ? field.toString() : format.formatted(field);
      String row = seed % 2 == 0 ? "1," + value + ",3\n" : "1,2," + value + "\n";
      long regularId = List.of(2L, 12_345_678L, 1_234_567_890_123_456L).get(random.nextInt(3));
      String regularRow = "1," + format.formatted(regularId) + "," + format.formatted(3.5) + "\n";
      assertThat(readLastRow(layout, header + regularRow.repeat(100) + row))
          .as(row)
          .isEqualTo(readLastRow(layout, header + row));
    }
  }

  /** Addresses take the column decoder, until a field of the batch is something else. */
  @Test
  void returnsAddressesAndSimilarNamesAsGiven() {
    List<String> oddOctets =
        List.of("", "00", "01", "256", "1000", "-0", "1a", "1.1", "12345678", "1 1", "é");
    for (int seed = 0; seed < 60 * SCALE; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      String format = FIELD_FORMATS.get(seed % FIELD_FORMATS.size());
      int period = 200 << random.nextInt(9);
      Supplier<String> octets =
          () ->
              random.nextInt(period) == 0
                  ? oddOctets.get(random.nextInt(oddOctets.size()))
                  : Integer.toString(random.nextInt(256) >> random.nextInt(8));
      Supplier<String> ids =
          () ->
              Stream.generate(octets)
                  .limit(random.nextInt(period) == 0 ? 3 : 4)
                  .collect(Collectors.joining("."));
      StringBuilder text = new StringBuilder("source,target\n");
      List<List<Object>> expected = new ArrayList<>();
      for (int row = 0; row < 5000; row++) {
        List<Object> values = List.of(ids.get(), ids.get());
        text.append(format.replace("%s", (String) values.get(0)))
            .append(',')
            .append(format.replace("%s", (String) values.get(1)));
        text.append(seed % 2 == 0 ? "\n" : "\r\n").append(random.nextInt(period) == 0 ? "\n" : "");
        expected.add(values);
      }
      MemoryInput input = MemoryInput.createEdges(text.toString());
      assertRowsEqual(
          seed, input.readRows(input.inspectInput(), random.nextInt(1000, 400_000)), expected);
    }
  }

  private static Object readLastRow(InputLayout layout, String text) {
    try {
      return MemoryInput.createEdges(text).readRows(layout, Integer.MAX_VALUE).getLast();
    } catch (WinnowException e) {
      return e.getCode();
    }
  }

  private static void assertRowsEqual(
      int seed, List<List<Object>> actual, List<List<Object>> expected) {
    assertThat(actual.size()).as("seed %d", seed).isEqualTo(expected.size());
    int row = Math.max(0, Arrays.mismatch(actual.toArray(), expected.toArray()));
    assertThat(actual.get(row)).as("seed %d, row %d", seed, row).isEqualTo(expected.get(row));
  }

  private static String generateDecimal(SplittableRandom random, int style) {
    double value = random.nextDouble() * Math.pow(10, random.nextInt(-5, 9));
    String sign = random.nextBoolean() ? "-" : "";
    return sign
        + switch (style) {
          case 0 ->
              generateDigits(random, 0, 3)
                  + (random.nextBoolean() ? "." : "")
                  + generateDigits(random, 1, 4);
          case 1 -> generateDigits(random, 1, 9) + "." + generateDigits(random, 0, 9);
          case 2 ->
              generateDigits(random, 0, 3)
                  + "."
                  + "0".repeat(random.nextInt(6))
                  + generateDigits(random, 1, 21);
          case 3 -> Double.toString(random.nextBoolean() ? value : (float) value);
          case 4 -> {
            // Near the midpoint of two doubles.
            BigDecimal midpoint = new BigDecimal(value).add(new BigDecimal(Math.ulp(value) / 2));
            yield midpoint.round(new MathContext(random.nextInt(16, 21))).toPlainString();
          }
          case 5 -> String.format(Locale.ROOT, "%." + random.nextInt(20) + "e", value);
          default ->
              generateDigits(random, 1, 2)
                  + "."
                  + generateDigits(random, 0, 18)
                  + "e"
                  + random.nextInt(-340, 300);
        };
  }

  private static String generateDigits(SplittableRandom random, int minCount, int maxCount) {
    return random
        .ints(random.nextInt(minCount, maxCount + 1), 0, 10)
        .mapToObj(Integer::toString)
        .collect(Collectors.joining());
  }

  @Test
  void readsIrregularRowsBetweenRegularOnes() {
    for (int seed = 0; seed < 60 * SCALE; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      String delimiter = List.of(",", ";", "\t", "|", " ").get(seed % 5);
      int period = 6 << random.nextInt(9);
      StringBuilder text =
          new StringBuilder(String.join(delimiter, "note", "source", "target", "weight\n"));
      List<List<Object>> expected = new ArrayList<>();
      for (int row = 0; row < 5000; row++) {
        int irregularity = random.nextInt(period);
        Object source = seed % 2 == 0 ? (Object) (long) row : "é-" + "x".repeat(random.nextInt(60));
        Object target = seed % 2 == 0 ? (Object) random.nextLong() : "host" + row;
        double weight = random.nextInt(100_000) / 100.0;
        text.append(
            irregularity == 0
                ? String.join(delimiter, "# note", "1", "2", "3\n")
                : irregularity == 1 ? "\n" : "");
        text.append(
            String.join(
                delimiter,
                irregularity == 2 ? "\"a\"\"" + delimiter + "1\"" : "n",
                irregularity == 3 ? "\"" + source + "\"" : source.toString(),
                target + (irregularity == 4 ? "  " : ""),
                Double.toString(weight)));
        text.append((irregularity == 5) == (seed % 3 == 0) ? "\n" : "\r\n");
        expected.add(List.of(source, target, weight));
      }
      int splitBytes = random.nextInt(100, 400_000);
      // Format detection refuses a comment that is also a valid record.
      String unambiguousText =
          text.toString().replace(String.join(delimiter, "1", "2", "3\n"), "1" + delimiter + "x\n");
      for (MemoryInput input :
          List.of(
              MemoryInput.createEdges(text.toString()).setOption("format", "text"),
              MemoryInput.createEdges(unambiguousText))) {
        assertRowsEqual(seed, input.readRows(input.inspectInput(), splitBytes), expected);
      }
    }
  }

  /** One-byte splits use only the row parser, so this also compares it with the window parser. */
  @Test
  void givesOneOutcomeForMutatedFilesAtAnySplitSize() {
    List<String> samples =
        Stream.concat(
                EdgeTextTest.listEquivalentTexts(),
                Stream.of(
                    "from,to\na,b\nb,c\n",
                    "n\tfrom\tto\tw\nx\ta\tb\t1\n\tb\tc\t2\n",
                    "n from to w\nx a b 1\ny b c 2\n",
                    "id,lat,lon\n1,2,3\n"))
            .toList();
    int acceptedCount = 0;
    for (int seed = 0; seed < 5000 * SCALE; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      String sample = samples.get(random.nextInt(samples.size()));
      byte[] bytes =
          (sample
                  + sample
                      .substring(sample.lastIndexOf('\n', sample.length() - 2) + 1)
                      .repeat(random.nextInt(4)))
              .getBytes(StandardCharsets.UTF_8);
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        bytes[random.nextInt(bytes.length)] = SYNTAX_BYTES[random.nextInt(SYNTAX_BYTES.length)];
      }
      bytes = random.nextInt(8) == 0 ? Arrays.copyOf(bytes, random.nextInt(bytes.length)) : bytes;
      MemoryInput input =
          new MemoryInput(seed % 3 == 0 ? InputShape.POINTS : InputShape.EDGES, bytes);
      if (seed % 10 == 0) {
        input.setOption(
            "format",
            InputFormat.values()[random.nextInt(InputFormat.values().length)].getOptionValue());
      } else if (seed % 10 == 1) {
        input.setOption("header", Boolean.toString(random.nextBoolean()));
      } else if (seed % 10 == 2) {
        input.setOption("quoting", random.nextBoolean() ? "none" : "backslash");
      }
      Object outcome = readOutcome(input, Integer.MAX_VALUE, seed);
      assertThat(readOutcome(input, 1, seed))
          .as("seed %d: %s", seed, new String(bytes, StandardCharsets.UTF_8))
          .isEqualTo(outcome);
      acceptedCount += outcome instanceof Reason ? 0 : 1;
    }
    assertThat(acceptedCount).isGreaterThan(500 * SCALE);
  }

  private static Object readOutcome(MemoryInput input, int splitBytes, int seed) {
    try {
      return input.readRows(input.inspectInput(), splitBytes);
    } catch (WinnowException e) {
      return e.getReason();
    } catch (RuntimeException e) {
      throw new AssertionError("seed " + seed, e);
    }
  }
}
