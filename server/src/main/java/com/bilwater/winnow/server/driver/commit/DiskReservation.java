package com.bilwater.winnow.server.driver.commit;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.server.driver.cluster.DiskCapacity;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.WorkerTable;
import org.jspecify.annotations.Nullable;

/** One request for disk space, repeated until the leading coordinator grants it. */
public final class DiskReservation {
  private static final long RETRY_MILLIS = 200;

  /**
   * Jobs under this share of one worker's disk reserve only their result: 16 per worker fit the
   * headroom.
   */
  private static final int SMALL_JOB_DIVISOR = 256;

  private final DriverContext context;
  private final CatalogMessage.ReserveDisk request;
  private @Nullable Message lastReply;
  private long nextRequestMillis;

  /** Prepares the request; see {@link CatalogMessage.ReserveDisk}. */
  public DiskReservation(
      DriverContext context,
      WorkerTable workers,
      long requiredBytes,
      long diskBytes,
      long resultBytes,
      long inputBytes) {
    this.context = context;
    long capacityBytes =
        workers.getRing().stream()
            .mapToLong(worker -> worker.getInfo().getReservableDiskBytes())
            .sum();
    boolean small = diskBytes <= capacityBytes / workers.getRing().size() / SMALL_JOB_DIVISOR;
    request =
        new CatalogMessage.ReserveDisk(
            context.lease,
            requiredBytes,
            small ? 0 : diskBytes,
            resultBytes,
            inputBytes,
            context.assignment.inputPolicy().replicaCount());
    if (small && resultBytes == 0) {
      lastReply = new Message.Ack();
    }
  }

  /** Returns whether the space is reserved, and otherwise asks for it. */
  public boolean ensureGranted() {
    if (lastReply instanceof Message.Ack) {
      return true;
    }
    if (lastReply instanceof CatalogMessage.DiskExceeded(long capacityBytes)) {
      throw DiskCapacity.createRefusal(request.requiredBytes(), capacityBytes);
    }
    String subject = Math.max(request.diskBytes(), request.resultBytes()) + " bytes of disk space";
    if (lastReply instanceof CatalogMessage.DiskQueued) {
      // The jobs ahead have their own timeouts.
      context.recordProgress();
      context.reportWait(ErrorCode.INSUFFICIENT_DISK, subject + " that other jobs have reserved");
    } else if (lastReply instanceof Message.Failure(Reason reason)) {
      if (reason.code() == ErrorCode.INPUT_LIMIT_EXCEEDED) {
        throw new WinnowException(reason);
      }
      context.reportWait(ErrorCode.INSUFFICIENT_DISK, subject + ": " + reason.message());
    }
    if (context.getTimeMillis() >= nextRequestMillis) {
      nextRequestMillis = Long.MAX_VALUE;
      context.environment.callCoordinator(
          request,
          reply -> {
            lastReply = reply;
            nextRequestMillis = context.getTimeMillis() + RETRY_MILLIS;
            context.requestAdvance();
          });
    }
    return false;
  }

  /** Returns whether the job has to wait for space, and so may store nothing. */
  public boolean isQueued() {
    return lastReply instanceof CatalogMessage.DiskQueued
        || (lastReply instanceof Message.Failure(Reason reason)
            && reason.code() == ErrorCode.INSUFFICIENT_DISK);
  }
}
