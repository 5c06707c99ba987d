package com.bilwater.winnow.server.driver.schedule;

import com.bilwater.winnow.server.driver.output.BlockRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Replaces the output of accepted load tasks, which cannot simply be rerun. */
public interface InputRecovery {
  /** Starts a reload of the lost blocks of {@code task}, unless one is running or not yet due. */
  void requestReload(Task task);

  /** Returns whether a reload of {@code task} has started, and has neither finished nor failed. */
  boolean isReloading(Task task);

  /** Returns why the last try to reload {@code task} has failed, or null. */
  @Nullable String findFailureMessage(Task task);

  /** Returns {@code ranges} with reloaded blocks instead of the unavailable ones that have some. */
  List<BlockRange> replaceLostRanges(List<BlockRange> ranges);
}
