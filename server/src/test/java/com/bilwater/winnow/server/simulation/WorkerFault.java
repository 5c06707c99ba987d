package com.bilwater.winnow.server.simulation;

/** A fault of a worker that keeps sending heartbeats, and a part of the reason that it gets. */
enum WorkerFault {
  DISK_ERRORS("its disk fails"),
  HUNG_DISK("its disk is slow or hangs"),
  SLOW_DISK("its disk is slow or hangs"),
  SLOW_LINK("its link is slow"),
  TRICKLING_LINK("its link is slow"),
  LOSSY_LINK("its link loses packets");

  final String reason;

  WorkerFault(String reason) {
    this.reason = reason;
  }

  /** Starts the fault, which lasts until {@link SimulatedHealth#removeFaults}. */
  void injectInto(SimulatedHealth health) {
    switch (this) {
      case DISK_ERRORS -> health.diskFailing = true;
      case HUNG_DISK -> health.delayDisk(Long.MAX_VALUE);
      case SLOW_DISK -> health.delayDisk(1_500);
      case SLOW_LINK -> health.linkBytesPerMilli = 1_250;
      case TRICKLING_LINK -> health.linkBytesPerMilli = 10;
      case LOSSY_LINK -> {
        health.outboundLossShare = 0.1;
        health.linkBytesPerMilli = 30_000;
      }
    }
  }
}
