package com.bilwater.winnow.server.storage.read;

import com.bilwater.winnow.protocol.message.BlockMessage.PageRange;
import com.bilwater.winnow.protocol.message.BlockMessage.ReadPages;
import com.bilwater.winnow.protocol.transport.Body;
import com.bilwater.winnow.server.storage.replication.ReplicaClient;
import com.bilwater.winnow.server.storage.store.BlockKey;
import com.bilwater.winnow.server.storage.store.BlockStore;
import com.bilwater.winnow.server.storage.store.BlockVerifier;
import com.bilwater.winnow.server.storage.store.PageStreams;
import com.bilwater.winnow.server.storage.store.Waits;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads verified pages from the local replica or, failing that, from another worker. */
public final class PageFetcher {
  private static final Logger LOG = LoggerFactory.getLogger(PageFetcher.class);

  private final BlockStore store;
  private final BlockVerifier verifier;
  private final ReplicaClient client;
  private final String localAddress;

  public PageFetcher(
      BlockStore store, BlockVerifier verifier, ReplicaClient client, String localAddress) {
    this.store = store;
    this.verifier = verifier;
    this.client = client;
    this.localAddress = localAddress;
  }

  LocalPageReader createLocalReader() {
    return new LocalPageReader(store, verifier);
  }

  boolean isLocal(BlockKey key) {
    return store.findBlock(key) != null;
  }

  /**
   * Reads pages into {@code buffer}, unless the returned range exceeds the request's limits.
   *
   * @param rangeListener gets the range of a remote read before its pages arrive
   */
  PageRange fetchPages(
      LocalPageReader localReader,
      ReadPages request,
      List<String> addresses,
      MemorySegment buffer,
      Consumer<PageRange> rangeListener) {
    BlockKey key = new BlockKey(request.jobId(), request.blockId());
    List<String> remoteAddresses = new ArrayList<>(addresses);
    boolean expectedLocally = remoteAddresses.remove(localAddress);
    if (expectedLocally || isLocal(key)) {
      try {
        return localReader.readPages(key, request, buffer);
      } catch (IOException e) {
        Waits.checkInterrupt(e);
        LOG.debug("Cannot read the local replica of {}", key, e);
        if (expectedLocally) {
          client.recordFailure(key, localAddress, e);
        }
      }
    }
    return client.callReplicas(
        key,
        remoteAddresses,
        () -> request,
        Body.EMPTY,
        response -> {
          PageRange range = (PageRange) response.getMessage();
          rangeListener.accept(range);
          PageStreams.verifyPages(key, range.firstRecord(), response, buffer);
          return range;
        });
  }
}
