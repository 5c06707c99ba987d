package com.bilwater.winnow.protocol.message;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.error.Reason;

/** A request or reply between nodes. Every request is idempotent, and any may get a failure. */
public sealed interface Message
    permits Message.Ack,
        Message.Failure,
        Message.ForCatalog,
        Message.ForProcess,
        Message.Forward,
        Message.Probe,
        Message.Unreachable,
        MembershipMessage,
        CatalogMessage,
        TaskMessage,
        BlockMessage,
        MigrationMessage,
        AdoptionMessage,
        RelayMessage,
        ListingMessage,
        DriverMessage {
  static byte[] encodeMessage(Message message) {
    return RecordCodec.encode(Message.class, message);
  }

  static Message decodeMessage(byte[] bytes) {
    return RecordCodec.decode(Message.class, bytes);
  }

  /** The reply to a request that returns nothing. */
  record Ack() implements Message {}

  /**
   * Asks a worker for an {@link Ack} as a call, or for a stream of {@code byteCount} bytes in units
   * of 64 KiB.
   */
  record Probe(int byteCount) implements Message {}

  /**
   * Asks a worker to send the encoded {@code request} to {@code address}, which the sender cannot
   * reach, and to return the reply, or {@link Unreachable}.
   */
  record Forward(String address, byte[] request, long timeoutMillis) implements Message {}

  /**
   * Carries an encoded {@code request} for one worker process. Any other process at the address
   * replies with {@link Unreachable}.
   */
  record ForProcess(long incarnation, byte[] request) implements Message {
    public static ForProcess wrapRequest(WorkerInfo worker, Message request) {
      return new ForProcess(worker.incarnation(), encodeMessage(request));
    }
  }

  /**
   * Carries an encoded {@code request} whose job ids are those of one catalog. A node of another
   * catalog does not carry it out, because the same ids name other jobs there.
   */
  record ForCatalog(long catalogId, byte[] request) implements Message {
    public static ForCatalog wrapRequest(long catalogId, Message request) {
      return new ForCatalog(catalogId, encodeMessage(request));
    }

    /** Returns the request that {@code message} carries, or {@code message} if it carries none. */
    public static Message unwrapRequest(Message message) {
      return message instanceof ForCatalog bound ? decodeMessage(bound.request()) : message;
    }
  }

  /** The receiver rejected the request. A stale lease gives {@code STALE_EPOCH}. */
  record Failure(Reason reason) implements Message {}

  /**
   * Stands for a reply that did not arrive; the request may or may not have taken effect.
   *
   * @param timedOut false if the connection was refused or reset, or another process has the
   *     address
   */
  record Unreachable(boolean timedOut) implements Message {}
}
