package com.bilwater.winnow.simulation.disk;

import com.bilwater.winnow.simulation.scheduler.ProcessState;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import org.jspecify.annotations.Nullable;

/** An exclusive lock on a whole file, which ends with its channel or its process. */
final class SimulatedFileLock extends FileLock {
  private final @Nullable ProcessState owner;
  private boolean released;

  SimulatedFileLock(FileChannel channel, @Nullable ProcessState owner) {
    super(channel, 0, Long.MAX_VALUE, false);
    this.owner = owner;
  }

  @Nullable ProcessState getOwner() {
    return owner;
  }

  @Override
  public boolean isValid() {
    return !released && channel().isOpen() && (owner == null || !owner.isKilled());
  }

  @Override
  public void release() {
    released = true;
  }
}
