package com.bilwater.winnow.bench.replicas;

import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.policy.ReplicaPlanner;
import com.bilwater.winnow.server.policy.Topology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Samples how often a simultaneous loss of machines destroys a block of a job that uses every set
 * of holders that {@link ReplicaPlanner} offers on a healthy cluster, and times {@link Topology}.
 */
public final class ReplicaLoss {
  private static final int MACHINES_PER_RACK = 40;
  private static final int TRIAL_COUNT = 1_000_000;
  private static final int TIMING_COUNT = 41;
  private static final int[] LOST_COUNTS = {1, 2, 3, 5, 20};

  private ReplicaLoss() {}

  /** Takes the numbers of machines. */
  public static void main(String[] arguments) {
    System.out.println("machines zones replicas holder_sets lost=" + Arrays.toString(LOST_COUNTS));
    for (String argument : arguments) {
      int machineCount = Integer.parseInt(argument);
      for (int zoneCount = 1; zoneCount <= 3; zoneCount++) {
        for (int replicaCount = 2; replicaCount <= 3; replicaCount++) {
          printProbabilities(machineCount, zoneCount, replicaCount);
        }
      }
      printCreationTime(createFleet(machineCount, 3));
    }
  }

  /** Each worker's id is its index. Small clusters get at least six racks. */
  private static List<WorkerInfo> createFleet(int machineCount, int zoneCount) {
    int rackCount = Math.max(6, machineCount / MACHINES_PER_RACK);
    return IntStream.range(0, machineCount)
        .mapToObj(
            index -> {
              String id = Integer.toString(index);
              int rackIndex = index % rackCount;
              return new WorkerInfo(
                      id, 1, id, "", id, "rack-" + rackIndex, 1, 1, 1, WorkerInfo.State.UP)
                  .withZone("zone-" + rackIndex % zoneCount);
            })
        .toList();
  }

  private static void printProbabilities(int machineCount, int zoneCount, int replicaCount) {
    List<WorkerInfo> fleet = createFleet(machineCount, zoneCount);
    Topology topology = Topology.create(fleet);
    List<List<Set<Integer>>> setsByWriter =
        fleet.stream()
            .map(
                writer ->
                    streamHolderSets(topology, List.of(writer), replicaCount).distinct().toList())
            .toList();
    System.out.printf(
        "%d %d %d %d",
        machineCount,
        zoneCount,
        replicaCount,
        setsByWriter.stream().flatMap(List::stream).distinct().count());
    SplittableRandom random = new SplittableRandom(1);
    for (int lostCount : LOST_COUNTS) {
      int lossCount = 0;
      for (int trial = 0; trial < TRIAL_COUNT; trial++) {
        Set<Integer> lost = new HashSet<>();
        while (lost.size() < Math.min(lostCount, machineCount)) {
          lost.add(random.nextInt(machineCount));
        }
        lossCount +=
            lost.stream()
                    .anyMatch(
                        writer -> setsByWriter.get(writer).stream().anyMatch(lost::containsAll))
                ? 1
                : 0;
      }
      System.out.printf(" %.4f%%", 100.0 * lossCount / TRIAL_COUNT);
    }
    System.out.println();
  }

  /** Returns every set of {@code replicaCount} machines that can extend {@code holders}. */
  private static Stream<Set<Integer>> streamHolderSets(
      Topology topology, List<WorkerInfo> holders, int replicaCount) {
    if (holders.size() == replicaCount) {
      return Stream.of(
          Set.copyOf(holders.stream().map(holder -> Integer.valueOf(holder.id())).toList()));
    }
    return ReplicaPlanner.listTargets(
            topology, holders.getFirst(), holders, _ -> true, Integer.MAX_VALUE)
        .stream()
        .flatMap(
            target ->
                streamHolderSets(
                    topology,
                    Stream.concat(holders.stream(), Stream.of(target)).toList(),
                    replicaCount));
  }

  private static void printCreationTime(List<WorkerInfo> fleet) {
    List<Long> durations = new ArrayList<>();
    int cellCount = 0;
    for (int index = 0; index < TIMING_COUNT; index++) {
      long startNanos = System.nanoTime();
      cellCount = Topology.create(fleet).listCells().size();
      durations.add(System.nanoTime() - startNanos);
    }
    System.out.printf(
        "Topology.create for %d machines in %d cells: median %.2f ms%n",
        fleet.size(), cellCount, durations.stream().sorted().toList().get(TIMING_COUNT / 2) / 1e6);
  }
}
