package com.bilwater.winnow.systemtest.faults;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** The merged log of all nodes and of the harness. Its lines trigger faults in chosen phases. */
final class ClusterLog implements AutoCloseable {
  static final String HARNESS = "harness";

  /** A line, and the id of the node that wrote it or {@link #HARNESS}. */
  record Line(String source, String text) {}

  private record Trigger(CompletableFuture<Line> future, Predicate<Line> condition) {}

  private final Writer writer;
  private final List<Line> lines = new ArrayList<>();
  private final List<Trigger> triggers = new ArrayList<>();

  ClusterLog(Path file) throws IOException {
    writer = Files.newBufferedWriter(file);
  }

  void appendNote(String text) {
    appendLine(HARNESS, Instant.now() + " " + text);
  }

  synchronized void appendLine(String source, String text) {
    Line line = new Line(source, text);
    lines.add(line);
    triggers.removeIf(trigger -> trigger.future().isDone());
    for (Trigger trigger : triggers) {
      if (trigger.condition().test(line)) {
        trigger.future().complete(line);
      }
    }
    try {
      writer.append(source).append(' ').append(text).append('\n').flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the future line that is match number {@code occurrence} of {@code regex}. */
  synchronized CompletableFuture<Line> expectLine(String regex, int occurrence) {
    Pattern pattern = Pattern.compile(regex);
    AtomicInteger matchCount = new AtomicInteger();
    CompletableFuture<Line> future = new CompletableFuture<>();
    triggers.add(
        new Trigger(
            future,
            line ->
                pattern.matcher(line.text()).find() && matchCount.incrementAndGet() == occurrence));
    return future;
  }

  /** Returns the lines since the previous call. */
  synchronized List<Line> drainLines() {
    List<Line> drainedLines = List.copyOf(lines);
    lines.clear();
    return drainedLines;
  }

  @Override
  public synchronized void close() throws IOException {
    writer.close();
  }
}
