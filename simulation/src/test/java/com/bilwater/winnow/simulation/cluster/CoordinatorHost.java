package com.bilwater.winnow.simulation.cluster;

import com.bilwater.winnow.protocol.api.SettingsOverrides;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.coordinator.CoordinatorConfiguration;
import com.bilwater.winnow.server.coordinator.CoordinatorNode;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.service.CatalogStateMachine;
import com.bilwater.winnow.simulation.SimulatedMachine;
import com.bilwater.winnow.simulation.SimulatedNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** A real {@link CoordinatorNode} on a simulated machine, with a {@link SimulatedConsensus}. */
final class CoordinatorHost extends SimulatedNode<CoordinatorNode> {
  static final int NODE_PORT = 7000;
  static final int RAFT_PORT = 7001;
  static final int HTTP_PORT = 8000;

  private static final long MEMORY_BYTES = 256 << 20;

  private final int index;
  private final List<String> raftAddresses;
  private final SimulatedConsensus consensus;
  private Catalog catalog = new Catalog();

  /** Starts the coordinator on a machine that has the credentials. */
  CoordinatorHost(
      SimulatedMachine machine,
      int index,
      List<String> raftAddresses,
      SimulatedConsensus consensus) {
    super(machine);
    this.index = index;
    this.raftAddresses = raftAddresses;
    this.consensus = consensus;
    startProcess();
  }

  Catalog getCatalog() {
    return catalog;
  }

  @Override
  protected CoordinatorNode startService() throws IOException {
    Path root = NodeRuntime.getCurrent().getFileSystem().getPath("/");
    return CoordinatorNode.start(
        new CoordinatorConfiguration(
            index,
            raftAddresses,
            "0.0.0.0",
            NODE_PORT,
            HTTP_PORT,
            root.resolve(SimulatedCluster.DATA_DIRECTORY),
            ClusterCredentials.load(root.resolve(SimulatedCluster.CREDENTIALS_DIRECTORY)),
            false,
            MEMORY_BYTES,
            new SettingsOverrides(1.0, null, null, null),
            null),
        SimulatedCluster.ALGORITHMS,
        (_, _) -> {
          throw new UnsupportedOperationException("Simulated clients send no manifest entries");
        },
        (_, _, stateMachine, _) -> {
          catalog = ((CatalogStateMachine) stateMachine).getCatalog();
          return consensus.openLog(index, getMachine().getHost(), stateMachine);
        });
  }
}
