package com.bilwater.winnow.formats.schema;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The meanings that header names have, ignoring letter case, spaces and punctuation.
 *
 * <p>Only a whole name selects a column for a role. A name that merely contains one of the role's
 * words, as {@code cost_center} does, selects nothing, but makes every other choice ambiguous.
 */
public enum ColumnRole {
  SOURCE(Words.createEndpointRegex(Words.SOURCES, "start", "[1a]", "u"), ""),
  TARGET(Words.createEndpointRegex(Words.TARGETS, "end", "[2b]", "v"), ""),
  WEIGHT(
      "(%1$s){0,2}(((%2$s)s?|traveltime)(%1$s|%3$s|s|m){0,3}|(time)?(%3$s))|w"
          .formatted(Words.QUALIFIERS, Words.WEIGHTS, Words.UNITS),
      Words.WEIGHTS + "|" + Words.UNITS),
  LATITUDE("(latitude|lat)(" + Words.DEGREES + ")?", "latitude|lat|\\p{L}+latitude"),
  LONGITUDE(
      "(longitude|long|lon|lng)(" + Words.DEGREES + ")?",
      "longitude|long|lon|lng|\\p{L}+longitude"),
  /** A number or key of the row itself, which is no endpoint. */
  ROW_NUMBER("(row|record|edge|link)(id|no|number|index)?|index|idx|unnamed0", ""),
  /** A key or a category, which is no coordinate. */
  IDENTIFIER(
      "(" + Words.ENTITIES + ")(id|no|nr|num|number)?|label|class|cluster", "id|uuid|idx|key"),
  /** A description of the row, which is no weight. */
  ANNOTATION(
      "(edge|link)?(note|comment|remark|description|label|type|kind|name|relation|relationship|interaction|category|protocol)s?",
      ""),
  TIMESTAMP("time", "timestamp|ts|date|datetime|epoch");

  private static final Pattern DEGREES = Pattern.compile(Words.DEGREES);

  private static final Pattern LATENCY_WORD =
      Pattern.compile(
          "(%1$s){0,2}(latency|latencies|(rtt|ping|delay|roundtrip)s?)(time|%1$s|%2$s){0,3}[0-9]*"
              .formatted(Words.QUALIFIERS, Words.UNITS));

  /** By letter from a to z, the words that begin the name of an endpoint. */
  private static final List<List<String>> ENDPOINT_WORDS =
      IntStream.rangeClosed('a', 'z')
          .mapToObj(
              letter ->
                  Stream.of(
                          String.join("|", Words.SOURCES, Words.TARGETS, "start|end").split("\\|"))
                      .filter(word -> word.charAt(0) == letter)
                      .toList())
          .toList();

  private final Pattern namePattern;
  private final Pattern wordPattern;

  /** The parts that several patterns share. */
  private static final class Words {
    static final String SOURCES = "source|src|from|origin";
    static final String TARGETS = "target|tgt|dst|dest|destination|to";
    static final String WEIGHTS =
        "weight|latency|rtt|ping|delay|duration|distance|dist|cost|length|value";
    static final String UNITS =
        "ns|us|ms|sec|secs|seconds|minutes|hours|meters|metres|km|miles|millis|micros";
    static final String QUALIFIERS =
        "avg|average|mean|median|min|max|total|p[0-9]{2}|edge|link|travel|in";
    static final String ENTITIES =
        "point|viewer|user|customer|client|item|account|subscriber|device|session|site|host|node";
    static final String DEGREES = "deg|degrees|dd";

    static String createEndpointRegex(String words, String prefix, String suffix, String letter) {
      return "(%1$s)(%5$s)?(id|ip|name)?|%2$s((%5$s)(id)?|id)|(%5$s|id)%3$s|%4$s"
          .formatted(words, prefix, suffix, letter, "node|vertex|site|host");
    }
  }

  ColumnRole(String nameRegex, String wordRegex) {
    namePattern = Pattern.compile(nameRegex);
    wordPattern = Pattern.compile(wordRegex);
  }

  /** Returns whether {@code names} include a source and a target, or a latitude and a longitude. */
  public static boolean containsKnownPair(List<String> names) {
    return (SOURCE.isPresent(names) && TARGET.isPresent(names))
        || (LATITUDE.isPresent(names) && LONGITUDE.isPresent(names));
  }

