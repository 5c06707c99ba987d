package com.bilwater.winnow.server.storage.write;

import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.ReplicaFailure;
import com.bilwater.winnow.server.storage.replication.GrantCursor;
import com.bilwater.winnow.server.storage.replication.ReplicaClient;
import com.bilwater.winnow.server.storage.store.BlockSink;
import com.bilwater.winnow.server.storage.store.BlockStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Opens the local and remote blocks that one attempt writes. Not thread-safe. */
public final class BlockSinks {
  private final JobLease lease;
  private final BlockStore store;
  private final String localAddress;
  private final ReplicaClient replicaClient;

  public BlockSinks(
      JobLease lease, BlockStore store, String localAddress, ReplicaClient replicaClient) {
    this.lease = lease;
    this.store = store;
    this.localAddress = localAddress;
    this.replicaClient = replicaClient;
  }

  /** Returns null if the target of {@code allocation} does not admit the block. */
  @Nullable BlockSink tryOpenSink(GrantCursor.Allocation allocation) {
    BlockMessage.OpenWrite request = allocation.createRequest(lease);
    if (!allocation.getAddress().equals(localAddress)) {
      RemoteBlockSink sink = new RemoteBlockSink(replicaClient, request, allocation.getAddress());
      return sink.tryOpen() ? sink : null;
    }
    // A local block extends its reservation page by page.
    return store.tryOpenWriter(request, request.minRecords());
  }

  /** Returns the remote blocks that could not be written. */
  List<ReplicaFailure> getFailures() {
    return replicaClient.getFailures();
  }
}
