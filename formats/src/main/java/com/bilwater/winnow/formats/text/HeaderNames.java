package com.bilwater.winnow.formats.text;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.formats.schema.ColumnRole;
import com.bilwater.winnow.formats.schema.NameKeys;
import com.bilwater.winnow.formats.schema.NumberParser;
import com.bilwater.winnow.stores.source.InputErrors;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Compares the lines that a reader is about to skip with the column names of their file. After a
 * second header, the records may have another column order.
 */
final class HeaderNames {
  private final TextLayout layout;
  private final List<String> fieldNames;
  private final List<Integer> storedFields;
  private final BitSet nameHashes = new BitSet();

  /** The last value that was no name. Most invalid values of a file are equal. */
  private byte[] lastOtherValue = new byte[0];

  HeaderNames(List<String> fieldNames, List<Integer> storedFields, TextLayout layout) {
    this.storedFields = storedFields;
    this.layout = layout;
    this.fieldNames = fieldNames;
    for (String name : fieldNames) {
      byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
      if (bytes.length > 0 && !NumberParser.isNumber(name)) {
        nameHashes.set(hashName(bytes, 0, bytes.length));
      }
    }
  }

  /** Hashes the length and the outer bytes, without regard to ASCII letter case. */
  private static int hashName(byte[] bytes, int start, int end) {
    return ((end - start) * 961 + (bytes[start] | ' ') * 31 + (bytes[end - 1] | ' ')) & 0x3fff;
  }

  /**
   * Refuses a row that {@code --where} has rejected, if it is a header that differs from the first.
   */
  void checkRejectedRow(FieldTokenizer row) {
    int nameCount = 0;
    int endpointCount = 0;
    for (int field = 0; field < fieldNames.size(); field++) {
      int start = row.getOffset(field);
      int end = row.getOffset(field + 1);
      nameCount += start < end && nameHashes.get(hashName(row.getValues(), start, end)) ? 1 : 0;
      endpointCount += ColumnRole.mayBeEndpointWord(row.getValues(), start, end - start) ? 1 : 0;
    }
    if (nameCount >= 2 || endpointCount >= 2) {
      List<String> fields = row.getTexts();
      NameKeys keys = new NameKeys(List.of(fieldNames));
      if (!keys.listKeys(fields).equals(keys.listKeys(fieldNames))
          && fields.stream().noneMatch(NumberParser::isNumber)
          && (nameCount >= 2 || !HeaderDetector.resemblesVertexNames(fields))
          && (namesAStoredField(fields) || countRepeatedNames(fields) >= 2)) {
        checkInvalidRow(fields);
      }
    }
  }

  private long countRepeatedNames(List<String> fields) {
    return IntStream.range(0, Math.min(fields.size(), fieldNames.size()))
        .filter(
            field ->
                !fields.get(field).isEmpty()
                    && fields.get(field).equalsIgnoreCase(fieldNames.get(field)))
        .count();
  }

  /** Names in other columns may be values, such as a status or the roles of a row's hosts. */
  private boolean namesAStoredField(List<String> fields) {
    return storedFields.stream()
        .filter(field -> field >= 0 && field < Math.min(fields.size(), fieldNames.size()))
        .anyMatch(
            field ->
                isFieldName(fields.get(field))
                    || ColumnRole.isKnownName(fields.get(field))
                    || (!fieldNames.get(field).isEmpty()
                        && fields.stream().anyMatch(fieldNames.get(field)::equalsIgnoreCase)));
  }

  /** Returns whether a value is the name of a column of the file, or of a role. */
  boolean mayBeName(byte[] bytes, int start, int end) {
    if (start == end
        || Arrays.equals(bytes, start, end, lastOtherValue, 0, lastOtherValue.length)) {
      return false;
    }
    String value = new String(bytes, start, end - start, StandardCharsets.UTF_8);
    if (isFieldName(value) || ColumnRole.isKnownName(value)) {
      return true;
    }
    lastOtherValue = Arrays.copyOfRange(bytes, start, end);
    return false;
  }

  private boolean isFieldName(String value) {
    return !value.isEmpty() && fieldNames.stream().anyMatch(value::equalsIgnoreCase);
  }

  /** Refuses a row whose invalid value {@link #mayBeName}, if its {@code fields} are a header. */
  void checkInvalidRow(List<String> fields) {
    if (ColumnRole.containsKnownPair(fields)
        || fields.stream().distinct().filter(this::isFieldName).limit(2).count() == 2) {
      throw new LineException(
          "the row %s is a second header; remove it if the column order is the same, or pass parts that each have a header as a directory"
              .formatted(InputErrors.quoteText(String.join(",", fields))));
    }
  }

  /** Refuses a comment that has the column names in another order, or other known names. */
  void checkComment(String comment) {
    List<String> names = HeaderDetector.splitComment(comment, layout.dialect(), fieldNames.size());
    if (HeaderDetector.isFieldsDirective(comment)
        && layout.headerStyle() == TextLayout.HeaderStyle.COMMENT
        && !names.equals(fieldNames)) {
      throw new LineException(
          "the directive %s changes the columns within the file; split the file before it"
              .formatted(InputErrors.quoteText(comment)));
    }
    if (names.size() != fieldNames.size() || names.stream().anyMatch(NumberParser::isNumber)) {
      return;
    }
    List<List<String>> headers =
        layout.headerStyle() == TextLayout.HeaderStyle.NONE
            ? layout.commentNames()
            : List.of(fieldNames);
    NameKeys nameKeys = new NameKeys(headers);
    List<List<String>> headerKeys = headers.stream().map(nameKeys::listKeys).toList();
    List<String> keys = nameKeys.listKeys(names);
    if (!headerKeys.contains(keys)
        && (headerKeys.stream().map(Set::copyOf).anyMatch(Set.copyOf(keys)::equals)
            || (!layout.hasHeaderRow() && ColumnRole.containsKnownPair(names)))) {
      throw new LineException(
          ErrorCode.INPUT_AMBIGUOUS,
          "the comment %s may be a header that differs from the start of the input; remove it if the column order is the same, or give each part a header row without a comment marker"
              .formatted(InputErrors.quoteText(comment)));
    }
  }
}
