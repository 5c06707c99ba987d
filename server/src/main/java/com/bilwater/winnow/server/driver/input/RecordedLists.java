package com.bilwater.winnow.server.driver.input;

import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.input.MarkerIdentity;
import com.bilwater.winnow.protocol.message.DiskParts;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The lists of parts of the workers that may fail together with a driver, as a plan record. Its
 * successor then adopts the load and continues the rounds while those workers restart.
 */
record RecordedLists(Map<String, WorkerList> listsByWorkerId) {
  /** Bounds the record, which travels with attempts. */
  static final long MAX_LISTING_BYTES = 256 << 10;

  record Name(String location) {}

  record WorkerList(
      List<InputFile> files,
      @Nullable MarkerIdentity marker,
      List<String> linkTargets,
      Map<String, DiskParts> partsByDisk) {}
}
