package com.bilwater.winnow.server.policy;

import static com.bilwater.winnow.server.policy.Fleets.createFleet;
import static com.bilwater.winnow.server.policy.Fleets.createWorker;
import static java.util.Comparator.comparing;
import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.message.WorkerInfo;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TopologyTest {
  @ParameterizedTest
  @ValueSource(ints = {4, 7, 12, 21, 203, 10_000})
  void everyCellSpansAllZones(int machineCount) {
    List<WorkerInfo> fleet = createFleet(machineCount, 30, 3);
    Topology topology = Topology.create(fleet);

    assertThat(topology.listCells()).hasSize(machineCount / 4);
    for (List<WorkerInfo> cell : topology.listCells()) {
      assertThat(cell).hasSizeBetween(4, 7);
      assertThat(cell.stream().map(WorkerInfo::zone).distinct()).hasSize(3);
      assertThat(topology.listCell(cell.getLast().id())).isEqualTo(cell);
    }
    assertThat(
            topology.listCells().stream()
                .flatMap(List::stream)
                .sorted(comparing(WorkerInfo::id))
                .toList())
        .isEqualTo(fleet.stream().sorted(comparing(WorkerInfo::id)).toList());
  }

  @Test
  void layoutIgnoresOrderAndState() {
    List<WorkerInfo> fleet = createFleet(50, 5, 0);
    List<WorkerInfo> stopped =
        fleet.reversed().stream().map(worker -> worker.withState(WorkerInfo.State.DOWN)).toList();

    for (WorkerInfo worker : fleet) {
      assertThat(Topology.create(stopped).listCell(worker.id()).stream().map(WorkerInfo::id))
          .isEqualTo(
              Topology.create(fleet).listCell(worker.id()).stream().map(WorkerInfo::id).toList());
    }
  }

  @Test
  void workersOfOneMachineShareTheirCell() {
    List<WorkerInfo> fleet = new ArrayList<>(createFleet(16, 0, 0));
    fleet.add(createWorker("sibling", "machine-3", "", ""));

    assertThat(Topology.create(fleet).listCell("sibling")).hasSize(5).contains(fleet.get(3));
  }

  @Test
  void countsOnlyNamedZonesThatCanStore() {
    WorkerInfo first = createWorker("a", "a", "", "east");
    WorkerInfo second = createWorker("b", "b", "", "west");
    WorkerInfo unnamed = createWorker("c", "c", "", "");
    Topology topology = Topology.create(List.of(first, second, unnamed));

    assertThat(topology.hasSeveralZones()).isTrue();
    assertThat(topology.withStorageWorkers(worker -> !worker.equals(second)).hasSeveralZones())
        .isFalse();
    assertThat(
            Topology.create(List.of(first, second.withState(WorkerInfo.State.DOWN), unnamed))
                .hasSeveralZones())
        .isFalse();
  }

  @Test
  void emptyClusterHasNoCells() {
    Topology topology = Topology.create(List.of());

    assertThat(topology.listCells()).isEmpty();
    assertThat(topology.listCell("unknown")).isEmpty();
  }
}
