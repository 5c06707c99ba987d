package com.bilwater.winnow.server.storage.write;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.ReplicaFailure;
import com.bilwater.winnow.server.storage.replication.AttemptOwner;
import com.bilwater.winnow.server.storage.replication.GrantCursor;
import com.bilwater.winnow.server.storage.replication.ReplicaClient;
import com.bilwater.winnow.server.storage.replication.WriteStream;
import com.bilwater.winnow.server.storage.store.BlockSink;
import com.bilwater.winnow.server.storage.store.BlockStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Opens the local and remote blocks that one attempt writes. Not thread-safe. */
public final class BlockSinks {
  /** A handshake takes as many round trips as two or three small blocks. */
  private static final int CONNECT_AHEAD_RANGE_COUNT = 3;

  private final AttemptOwner owner;
  private final BlockStore store;
  private final String localAddress;
  private final ReplicaClient replicaClient;

  /** The stream that {@link #prepareSink} has opened. */
  private @Nullable WriteStream preparedStream;

  public BlockSinks(
      AttemptOwner owner, BlockStore store, String localAddress, ReplicaClient replicaClient) {
    this.owner = owner;
    this.store = store;
    this.localAddress = localAddress;
    this.replicaClient = replicaClient;
  }

  /** Asks a remote target to admit the block of {@code allocation}, which is about to be opened. */
  void prepareSink(GrantCursor.Allocation allocation) {
    if (!allocation.getAddress().equals(localAddress)) {
      preparedStream =
          new WriteStream(
              replicaClient,
              allocation.createRequest(owner.getDriver().lease()),
              allocation.getAddress());
    }
  }

  /** Connects to the targets that follow a remote {@code allocation}, while it is written. */
  void connectAhead(GrantCursor.Allocation allocation) {
    if (!allocation.getAddress().equals(localAddress)) {
      allocation.grant().ranges().stream()
          .skip(allocation.rangeIndex() + 1)
          .limit(CONNECT_AHEAD_RANGE_COUNT)
          .map(range -> range.target().getAddress())
          .filter(address -> !address.equals(localAddress))
          .forEach(
              address ->
                  replicaClient
                      .getRpcClient()
                      .openConnection(
                          address, WriteStream.estimateBytes(allocation.getMaxRecords())));
    }
  }

  /** Abandons a prepared block that was not opened. */
  void discardPreparedSink() {
    if (preparedStream != null) {
      preparedStream.close();
      preparedStream = null;
    }
  }

  /** Returns null if the target of {@code allocation} does not admit the block. */
  @Nullable BlockSink tryOpenSink(GrantCursor.Allocation allocation) {
    if (allocation.getAddress().equals(localAddress)) {
      // A local block extends its reservation page by page.
      BlockMessage.OpenWrite request = allocation.createRequest(owner.getDriver().lease());
      return store.tryOpenWriter(request, request.minRecords());
    }
    if (preparedStream == null || preparedStream.getKey().blockId() != allocation.blockId()) {
      discardPreparedSink();
      prepareSink(allocation);
    }
    WriteStream stream = requireNonNull(preparedStream);
    boolean admitted = stream.awaitAdmission();
    preparedStream = null;
    return admitted ? stream : null;
  }

  /** Returns the remote blocks that could not be written. */
  List<ReplicaFailure> getFailures() {
    return replicaClient.getFailures();
  }
}
