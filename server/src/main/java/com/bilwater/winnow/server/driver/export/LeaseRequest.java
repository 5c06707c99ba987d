package com.bilwater.winnow.server.driver.export;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.ExportLease;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Asks the leader for the job's export lease until it is granted. */
public final class LeaseRequest {
  private static final long RETRY_MILLIS = 200;

  private final DriverContext context;
  private final CatalogMessage.AcquireExportLease request;
  private @Nullable Message lastReply;
  private long nextRequestMillis;

  public LeaseRequest(DriverContext context) {
    this.context = context;
    request = new CatalogMessage.AcquireExportLease(context.lease, createExportId());
  }

  /** Job ids would not do, because other clusters and restored catalogs issue the same ones. */
  public static String createExportId() {
    RandomGenerator random = NodeRuntime.getCurrent().getSecureRandom();
    return new UUID(random.nextLong(), random.nextLong()).toString();
  }

  /** Returns the lease with the uploads of earlier drivers, or null until it is granted. */
  public @Nullable ExportLease pollLease() {
    if (lastReply instanceof CatalogMessage.ExportLeaseGranted(ExportLease lease)) {
      return lease;
    }
    if (lastReply instanceof CatalogMessage.ExportLeaseHeld held) {
      if (held.exporting()) {
        // That export has its own timeouts.
        context.recordProgress();
      }
      context.reportWait(ErrorCode.OUTPUT_UNWRITABLE, describeHolder(held));
    }
    if (context.getTimeMillis() >= nextRequestMillis) {
      nextRequestMillis = Long.MAX_VALUE;
      context.environment.callCoordinator(request, this::handleReply);
    }
    return null;
  }

  private String describeHolder(CatalogMessage.ExportLeaseHeld held) {
    String holder =
        "the %s of job %d, which has the lease of %s"
            .formatted(
                held.exporting() ? "export" : "unfinished uploads",
                held.jobId(),
                context.assignment.spec().output());
    return held.cleanupFailure() == null
        ? holder
        : "%s; choose another --output, or correct the failure of its cleanup, which is retried: %s"
            .formatted(holder, held.cleanupFailure().message());
  }

  private void handleReply(Message reply) {
    if (DriverContext.hasCode(reply, ErrorCode.STALE_EPOCH)) {
      context.stopDriver("the reply " + reply);
      return;
    }
    lastReply = reply;
    nextRequestMillis = context.getTimeMillis() + RETRY_MILLIS;
    context.requestAdvance();
  }
}
