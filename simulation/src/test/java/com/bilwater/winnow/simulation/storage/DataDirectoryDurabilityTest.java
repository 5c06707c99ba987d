package com.bilwater.winnow.simulation.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.io.DurableFiles;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.node.DataDirectory;
import com.bilwater.winnow.simulation.Seeds;
import com.bilwater.winnow.simulation.SimulatedMachine;
import com.bilwater.winnow.simulation.SimulatedProcess;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class DataDirectoryDurabilityTest {
  private static final long MAX_FIRST_START_NANOS = 10_000_000;

  @Test
  void convertsTheIdentityOnAFullDisk() {
    Seeds.runSeeds(
        20,
        simulation -> {
          SimulatedMachine machine = simulation.addMachine("node");
          Path directory = machine.getDisk().getFileSystem().getPath("/data");
          String lines = "\ncluster cluster\nnode node\ndirectory 77\n";
          DurableFiles.writePrivateFile(directory, "identity", "format version 3" + lines);
          DurableFiles.writePrivateFile(directory, "identity.lock", "");
          machine.getDisk().setCapacityBytes(0);

          DataDirectory.open(directory, "cluster", "node").close();
          machine.losePower();

          assertThat(Files.readString(directory.resolve("identity")))
              .isEqualTo("format version 4" + lines);
        });
  }

  @Test
  void openedDirectorySurvivesAPowerLossAfterAnInterruptedFirstStart() {
    Seeds.runSeeds(
        200,
        simulation -> {
          SimulatedMachine machine = simulation.addMachine("node");
          Path directory = machine.getDisk().getFileSystem().getPath("/data");
          SimulatedProcess firstProcess = machine.startProcess();
          firstProcess.startAction(() -> DataDirectory.open(directory, "cluster", "node"));
          NodeRuntime.getCurrent()
              .sleep(Duration.ofNanos(simulation.getRandom().nextLong(MAX_FIRST_START_NANOS)));
          firstProcess.kill();
          DataDirectory.open(directory, "cluster", "node").close();
          long directoryId = DataDirectory.readDirectoryId(directory);

          machine.losePower();

          assertThat(Files.exists(directory)).as("The data directory exists").isTrue();
          assertThat(DataDirectory.readDirectoryId(directory)).isEqualTo(directoryId);
        });
  }
}
