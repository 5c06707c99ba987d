package com.bilwater.winnow.server.storage.write;

import com.bilwater.winnow.protocol.message.BlockMessage.WritePages;
import com.bilwater.winnow.protocol.message.BlockQuota;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.ReplicaFailure;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.server.storage.replication.AttemptQuotas;
import com.bilwater.winnow.server.storage.replication.ReplicaClient;
import com.bilwater.winnow.server.storage.store.BlockSink;
import com.bilwater.winnow.server.storage.store.BlockStore;
import com.bilwater.winnow.server.storage.store.BlockWriter;
import com.bilwater.winnow.server.storage.store.Waits;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;

/** Opens the local and remote blocks that one attempt writes. Not thread-safe. */
public final class BlockSinks {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);

  private final JobLease lease;
  private final BlockStore store;
  private final String localAddress;
  private final RpcClient<Message> rpcClient;
  private final ReplicaClient replicaClient;
  private final Map<String, Future<?>> connectionsByAddress = new HashMap<>();

  public BlockSinks(
      JobLease lease,
      BlockStore store,
      String localAddress,
      RpcClient<Message> rpcClient,
      ReplicaClient replicaClient) {
    this.lease = lease;
    this.store = store;
    this.localAddress = localAddress;
    this.rpcClient = rpcClient;
    this.replicaClient = replicaClient;
  }

  /**
   * Connects concurrently to the workers of all but the first quota, with a write of no pages. A
   * failure is left to the real write.
   */
  void openConnections(List<BlockQuota> quotas) {
    for (BlockQuota quota : quotas) {
      String address = quota.target().address();
      if (!address.equals(localAddress)
          && !address.equals(quotas.getFirst().target().address())
          && !rpcClient.hasIdleConnection(address)
          && !connectionsByAddress.containsKey(address)) {
        WritePages request = new WritePages(lease, quota.firstBlockId(), 0, null, false);
        connectionsByAddress.put(
            address, rpcClient.callAsync(address, request, CONNECT_TIMEOUT).handle((_, _) -> true));
      }
    }
  }

  BlockSink openSink(AttemptQuotas.Allocation allocation, boolean capped) {
    if (allocation.address().equals(localAddress)) {
      BlockWriter writer = store.createWriter(lease, allocation.blockId());
      writer.setCapped(capped);
      return writer;
    }
    Future<?> connection = connectionsByAddress.remove(allocation.address());
    if (connection != null) {
      // An earlier write would open a second connection.
      var _ = Waits.awaitCompletion(connection, CONNECT_TIMEOUT);
    }
    return new RemoteBlockSink(
        replicaClient, lease, allocation.blockId(), allocation.address(), capped);
  }

  /** Returns the remote blocks that could not be written. */
  List<ReplicaFailure> getFailures() {
    return replicaClient.getFailures();
  }
}
