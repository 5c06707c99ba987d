package com.bilwater.winnow.protocol.message;

/**
 * When a worker sends {@link DriverMessage.StageReport}s, apart from the end of an attempt.
 *
 * @param sequence orders one driver's messages, which can overtake each other
 * @param delayMillis the longest time until a report confirms this message
 * @param intervalMillis the longest time between two reports while an attempt is unfinished
 */
public record ReportRequest(
    long driverIncarnation, long sequence, int delayMillis, int intervalMillis) {
  /** The longest time for which a relay holds a report. */
  public static final int MAX_RELAY_DELAY_MILLIS = 50;
}
