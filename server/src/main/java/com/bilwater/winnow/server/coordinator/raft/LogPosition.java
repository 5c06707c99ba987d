package com.bilwater.winnow.server.coordinator.raft;

import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * The term and index of a log's last entry, in Raft's "at least as up to date" order. A log without
 * commands precedes all others, because its entry 0 may have the term of another log.
 */
record LogPosition(long term, long index) implements Comparable<LogPosition> {
  static final LogPosition EMPTY = new LogPosition(0, -1);

  /** Converts {@code entry}. Ratis represents an empty log as null or as term 0. */
  static LogPosition fromEntry(@Nullable TermIndex entry) {
    return entry == null || entry.getTerm() == 0
        ? EMPTY
        : new LogPosition(entry.getTerm(), entry.getIndex());
  }

  /**
   * Returns whether a log that ends here can hold a command. Entry 0 holds none, and a leader
   * appends commands only after a majority has stored that entry and adopted its identity.
   */
  boolean hasCommands() {
    return index > 0;
  }

  @Override
  public int compareTo(LogPosition other) {
    if (hasCommands() != other.hasCommands()) {
      return hasCommands() ? 1 : -1;
    }
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }
}
