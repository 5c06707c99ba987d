package com.bilwater.winnow.server.coordinator.fleet;

/** The longest delay of one node in the last one to two periods. */
final class DelayWindow {
  static final long PERIOD_MILLIS = 5_000;

  private long periodIndex;
  private long currentMillis;
  private long previousMillis;

  void recordDelay(long delayMillis, long nowMillis) {
    advancePeriod(nowMillis);
    currentMillis = Math.max(currentMillis, delayMillis);
  }

  long getMaxDelayMillis(long nowMillis) {
    advancePeriod(nowMillis);
    return Math.max(currentMillis, previousMillis);
  }

  private void advancePeriod(long nowMillis) {
    long index = Math.floorDiv(nowMillis, PERIOD_MILLIS);
    if (index != periodIndex) {
      previousMillis = index == periodIndex + 1 ? currentMillis : 0;
      currentMillis = 0;
      periodIndex = index;
    }
  }
}
