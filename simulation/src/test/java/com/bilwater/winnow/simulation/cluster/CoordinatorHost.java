package com.bilwater.winnow.simulation.cluster;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.api.SettingsOverrides;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.protocol.transport.Reply;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.RpcServer;
import com.bilwater.winnow.protocol.transport.TransportOptions;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.service.CatalogStateMachine;
import com.bilwater.winnow.server.coordinator.service.CoordinatorService;
import com.bilwater.winnow.simulation.SimulatedMachine;
import com.bilwater.winnow.simulation.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;

/** The real coordinator service, with its leader and catalog, on a {@link SingleMemberLog}. */
final class CoordinatorHost extends SimulatedNode<CoordinatorService> {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final int MAX_CONNECTIONS = 65_536;

  private final ClusterCredentials credentials;
  private final List<byte[]> committedCommands = new ArrayList<>();
  private long term;
  private Catalog catalog = new Catalog();

  CoordinatorHost(SimulatedMachine machine, ClusterCredentials credentials) {
    super(machine);
    this.credentials = credentials;
    startProcess();
  }

  Catalog getCatalog() {
    return catalog;
  }

  /** Runs an idempotent request as the HTTP API would, and retries it as a client would. */
  <T> T callService(Function<CoordinatorService, T> request)
      throws ExecutionException, InterruptedException {
    NodeRuntime runtime = NodeRuntime.getCurrent();
    while (true) {
      CoordinatorService current = findService();
      if (current != null) {
        Future<T> reply = getProcess().submitTask(() -> request.apply(current));
        try {
          return runtime.awaitResult(reply, CALL_TIMEOUT);
        } catch (TimeoutException _) {
          continue;
        } catch (ExecutionException e) {
          if (!(e.getCause() instanceof WinnowException failure
              && failure.getReason().code() == ErrorCode.CLUSTER_UNAVAILABLE)) {
            throw e;
          }
        }
      }
      runtime.sleep(RETRY_DELAY);
    }
  }

  @Override
  protected CoordinatorService startService() throws IOException {
    TransportOptions options =
        TransportOptions.createDefault(false).withConnectionLimits(1024, MAX_CONNECTIONS);
    catalog = new Catalog();
    CatalogStateMachine stateMachine = new CatalogStateMachine(catalog);
    CoordinatorService started =
        new CoordinatorService(
            stateMachine,
            new SingleMemberLog(committedCommands, stateMachine, ++term),
            new SettingsOverrides(1.0, null, null, null),
            SimulatedCluster.ALGORITHMS,
            RpcClient.create(Message.class, credentials, options),
            failure -> {
              throw new AssertionError(failure);
            });
    RpcServer.bind(getAddress(), Message.class, credentials, options)
        .start((request, _) -> Reply.of(handleRequest(started, request)));
    return started;
  }

  private static Message handleRequest(CoordinatorService service, Message request) {
    try {
      if (service.isLeading()) {
        return request instanceof MembershipMessage.FindLeader
            ? new Message.Ack()
            : service.handleWorkerRequest(request);
      }
    } catch (WinnowException _) {
      // The worker retries.
    }
    return new MembershipMessage.NotLeader(null);
  }
}
