package com.bilwater.winnow.simulation.storage;

import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.RpcServer;
import com.bilwater.winnow.protocol.transport.TransportOptions;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.node.DataDirectory;
import com.bilwater.winnow.server.storage.StorageService;
import com.bilwater.winnow.server.storage.store.BlockDirectory;
import com.bilwater.winnow.server.storage.store.StorageEnvironment;
import com.bilwater.winnow.server.worker.driverhost.EpochFences;
import com.bilwater.winnow.simulation.SimulatedMachine;
import com.bilwater.winnow.simulation.SimulatedNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;

/** A real data directory, block store and RPC server and client, on a simulated machine. */
final class StorageNode extends SimulatedNode<StorageService> {
  static final TransportOptions OPTIONS = TransportOptions.createDefault(false);

  private static final long MAX_PREEMPTION_NANOS = 2_000_000;

  private final ClusterCredentials credentials;
  private final StorageScenario.Defect defect;

  StorageNode(
      SimulatedMachine machine, ClusterCredentials credentials, StorageScenario.Defect defect) {
    super(machine);
    this.credentials = credentials;
    this.defect = defect;
    startProcess();
  }

  /** Retries after a disk error, as a service manager would. */
  @Override
  protected StorageService startService() throws InterruptedException {
    Path directory = getProcess().getFileSystem().getPath("/data");
    while (true) {
      try (DataDirectory _ = DataDirectory.open(directory, "cluster", "node")) {
        StorageService service =
            new StorageService(
                directory.resolve(BlockDirectory.NAME),
                Long.MAX_VALUE,
                1,
                Long.MAX_VALUE,
                new Environment(),
                RpcClient.create(Message.class, credentials, OPTIONS));
        RpcServer.bind(getAddress(), Message.class, credentials, OPTIONS)
            .start(request -> service.handleRequest((BlockMessage) request), service);
        getMachine().getDisk().setSyncIgnored(defect == StorageScenario.Defect.IGNORED_FSYNC);
        return service;
      } catch (IOException _) {
        getProcess().sleep(Duration.ofMillis(100));
      }
    }
  }

  private final class Environment implements StorageEnvironment {
    private final EpochFences fences = new EpochFences();

    @Override
    public String getAddress() {
      return StorageNode.this.getAddress();
    }

    /** A real thread can be preempted after the check, where it makes no blocking call. */
    @Override
    public void checkLease(JobLease lease) {
      if (defect != StorageScenario.Defect.NO_FENCING) {
        fences.checkLease(lease);
      }
      NodeRuntime runtime = NodeRuntime.getCurrent();
      runtime.parkNanos(runtime.getRandom().nextLong(MAX_PREEMPTION_NANOS));
    }

    @Override
    public boolean isSuspect(String address) {
      return false;
    }
  }
}
