package com.bilwater.winnow.formats.text;

import com.bilwater.winnow.formats.schema.ColumnRole;
import com.bilwater.winnow.formats.schema.InputRequest;
import com.bilwater.winnow.formats.text.TextSample.Row;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Distinguishes a header from a first record whose numbers are invalid, such as {@code
 * oslo,bonn,timeout}. Both have text above the numeric columns.
 */
final class HeaderEvidence {
  /** What programs write in place of a measurement that failed. */
  private static final Pattern FAILURE =
      Pattern.compile(
          "(?i)time(d["
              + " _-]?)?out|err(or)?|fail(ed|ure)?|unreachable|unavailable|unknown|undefined|invalid|missing|lost|down|offline|refused|no["
              + " _-]?(data|reply|response)|nil");

  private final InputRequest request;
  private final Row candidate;
  private final List<Row> records;

  /** The values of the candidate in the columns in which the records have numbers. */
  private final List<String> numberNames;

  HeaderEvidence(InputRequest request, Row candidate, List<Row> records) {
    this.request = request;
    this.candidate = candidate;
    this.records = records;
    numberNames =
        IntStream.range(0, candidate.getWidth())
            .filter(field -> HeaderDetector.isNumberColumn(records, field))
            .mapToObj(candidate::getField)
            .toList();
  }

  static String maskDigits(String value) {
    return value.replaceAll("[0-9]+", "0");
  }

  boolean hasTextAboveNumbers() {
    return candidate.countNumbers() == 0 && !numberNames.isEmpty();
  }

  /** Returns whether nothing but text above numbers suggests that the candidate is a header. */
  boolean mayBeInvalidRecord() {
    if (!hasTextAboveNumbers()
        || candidate.getField(0).isEmpty()
        || candidate.fields().stream().anyMatch(this::isNamedByOption)
        || numberNames.stream().anyMatch(ColumnRole::isKnownName)
        || (candidate.getWidth() > 1 && ColumnRole.isCountingSequence(candidate.fields()))) {
      return false;
    }
    return (request.isGraph() && hasFormOfIds())
        || numberNames.stream().allMatch(this::isInvalidValue)
        || (candidate.getWidth() > 1
            && Set.copyOf(numberNames).size() == 1
            && candidate.fields().stream()
                .noneMatch(
                    name ->
                        ColumnRole.isKnownName(name)
                            && !HeaderDetector.resemblesVertexNames(List.of(name))));
  }

  /** Returns whether {@code value} names a failure, or is in a record that has numbers too. */
  private boolean isInvalidValue(String value) {
    return FAILURE.matcher(value).matches()
        || records.stream().anyMatch(row -> row.countNumbers() > 0 && row.fields().contains(value));
  }

  boolean isNamedByOption(String name) {
    return Stream.concat(
            request.getRequestedColumns().stream(),
            Stream.of(request.options().weightColumn(), request.options().idColumn()))
        .anyMatch(option -> option != null && option.strip().equalsIgnoreCase(name));
  }

  /** Returns whether two values differ from values below them only in digits, as addresses do. */
  private boolean hasFormOfIds() {
    return IntStream.range(0, candidate.getWidth())
            .filter(
                field -> {
                  String form = maskDigits(candidate.getField(field));
                  return form.contains("0")
                      && records.stream()
                          .anyMatch(row -> maskDigits(row.getField(field)).equals(form));
                })
            .count()
        >= 2;
  }
}
