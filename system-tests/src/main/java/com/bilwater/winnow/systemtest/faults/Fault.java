package com.bilwater.winnow.systemtest.faults;

import org.jspecify.annotations.Nullable;

/**
 * One fault of a schedule.
 *
 * @param occurrence the fault starts when this many jobs have reached {@code phase}
 * @param seed selects the node, the damaged bytes and the like
 */
record Fault(Kind kind, Target target, Phase phase, int occurrence, int durationMillis, long seed) {
  /** The duration of a fault that is undone only when every job has finished. */
  static final int PERSISTENT = Integer.MAX_VALUE;

  /** What happens to the target. Every fault is undone after its duration. */
  enum Kind {
    KILL,
    PAUSE,
    SLOW,
    PARTITION,
    /** Packets are lost in one direction. */
    ONE_WAY_PARTITION,
    /** One side cannot send requests to the other, but still answers them. */
    REQUEST_PARTITION,
    /** The target loses a random half of the other nodes. */
    PARTIAL_PARTITION,
    EMPTY_DISK,
    OLD_DISK,
    CORRUPT_BLOCKS,
    TRUNCATE_BLOCKS,
    FULL_DISK,
    CLOCK_JUMP,
    /** The target's rack and another rack lose each other, but reach all other nodes. */
    RACK_PARTITION,
    SLOW_LINK,
    UNREADABLE_DISK,
    HUNG_DISK,
    SLOW_DISK,
    LOSSY_LINK,
    ROLLING_REINSTALL,
    /** The target is drained, and then loses its data. */
    DRAIN,
    /** Every worker restarts on the address of the next one. */
    ROTATED_ADDRESSES,
    /** Every read, write and fsync of a running worker fails. */
    DEAD_DISK,
    /** A quarter of the reads, writes and fsyncs of all workers fail for a few seconds. */
    TRANSIENT_IO_ERRORS,
    /** All nodes handle the requests of clients for a few seconds, but no reply arrives. */
    LOST_REPLIES,
    /** One worker after another is killed, terminated or paused, and returns at once. */
    CHURN;

    boolean affectsAllWorkers() {
      return this == ROLLING_REINSTALL || this == ROTATED_ADDRESSES || this == TRANSIENT_IO_ERRORS;
    }

    /** Returns whether the fault is a documented procedure that empties disks. */
    boolean isMaintenance() {
      return this == ROLLING_REINSTALL || this == DRAIN;
    }

    boolean usesNetworkNamespaces() {
      return name().endsWith("PARTITION")
          || name().endsWith("LINK")
          || this == ROTATED_ADDRESSES
          || this == LOST_REPLIES;
    }

    /** Returns whether the workers stay alive, so that only their probes show the fault. */
    boolean degradesWorkers() {
      return usesDiskLibrary() || name().endsWith("LINK") || this == RACK_PARTITION;
    }

    boolean usesDiskLibrary() {
      return this == UNREADABLE_DISK
          || this == HUNG_DISK
          || this == SLOW_DISK
          || this == DEAD_DISK
          || this == TRANSIENT_IO_ERRORS;
    }

    /** Returns whether damage remains after the fault, until a read finds it. */
    boolean damagesFiles() {
      return this == CORRUPT_BLOCKS || this == TRUNCATE_BLOCKS;
    }

    boolean damagesBlocks() {
      return damagesFiles() || this == UNREADABLE_DISK || this == DEAD_DISK;
    }

    boolean replacesDisks() {
      return this == EMPTY_DISK || this == OLD_DISK || isMaintenance();
    }

    boolean destroysData() {
      return replacesDisks() || damagesBlocks();
    }

    /** Returns what this machine lacks for the fault, or null. */
    @Nullable String findMissingRequirement() {
      if (usesNetworkNamespaces()) {
        return NodeNetwork.isAvailable() ? null : "iproute2 and user namespaces";
      }
      if (usesDiskLibrary()) {
        return DiskFaultLibrary.isAvailable() ? null : "a C compiler";
      }
      return this != CLOCK_JUMP || NodeProcess.findClockLibrary().isPresent()
          ? null
          : "libfaketime";
    }
  }

  /** The nodes that fail. */
  enum Target {
    WORKER,
    /** The worker that drives the job that triggered the fault. */
    DRIVER,
    RACK,
    LEADER,
    FOLLOWER,
    CLUSTER,
    /** The workers of a zone, and its coordinators if those are a minority. */
    ZONE,
    /** The driver's worker and another one. */
    PAIR;

    boolean isCoordinator() {
      return this == LEADER || this == FOLLOWER;
    }
  }

  /** A phase of a job, with the log line that precedes it. */
  enum Phase {
    LOADING("epoch=1 Starting the driver"),
    ACCEPTANCE(" loaded \\d+ records"),
    ROUND_1(" accepted with "),
    ROUND_2(" committed round 1$"),
    ROUND_3(" committed round 2$"),
    ROUND_4(" committed round 3$"),
    ROUND_5(" committed round 4$"),
    ROUND_6(" committed round 5$"),
    PUBLICATION(" (prepares|publishes) its result"),
    DOWNLOAD(" downloading job "),
    REPAIR(" repairs its result| resumes after round "),
    GARBAGE_COLLECTION(" deleting job "),
    EXPORT(ExportTarget.PART_NOTE);

    final String triggerRegex;

    Phase(String triggerRegex) {
      this.triggerRegex = triggerRegex;
    }
  }

  Fault withPhase(Phase newPhase) {
    return new Fault(kind, target, newPhase, occurrence, durationMillis, seed);
  }

  Fault limitDuration(int maxMillis) {
    return new Fault(kind, target, phase, occurrence, Math.min(durationMillis, maxMillis), seed);
  }

  @Override
  public String toString() {
    return "%s of %s in %s %s"
        .formatted(
            kind,
            target,
            phase,
            durationMillis == PERSISTENT ? "until the end" : "for " + durationMillis + " ms");
  }
}
