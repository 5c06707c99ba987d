package com.bilwater.winnow.protocol.transport;

/** The order in which the streams of a connection send their pages, highest first. */
public enum StreamPriority {
  /** A task waits for the pages. */
  TASK,
  /** A commit waits for the pages. */
  COMMIT,
  REPAIR,
  BACKGROUND
}
