package com.bilwater.winnow.simulation.disk;

import java.util.random.RandomGenerator;

/** A file or directory, with the state that calls see and the state on the medium. */
abstract sealed class Inode permits FileInode, DirectoryInode {
  final long number;
  long modifiedMillis;

  Inode(long number, long modifiedMillis) {
    this.number = number;
    this.modifiedMillis = modifiedMillis;
  }

  abstract long getSize();

  /** Writes the unsynced changes to the medium, and returns their bytes. */
  abstract long syncChanges();

  /** Applies the effect of a failed fsync. */
  abstract void failSync();

  /** Writes some unsynced changes to the medium, and reverts to the state there. */
  abstract void losePower(RandomGenerator random, double survivalProbability);
}
