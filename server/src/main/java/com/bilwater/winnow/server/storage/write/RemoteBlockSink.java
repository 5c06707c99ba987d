package com.bilwater.winnow.server.storage.write;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.BlockMessage.BlockKind;
import com.bilwater.winnow.protocol.message.BlockMessage.BlockList;
import com.bilwater.winnow.protocol.message.BlockMessage.WritePages;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.transport.Body;
import com.bilwater.winnow.protocol.transport.Response;
import com.bilwater.winnow.server.storage.replication.ReplicaClient;
import com.bilwater.winnow.server.storage.store.BlockKey;
import com.bilwater.winnow.server.storage.store.BlockSink;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sends a block's pages to the worker that stores it, one request per buffer. */
final class RemoteBlockSink implements BlockSink {
  private final ReplicaClient client;
  private final BlockMessage.OpenWrite openRequest;
  private final BlockKey key;
  private final String address;
  private long reservedRecords;

  RemoteBlockSink(ReplicaClient client, BlockMessage.OpenWrite openRequest, String address) {
    this.client = client;
    this.openRequest = openRequest;
    this.address = address;
    key = new BlockKey(openRequest.lease().jobId(), openRequest.blockId());
  }

  /** Returns whether the worker admits the block. */
  boolean tryOpen() {
    reservedRecords =
        ((BlockMessage.WriteAccepted) sendRequest(openRequest, Body.EMPTY)).reservedRecords();
    return reservedRecords > 0;
  }

  @Override
  public long reserveRecords(long minRecords, long maxRecords) {
    return reservedRecords;
  }

  @Override
  public BlockKey getKey() {
    return key;
  }

  @Override
  public void appendPages(long firstRecord, MemorySegment pages) {
    sendPages(firstRecord, pages, null);
  }

  @Override
  public BlockInfo finishBlock(long firstRecord, MemorySegment pages, BlockKind kind) {
    return ((BlockList) sendPages(firstRecord, pages, kind)).blocks().getFirst();
  }

  /** The driver deletes the allocated blocks of an attempt that fails. */
  @Override
  public void close() {}

  private Message sendPages(long firstRecord, MemorySegment pages, @Nullable BlockKind finalKind) {
    return sendRequest(
        new WritePages(openRequest.lease(), key.blockId(), firstRecord, finalKind),
        Body.of(pages.asByteBuffer()));
  }

  private Message sendRequest(Message request, Body body) {
    try {
      return client.callReplicas(key, List.of(address), () -> request, body, Response::getMessage);
    } catch (WinnowException e) {
      if (e.getCode() == ErrorCode.INSUFFICIENT_DISK) {
        // Tells the driver which of the allocated blocks is on the full disk.
        client.recordFailure(key, address, new IOException(e));
      }
      throw e;
    }
  }
}
