package com.bilwater.winnow.server.coordinator.raft;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/** The deterministic state behind a {@link ReplicatedLog}. The log makes one call at a time. */
public interface LogStateMachine {
  /** Applies one committed command and returns its result. An exception stops the member. */
  byte[] applyCommand(byte[] command);

  /** Writes the whole state, starting with a format version. The log adds a checksum. */
  void writeSnapshot(OutputStream output) throws IOException;

  /** Replaces the whole state with the output of {@link #writeSnapshot}. */
  void readSnapshot(InputStream input) throws IOException;
}
