package com.bilwater.winnow.server.policy;

import static com.bilwater.winnow.server.policy.Fleets.createFleet;
import static com.bilwater.winnow.server.policy.Fleets.createWorker;
import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.message.WorkerInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class ReplicaPlannerTest {
  private static final WorkerInfo EAST_1 = createWorker("east-1", "east-1", "a", "east");
  private static final WorkerInfo EAST_2 = createWorker("east-2", "east-2", "a", "east");
  private static final WorkerInfo EAST_3 = createWorker("east-3", "east-3", "b", "east");
  private static final WorkerInfo WEST = createWorker("west", "west", "a", "west");
  private static final Topology TWO_ZONES = Topology.create(List.of(EAST_1, EAST_2, EAST_3, WEST));
  private static final Topology ONE_ZONE = Topology.create(List.of(EAST_1, EAST_2, EAST_3));

  private static List<WorkerInfo> listSecondTargets(
      Topology topology, WorkerInfo writer, Predicate<WorkerInfo> hasCapacity) {
    return ReplicaPlanner.listTargets(topology, writer, List.of(writer), hasCapacity, 3);
  }

  @Test
  void secondReplicaStaysInTheCellAndLeavesTheZone() {
    List<WorkerInfo> fleet = createFleet(200, 20, 2);
    Topology topology = Topology.create(fleet);

    for (WorkerInfo writer : fleet) {
      assertThat(listSecondTargets(topology, writer, _ -> true))
          .hasSize(2)
          .isSubsetOf(topology.listCell(writer.id()))
          .noneMatch(target -> target.zone().equals(writer.zone()));
    }
  }

  @Test
  void fullCellBorrowsFromTheNext() {
    Topology topology = Topology.create(createFleet(40, 0, 0));
    List<WorkerInfo> cell = topology.listCells().getLast();

    assertThat(listSecondTargets(topology, cell.getFirst(), worker -> !cell.contains(worker)))
        .hasSize(3)
        .isSubsetOf(topology.listCells().getFirst());
  }

  @Test
  void firstReplicaStartsAtTheWriterAndCrossesCells() {
    List<WorkerInfo> fleet = createFleet(40, 4, 2);

    assertThat(
            ReplicaPlanner.listTargets(
                Topology.create(fleet), fleet.get(7), List.of(), _ -> true, 10))
        .hasSize(10)
        .doesNotHaveDuplicates()
        .startsWith(fleet.get(7));
  }

  @Test
  void anotherZoneIsRequiredButAnotherRackIsPreferred() {
    assertThat(listSecondTargets(TWO_ZONES, EAST_1, worker -> !worker.equals(WEST))).isEmpty();
    assertThat(listSecondTargets(ONE_ZONE, EAST_1, _ -> true)).containsExactly(EAST_3);
    assertThat(listSecondTargets(ONE_ZONE, EAST_1, worker -> !worker.equals(EAST_3)))
        .containsExactly(EAST_2);
  }

  @Test
  void spreadNeedsDistinctMachinesAndZones() {
    WorkerInfo sibling = createWorker("sibling", "east-1", "a", "east");

    assertThat(ReplicaPlanner.isSpreadSufficient(ONE_ZONE, List.of(EAST_1, sibling), 2)).isFalse();
    assertThat(ReplicaPlanner.isSpreadSufficient(ONE_ZONE, List.of(EAST_1, EAST_2), 2)).isTrue();
    assertThat(ReplicaPlanner.isSpreadSufficient(TWO_ZONES, List.of(EAST_1, EAST_2, EAST_3), 2))
        .isFalse();
    assertThat(ReplicaPlanner.isSpreadSufficient(TWO_ZONES, List.of(EAST_1, WEST), 2)).isTrue();
    assertThat(ReplicaPlanner.isSpreadSufficient(TWO_ZONES, List.of(EAST_1, WEST), 3)).isFalse();
    assertThat(ReplicaPlanner.isSpreadSufficient(TWO_ZONES, List.of(EAST_1), 1)).isTrue();
  }

  @Test
  void surplusNeverIncludesTheOnlyReplicaOutsideAZone() {
    List<WorkerInfo> east = List.of(EAST_1, EAST_2, EAST_3);

    assertThat(ReplicaPlanner.listSurplus(TWO_ZONES, List.of(EAST_1, EAST_2, EAST_3, WEST), 2))
        .containsExactly(EAST_2, EAST_3);
    assertThat(ReplicaPlanner.listSurplus(TWO_ZONES, east, 2)).isEmpty();
    assertThat(ReplicaPlanner.listSurplus(ONE_ZONE, east, 2)).containsExactly(EAST_3);
  }

  @Test
  void anotherRackOutranksLoadButNotSlowness() {
    List<WorkerInfo> holders = List.of(EAST_1);

    assertThat(
            ReplicaPlanner.listCandidates(
                ONE_ZONE,
                EAST_1,
                holders,
                worker ->
                    worker.equals(EAST_3) ? TargetCondition.OVERLOADED : TargetCondition.HEALTHY,
                1))
        .containsExactly(EAST_3);
    assertThat(
            ReplicaPlanner.listCandidates(
                ONE_ZONE,
                EAST_1,
                holders,
                worker -> worker.equals(EAST_3) ? TargetCondition.SLOW : TargetCondition.HEALTHY,
                1))
        .containsExactly(EAST_2);
  }

  @Test
  void healthyCellIsTheOnlyOneThatIsAssessed() {
    List<WorkerInfo> fleet = createFleet(10_000, 250, 3);
    Topology topology = Topology.create(fleet);
    List<WorkerInfo> assessed = new ArrayList<>();

    assertThat(listSecondTargets(topology, fleet.get(77), assessed::add)).isNotEmpty();
    assertThat(assessed).isSubsetOf(topology.listCell(fleet.get(77).id()));
  }

  @Test
  void largestZoneCountsOnlyAsFarAsTheOthersMatchIt() {
    assertThat(ReplicaPlanner.countUnmatchedMachines(List.of(EAST_1, EAST_2, EAST_3, WEST)))
        .isEqualTo(2);
    assertThat(ReplicaPlanner.countUnmatchedMachines(List.of(EAST_1, EAST_2, EAST_3))).isZero();
    assertThat(ReplicaPlanner.countUnmatchedMachines(createFleet(20, 0, 3))).isZero();
  }
}
