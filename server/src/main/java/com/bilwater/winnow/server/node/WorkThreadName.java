package com.bilwater.winnow.server.node;

import com.bilwater.winnow.protocol.message.CatalogMessage;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names the current platform thread after its work, until it is closed. The name fits the 15 bytes
 * that Linux keeps: the job id and a hash of the work's label in base 36, separated by {@code @}.
 */
public final class WorkThreadName implements AutoCloseable {
  private static final int HASH_COUNT = 36 * 36 * 36 * 36;
  private static final Pattern NAME = Pattern.compile("([0-9a-z]{1,10})@([0-9a-z]{1,4})");

  private final String previousName = Thread.currentThread().getName();

  /** {@code label} is equal for all attempts of a task. */
  public WorkThreadName(long jobId, String label) {
    Thread.currentThread()
        .setName(
            Long.toString(jobId, Character.MAX_RADIX)
                + "@"
                + Integer.toString(
                    Math.floorMod(label.hashCode(), HASH_COUNT), Character.MAX_RADIX));
  }

  /** Returns the work of a thread, or none if it has another kind of name. */
  public static Optional<CatalogMessage.JobWork> parseName(String name) {
    Matcher matcher = NAME.matcher(name);
    return matcher.matches()
        ? Optional.of(
            new CatalogMessage.JobWork(
                Long.parseLong(matcher.group(1), Character.MAX_RADIX),
                Integer.parseInt(matcher.group(2), Character.MAX_RADIX)))
        : Optional.empty();
  }

  @Override
  public void close() {
    Thread.currentThread().setName(previousName);
  }
}