  /** Returns whether a value starts with a word such as src and does not end with a digit. */
  public static boolean mayBeEndpointWord(byte[] bytes, int offset, int length) {
    int letter = length == 0 ? -1 : (bytes[offset] | ' ') - 'a';
    if (letter < 0 || letter >= ENDPOINT_WORDS.size() || bytes[offset + length - 1] <= '9') {
      return false;
    }
    for (String word : ENDPOINT_WORDS.get(letter)) {
      int index = 1;
      while (index < Math.min(length, word.length())
          && (bytes[offset + index] | ' ') == word.charAt(index)) {
        index++;
      }
      if (index == word.length()) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether {@code name} is the whole name of a role, or that of a key such as task_id. */
  public static boolean isKnownName(String name) {
    return Stream.of(values()).anyMatch(role -> role.matchesName(name))
        || IDENTIFIER.resemblesName(name);
  }

  public static boolean isEdgeRoleName(String name) {
    return Stream.of(SOURCE, TARGET, WEIGHT).anyMatch(role -> role.matchesName(name));
  }

  /** Returns whether {@code name} has a word such as latency or rtt. */
  static boolean isLatency(String name) {
    List<String> words = splitWords(name);
    return words.stream().anyMatch(LATENCY_WORD.asMatchPredicate())
        || Collections.indexOfSubList(words, List.of("round", "trip")) >= 0;
  }

  /** Returns whether {@code names} only count, as a,b,c and V1,V2,V3 do. */
  public static boolean isCountingSequence(List<String> names) {
    String first = names.getFirst();
    if (first.isEmpty()) {
      return false;
    }
    String stem = first.substring(0, first.length() - 1);
    char counter = first.charAt(stem.length());
    return (stem.isEmpty() || Character.isDigit(counter))
        && IntStream.range(0, names.size())
            .allMatch(rank -> names.get(rank).equals(stem + (char) (counter + rank)));
  }

  private boolean isPresent(List<String> names) {
    return names.stream().anyMatch(this::matchesName);
  }

  boolean matchesName(String name) {
    return (this == ROW_NUMBER && name.equals("#"))
        || namePattern.matcher(String.join("", splitWords(name))).matches();
  }

  /** Returns whether {@code name} has this role, or contains one of its words. */
  boolean resemblesName(String name) {
    return matchesName(name) || splitWords(name).stream().anyMatch(wordPattern.asMatchPredicate());
  }

  /**
   * Returns whether two names are a latitude and a longitude after the same prefix, as {@code
   * stop_lat} and {@code stop_lon} are. A suffix may be a unit, as in {@code lat_rad}.
   */
  static boolean isPosition(String latitudeName, String longitudeName) {
    List<String> latitude = splitCoordinateName(latitudeName);
    List<String> longitude = splitCoordinateName(longitudeName);
    return !latitude.isEmpty()
        && !longitude.isEmpty()
        && LATITUDE.matchesName(latitude.getLast())
        && LONGITUDE.matchesName(longitude.getLast())
        && latitude
            .subList(0, latitude.size() - 1)
            .equals(longitude.subList(0, longitude.size() - 1));
  }

  private static List<String> splitCoordinateName(String name) {
    return splitWords(name).stream().filter(DEGREES.asMatchPredicate().negate()).toList();
  }

  /** Splits at punctuation, before a capital after a small letter, and before digits. */
  private static List<String> splitWords(String name) {
    List<String> words = new ArrayList<>();
    int start = 0;
    for (int end = 0; end <= name.length(); end++) {
      boolean separator = end == name.length() || !Character.isLetterOrDigit(name.charAt(end));
      if (end > start && (separator || startsWord(name.charAt(end - 1), name.charAt(end)))) {
        words.add(name.substring(start, end).toLowerCase(Locale.ROOT));
        start = end;
      }
      start = separator ? end + 1 : start;
    }
    return words;
  }

  private static boolean startsWord(char previous, char current) {
    return Character.isDigit(current)
        ? Character.isLetter(previous)
        : Character.isUpperCase(current) && Character.isLowerCase(previous);
  }

  String getCanonicalName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
