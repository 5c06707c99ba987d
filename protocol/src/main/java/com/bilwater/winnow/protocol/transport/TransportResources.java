package com.bilwater.winnow.protocol.transport;

import com.bilwater.winnow.core.memory.HeapAccount;
import com.bilwater.winnow.runtime.NodeLocal;
import com.bilwater.winnow.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;

/** The threads and heap that all clients and servers of a node share. */
final class TransportResources {
  private static final NodeLocal<TransportResources> INSTANCE =
      new NodeLocal<>(TransportResources::new);

  private static final int CORES_PER_BULK_LOOP = 4;
  private static final int MAX_OUTBOUND_TLS_HANDSHAKES = 48;
  private static final int MAX_DIRECT_WRITERS = 8;

  final NodeRuntime runtime = NodeRuntime.getCurrent();

  /** A simulated node must not depend on the machine that runs it. */
  private final int coreCount =
      runtime.hasNativeAccess() ? Runtime.getRuntime().availableProcessors() : 1;

  final EventLoop controlLoop = new EventLoop(runtime, "rpc-control");

  /** Bounds the {@link IoBuffers} of threads that write instead of waking a loop. */
  final Semaphore directWritePermits = new Semaphore(Math.min(coreCount + 1, MAX_DIRECT_WRITERS));

  final HeapAccount heap = HeapAccount.getInstance();

  /** Bounds the heap of the TLS handshakes of a task that contacts a thousand peers at once. */
  final Semaphore outboundTlsPermits = new Semaphore(MAX_OUTBOUND_TLS_HANDSHAKES, true);

  final ElasticExecutor handshakeThreads = new ElasticExecutor("rpc-handshake");

  private final List<EventLoop> bulkLoops = new ArrayList<>();
  private int nextBulkIndex;

  private TransportResources() {}

  static TransportResources getInstance() {
    return INSTANCE.getValue();
  }

  /** Returns the loop for a new connection. */
  synchronized EventLoop chooseLoop(boolean bulk) {
    if (!bulk) {
      return controlLoop;
    }
    int index = nextBulkIndex;
    if (index == bulkLoops.size()) {
      bulkLoops.add(new EventLoop(runtime, "rpc-bulk-" + index));
    }
    nextBulkIndex = (index + 1) % Math.ceilDiv(coreCount, CORES_PER_BULK_LOOP);
    return bulkLoops.get(index);
  }
}
