package com.bilwater.winnow.simulation.disk;

import java.nio.ByteBuffer;
import java.nio.file.Path;

/** Observes the regular files of a {@link SimulatedDisk}. The methods must not block. */
public interface FileListener {
  void recordCreation(long inodeNumber, Path path);

  void recordWrite(long inodeNumber, long position, ByteBuffer bytes);

  /** Also called for a file that a power loss has removed. One that it restores is not reported. */
  void recordDeletion(long inodeNumber);
}
