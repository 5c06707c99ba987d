package com.bilwater.winnow.stores.listing;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Expands {@code {a,b}}, {@code {01..12}} and {@code {a..f}} as bash does. */
final class BraceExpansion {
  private static final int MAX_ALTERNATIVE_COUNT = 1024;
  private static final Pattern SEQUENCE =
      Pattern.compile(
          "(?:(-?[0-9]{1,18})\\.\\.(-?[0-9]{1,18})|([a-zA-Z])\\.\\.([a-zA-Z]))(?:\\.\\.-?([0-9]{1,18}))?");

  private BraceExpansion() {}

  /**
   * Passes the alternatives of {@code glob} to {@code consumer}, and holds one at a time. Other
   * braces and backslashes are kept.
   */
  static void expandBraces(String glob, Consumer<String> consumer) {
    int expandedCount = 0;
    Deque<Supplier<String>> pending = new ArrayDeque<>(List.of(() -> glob));
    while (!pending.isEmpty()) {
      String text = pending.removeLast().get();
      List<Supplier<String>> alternatives = expandFirstBraces(text);
      if (alternatives.isEmpty()) {
        expandedCount++;
        consumer.accept(text);
      }
      pending.addAll(alternatives);
      if (expandedCount + pending.size() > MAX_ALTERNATIVE_COUNT) {
        throw new WinnowException(
            ErrorCode.INPUT_LIMIT_EXCEEDED,
            "The braces of the glob %s expand to more than %d alternatives; use * or [...]"
                .formatted(glob, MAX_ALTERNATIVE_COUNT));
      }
    }
  }

  /** Expands the first list or sequence to be closed; returns no alternatives if there is none. */
  private static List<Supplier<String>> expandFirstBraces(String text) {
    // For each open brace, its index and the indexes of its commas.
    Deque<List<Integer>> openBraces = new ArrayDeque<>();
    for (int index = 0; index < text.length(); index += text.charAt(index) == '\\' ? 2 : 1) {
      char character = text.charAt(index);
      if (character == '{') {
        openBraces.push(new ArrayList<>(List.of(index)));
      } else if (character == ',' && !openBraces.isEmpty()) {
        openBraces.getFirst().add(index);
      } else if (character == '}' && !openBraces.isEmpty()) {
        List<Integer> delimiters = openBraces.pop();
        delimiters.add(index);
        String prefix = text.substring(0, delimiters.getFirst());
        String suffix = text.substring(index + 1);
        List<String> items = listItems(text, delimiters);
        if (!items.isEmpty()) {
          return items.stream()
              .<Supplier<String>>map(item -> () -> prefix + item + suffix)
              .toList();
        }
      }
    }
    return List.of();
  }

  private static List<String> listItems(String text, List<Integer> delimiters) {
    List<String> items = new ArrayList<>();
    for (int index = 1; index < delimiters.size(); index++) {
      items.add(text.substring(delimiters.get(index - 1) + 1, delimiters.get(index)));
    }
    return items.size() > 1 ? items : expandSequence(items.getFirst());
  }

  /** Stops one item past the limit. */
  private static List<String> expandSequence(String text) {
    Matcher sequence = SEQUENCE.matcher(text);
    if (!sequence.matches()) {
      return List.of();
    }
    boolean numeric = sequence.group(1) != null;
    long first = numeric ? Long.parseLong(sequence.group(1)) : sequence.group(3).charAt(0);
    long last = numeric ? Long.parseLong(sequence.group(2)) : sequence.group(4).charAt(0);
    long step = sequence.group(5) == null ? 1 : Math.max(1, Long.parseLong(sequence.group(5)));
    boolean padded = text.matches("(-?[0-9]+\\.\\.)?-?0[0-9].*");
    int width =
        numeric && padded ? Math.max(sequence.group(1).length(), sequence.group(2).length()) : 1;
    long lastIndex = Math.min(Math.abs(last - first) / step, MAX_ALTERNATIVE_COUNT);
    List<String> items = new ArrayList<>();
    for (long index = 0; index <= lastIndex; index++) {
      long value = first + Long.signum(last - first) * step * index;
      items.add(
          numeric
              ? String.format(Locale.ROOT, "%0" + width + "d", value)
              : Character.toString((int) value));
    }
    return items;
  }
}
