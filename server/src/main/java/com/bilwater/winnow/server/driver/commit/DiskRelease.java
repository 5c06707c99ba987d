package com.bilwater.winnow.server.driver.commit;

import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.server.driver.cluster.DriverContext;

/** Returns the disk reservation that a loading job has from an earlier driver or load. */
public final class DiskRelease {
  /** The leader replies before it commits a release, so a failover can lose one. */
  private static final long REPEAT_INTERVAL_MILLIS = 1000;

  private final DriverContext context;
  private long nextRequestMillis;
  private boolean pending;

  public DiskRelease(DriverContext context) {
    this.context = context;
  }

  /** Sends the release, unless one is pending or was sent within the repeat interval. */
  public void requestRelease() {
    if (!pending && context.getTimeMillis() >= nextRequestMillis) {
      pending = true;
      context.environment.callCoordinator(
          new CatalogMessage.ReserveDisk(context.lease, 0, 0, 0),
          _ -> {
            pending = false;
            nextRequestMillis = context.getTimeMillis() + REPEAT_INTERVAL_MILLIS;
            context.requestAdvance();
          });
    }
  }

  /** Returns whether a release is in flight, which would undo a new reservation. */
  public boolean isPending() {
    return pending;
  }
}
