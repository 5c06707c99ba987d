package com.bilwater.winnow.stores.listing;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * One segment of a glob, with the {@code *}, {@code ?}, {@code [...]} and {@code \} of bash.
 * Matching takes O(pattern length x name length) time, which a translation to a regular expression
 * would not.
 */
final class NamePattern {
  /** The element for {@code *}, which is recognized by identity. */
  private static final IntPredicate ANY_SEQUENCE = Character::isValidCodePoint;

  private static final List<IntPredicate> ASCII_LITERALS =
      IntStream.range(0, 0x80).mapToObj(NamePattern::createLiteral).toList();

  private static final Pattern BRACKETS =
      Pattern.compile("\\[([!^]?+)(]?+(?:\\[:[a-z]+:]|\\\\.|[^]\\\\])*+)]", Pattern.DOTALL);
  private static final Pattern BRACKET_ITEM =
      Pattern.compile("\\[:([a-z]+):]|\\\\?(.)(?:-\\\\?(.))?", Pattern.DOTALL);
  private static final Map<String, IntPredicate> CHARACTER_CLASSES =
      Map.of(
          "alnum", Character::isLetterOrDigit,
          "alpha", Character::isLetter,
          "blank", character -> character == ' ' || character == '\t',
          "digit", character -> character >= '0' && character <= '9',
          "lower", Character::isLowerCase,
          "punct", character -> Character.toString(character).matches("\\p{Punct}"),
          "space", Character::isWhitespace,
          "upper", Character::isUpperCase,
          "xdigit", character -> character < 0x80 && Character.digit(character, 16) >= 0);

  private final List<IntPredicate> elements = new ArrayList<>();
  private final boolean matchesHiddenNames;

  NamePattern(String text) {
    matchesHiddenNames = isHidden(text);
    Matcher brackets = BRACKETS.matcher(text);
    for (int index = 0; index < text.length(); ) {
      char character = text.charAt(index);
      if (character == '*' || character == '?') {
        elements.add(character == '*' ? ANY_SEQUENCE : _ -> true);
        index++;
      } else if (brackets.region(index, text.length()).lookingAt()) {
        IntPredicate members = parseBracketItems(brackets.group(2));
        elements.add(brackets.group(1).isEmpty() ? members : members.negate());
        index = brackets.end();
      } else {
        index += character == '\\' && index + 1 < text.length() ? 1 : 0;
        int literal = text.codePointAt(index);
        elements.add(
            literal < ASCII_LITERALS.size() ? ASCII_LITERALS.get(literal) : createLiteral(literal));
        index += Character.charCount(literal);
      }
    }
  }

  private static IntPredicate createLiteral(int literal) {
    return candidate -> candidate == literal;
  }

  /** Returns an upper bound on the heap that {@code text} and its pattern take. */
  static long estimateBytes(String text) {
    long objectCount = text.chars().filter(unit -> unit >= 0x80).count();
    if (text.contains("[")) {
      objectCount += 2L * (Math.max(text.indexOf('['), text.lastIndexOf(']')) - text.indexOf('['));
    }
    return 192 + 7L * text.length() + 20 * objectCount;
  }

  private static IntPredicate parseBracketItems(String text) {
    List<IntPredicate> items = new ArrayList<>();
    for (Matcher item = BRACKET_ITEM.matcher(text); item.find(); ) {
      if (item.group(1) != null) {
        items.add(CHARACTER_CLASSES.getOrDefault(item.group(1), _ -> false));
      } else {
        int first = item.group(2).codePointAt(0);
        int last = item.group(3) == null ? first : item.group(3).codePointAt(0);
        items.add(character -> character >= first && character <= last);
      }
    }
    return character -> items.stream().anyMatch(item -> item.test(character));
  }

  /** Returns whether {@code name} is one that no wildcard matches. */
  static boolean isHidden(String name) {
    return name.startsWith("_") || name.startsWith(".");
  }

  boolean matchesAnyEnding() {
    return elements.getLast().equals(ANY_SEQUENCE);
  }

  boolean matchesName(String name) {
    if (isHidden(name) && !matchesHiddenNames) {
      return false;
    }
    int element = 0;
    int retryElement = -1;
    int retryOffset = 0;
    for (int offset = 0; offset < name.length(); ) {
      if (isAnySequence(element)) {
        if (element == elements.size() - 1) {
          return true;
        }
        retryElement = ++element;
        retryOffset = offset;
      } else if (element < elements.size()
          && elements.get(element).test(name.codePointAt(offset))) {
        element++;
        offset = name.offsetByCodePoints(offset, 1);
      } else if (retryElement >= 0) {
        element = retryElement;
        retryOffset = name.offsetByCodePoints(retryOffset, 1);
        offset = retryOffset;
      } else {
        return false;
      }
    }
    while (isAnySequence(element)) {
      element++;
    }
    return element == elements.size();
  }

  private boolean isAnySequence(int element) {
    return element < elements.size() && elements.get(element).equals(ANY_SEQUENCE);
  }
}
