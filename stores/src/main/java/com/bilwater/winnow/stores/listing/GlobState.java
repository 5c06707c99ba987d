package com.bilwater.winnow.stores.listing;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The segments of a glob that can match the entries of one directory. Globs match as in bash with
 * {@code globstar}, and a matching directory selects every file below it.
 */
record GlobState(Set<Segment> segments) {
  private static final Segment ANY_FILE = new Segment(new NamePattern("*"), true, null);
  private static final Segment WHOLE_DIRECTORY = new Segment(null, false, ANY_FILE);

  /** Compared by identity. */
  static final class Segment {
    /** Null for {@code **}. */
    private final @Nullable NamePattern pattern;

    private final boolean matchesFiles;
    private final @Nullable Segment next;

    private Segment(@Nullable NamePattern pattern, boolean matchesFiles, @Nullable Segment next) {
      this.pattern = pattern;
      this.matchesFiles = matchesFiles;
      this.next = next;
    }
  }

  /** Compiles the alternatives of one glob, which share equal patterns and equal endings. */
  private static final class Compiler {
    private static final int MAX_COMPILED_BYTES = 2 << 20;
    private static final int BYTES_PER_SEGMENT = 96;

    private record SegmentKey(@Nullable NamePattern pattern, boolean matchesFiles, Segment next) {}

    private final Map<String, NamePattern> patternsByText = new HashMap<>();
    private final Map<SegmentKey, Segment> segmentsByKey = new HashMap<>();
    private long compiledBytes;

    Segment compileAlternative(String alternative) {
      Segment first = WHOLE_DIRECTORY;
      boolean last = true;
      for (String text : List.of(alternative.split("/", -1)).reversed()) {
        if (text.equals("**")) {
          first = first.pattern == null ? first : getSegment(new SegmentKey(null, false, first));
        } else if (!text.isEmpty() && !text.equals(".")) {
          first = getSegment(new SegmentKey(getPattern(text), last, first));
        }
        last = false;
      }
      return first;
    }

    private NamePattern getPattern(String text) {
      return patternsByText.computeIfAbsent(
          text,
          _ -> {
            chargeBytes(NamePattern.estimateBytes(text));
            return new NamePattern(text);
          });
    }

    private Segment getSegment(SegmentKey key) {
      return segmentsByKey.computeIfAbsent(
          key,
          _ -> {
            chargeBytes(BYTES_PER_SEGMENT);
            return new Segment(key.pattern(), key.matchesFiles(), key.next());
          });
    }

    private void chargeBytes(long byteCount) {
      compiledBytes += byteCount;
      if (compiledBytes > MAX_COMPILED_BYTES) {
        throw new WinnowException(
            ErrorCode.INPUT_LIMIT_EXCEEDED,
            "The alternatives of the glob's braces take more than %d bytes; use * or [...]"
                .formatted(MAX_COMPILED_BYTES));
      }
    }
  }

  /** Returns the state of the directory to which {@code glob} is relative; it may be empty. */
  static GlobState parseGlob(String glob) {
    Set<Segment> segments = new HashSet<>();
    Compiler compiler = new Compiler();
    BraceExpansion.expandBraces(
        glob, alternative -> addSegment(segments, compiler.compileAlternative(alternative)));
    return new GlobState(segments);
  }

  /** {@code **} also matches zero directories. */
  private static void addSegment(Set<Segment> segments, @Nullable Segment segment) {
    if (segment != null && segments.add(segment) && segment.pattern == null) {
      addSegment(segments, segment.next);
    }
  }

  GlobState enterDirectory(String name) {
    Set<Segment> nextSegments = new HashSet<>();
    for (Segment segment : segments) {
      if (segment.pattern == null) {
        addSegment(nextSegments, NamePattern.isHidden(name) ? null : segment);
      } else if (segment.pattern.matchesName(name)) {
        addSegment(nextSegments, segment.next);
      }
    }
    return new GlobState(nextSegments);
  }

  /** Returns false if no file at any depth can be selected. */
  boolean hasSegments() {
    return !segments.isEmpty();
  }

  boolean selectsWholeDirectory() {
    return segments.contains(WHOLE_DIRECTORY);
  }

  /** Returns whether files directly in the directory can be selected. */
  boolean selectsFiles() {
    return segments.stream().anyMatch(segment -> segment.matchesFiles);
  }

  boolean selectsFile(String name) {
    return hasMatchingPattern(name, true);
  }

  /** Returns whether a pattern that does not end in {@code *} selects the file. */
  boolean selectsFileByEnding(String name) {
    return hasMatchingPattern(name, false);
  }

  /** Uses no stream, because a client runs this for each part before the JIT has compiled it. */
  private boolean hasMatchingPattern(String name, boolean anyEndingAllowed) {
    for (Segment segment : segments) {
      NamePattern pattern = segment.pattern;
      if (segment.matchesFiles
          && pattern != null
          && (anyEndingAllowed || !pattern.matchesAnyEnding())
          && pattern.matchesName(name)) {
        return true;
      }
    }
    return false;
  }
}
