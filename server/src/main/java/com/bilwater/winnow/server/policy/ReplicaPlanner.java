package com.bilwater.winnow.server.policy;

import com.bilwater.winnow.protocol.message.WorkerInfo;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Decides where a block's replicas go, when they suffice, and which are surplus.
 *
 * <p>Replicas must be on distinct machines and, if several zones can store, not all in one zone.
 * They should not all be in one rack. They stay in the writer's cell if it has a suitable member,
 * so that few sets of machines hold all replicas of any block. A worker without a zone or rack
 * shares it with no other.
 */
public final class ReplicaPlanner {
  /** The smallest failure domain that contains all replicas of a block, from best to worst. */
  private enum Confinement {
    NONE,
    RACK,
    ZONE
  }

  private static final int EXCLUDED = Integer.MAX_VALUE;

  private ReplicaPlanner() {}

  /**
   * Returns up to {@code maxCount} alternative targets for the next replica, on distinct machines.
   *
   * <p>Without holders, these are {@code writer} and then the nearest workers. Otherwise they are
   * on machines without a holder, all in the nearest cell that has one, and equally safe. None
   * leaves all replicas in one zone, and one leaves them in one rack only if there is no other.
   *
   * @param hasCapacity whether a worker is eligible and has room for the block
   */
  public static List<WorkerInfo> listTargets(
      Topology topology,
      WorkerInfo writer,
      List<WorkerInfo> holders,
      Predicate<WorkerInfo> hasCapacity,
      int maxCount) {
    List<WorkerInfo> targets = new ArrayList<>();
    for (WorkerInfo worker :
        listCandidates(
            topology,
            writer,
            holders,
            worker ->
                hasCapacity.test(worker) ? TargetCondition.HEALTHY : TargetCondition.INELIGIBLE,
            holders.isEmpty() ? maxCount : 1)) {
      if (targets.size() < maxCount && !sharesMachine(targets, worker)) {
        targets.add(worker);
      }
    }
    return targets;
  }

  /**
   * Returns the best targets for the next replica, nearest to {@code origin} first. All have the
   * same condition and spread, so the caller may choose by load.
   *
   * <p>Takes constant time if the cell of {@code origin} has enough healthy targets with full
   * spread, and at most O(n) time.
   *
   * @param machineCount no further cell is used once the result has this many machines
   */
  public static List<WorkerInfo> listCandidates(
      Topology topology,
      WorkerInfo origin,
      List<WorkerInfo> holders,
      Function<WorkerInfo, TargetCondition> getCondition,
      int machineCount) {
    List<List<WorkerInfo>> cells = topology.listCells();
    Topology.Position start =
        Objects.requireNonNullElse(topology.findPosition(origin.id()), new Topology.Position(0, 0));
    List<WorkerInfo> candidates = new ArrayList<>();
    int bestPenalty = EXCLUDED;
    int missingCount = machineCount;
    for (int cellStep = 0;
        cellStep < cells.size() && (bestPenalty > 0 || missingCount > 0);
        cellStep++) {
      List<WorkerInfo> cell = cells.get((start.cellIndex() + cellStep) % cells.size());
      boolean collecting = missingCount > 0;
      for (int step = 0; step < cell.size(); step++) {
        WorkerInfo worker = cell.get((start.memberIndex() + step) % cell.size());
        int penalty = getPenalty(topology, holders, worker, getCondition);
        if (penalty < bestPenalty) {
          bestPenalty = penalty;
          candidates.clear();
          missingCount = machineCount;
          collecting = true;
        }
        if (penalty == bestPenalty && penalty != EXCLUDED && collecting) {
          int cellStart = Math.max(0, candidates.size() - step);
          missingCount -=
              sharesMachine(candidates.subList(cellStart, candidates.size()), worker) ? 0 : 1;
          candidates.add(worker);
        }
      }
    }
    return candidates;
  }

  private static int getPenalty(
      Topology topology,
      List<WorkerInfo> holders,
      WorkerInfo target,
      Function<WorkerInfo, TargetCondition> getCondition) {
    Confinement confinement = getConfinement(topology, holders, target);
    if (confinement == Confinement.ZONE || sharesMachine(holders, target)) {
      return EXCLUDED;
    }
    int rackPenalty = confinement == Confinement.RACK ? 2 : 0;
    return switch (getCondition.apply(target)) {
      case HEALTHY -> rackPenalty;
      case OVERLOADED -> 1 + rackPenalty;
      case SLOW -> 4 + rackPenalty;
      case FAILING_DISK -> 8;
      case FULL_DISK -> 9;
      case UNREACHABLE -> 10;
      case INELIGIBLE -> EXCLUDED;
    };
  }

  /**
   * Returns whether {@code holders} are all in one zone or rack, although several can store. Such a
   * block should get a replica elsewhere.
   */
  public static boolean isConfined(Topology topology, List<WorkerInfo> holders) {
    return !holders.isEmpty()
        && getConfinement(topology, holders, holders.getFirst()) != Confinement.NONE;
  }

  /** Returns whether {@code holders} are all in one zone, although several can store. */
  public static boolean isConfinedToZone(Topology topology, List<WorkerInfo> holders) {
    return !holders.isEmpty()
        && getConfinement(topology, holders, holders.getFirst()) == Confinement.ZONE;
  }

  /**
   * Returns the machines of {@code workers} whose capacity a plan must not count. Half of all
   * replicas are outside the largest zone, so its machines count only up to the number of others.
   */
  public static int countUnmatchedMachines(Collection<WorkerInfo> workers) {
    Map<String, Set<String>> machineIdsByZone = new HashMap<>();
    for (WorkerInfo worker : workers) {
      machineIdsByZone.computeIfAbsent(worker.zone(), _ -> new HashSet<>()).add(worker.machineId());
    }
    int machineCount = machineIdsByZone.values().stream().mapToInt(Set::size).sum();
    machineIdsByZone.remove("");
    int largestCount = machineIdsByZone.values().stream().mapToInt(Set::size).max().orElse(0);
    return machineIdsByZone.size() < 2 ? 0 : Math.max(0, 2 * largestCount - machineCount);
  }

  /** Returns whether replicas on {@code holders} are on enough machines, and in enough zones. */
  public static boolean isSpreadSufficient(
      Topology topology, List<WorkerInfo> holders, int replicaCount) {
    int machineCount = 0;
    for (int index = 0; index < holders.size(); index++) {
      machineCount += sharesMachine(holders.subList(0, index), holders.get(index)) ? 0 : 1;
    }
    return machineCount >= replicaCount
        && (replicaCount < 2 || !isConfinedToZone(topology, holders));
  }

  /**
   * Returns the holders whose replicas can be deleted, or none unless the others suffice.
   *
   * @param holders in the order in which they should be kept, where the zones allow
   */
  public static List<WorkerInfo> listSurplus(
      Topology topology, List<WorkerInfo> holders, int replicaCount) {
    List<WorkerInfo> surplus = new ArrayList<>(holders);
    List<WorkerInfo> kept = new ArrayList<>(replicaCount);
    while (kept.size() < replicaCount) {
      // Only the last replica is chosen for its zone, so the caller's order decides the others.
      List<WorkerInfo> others = kept.size() == replicaCount - 1 ? kept : List.of();
      WorkerInfo next =
          surplus.stream()
              .filter(worker -> !sharesMachine(kept, worker))
              .filter(worker -> getConfinement(topology, others, worker) != Confinement.ZONE)
              .findFirst()
              .orElse(null);
      if (next == null) {
        return List.of();
      }
      kept.add(next);
      surplus.remove(next);
    }
    return surplus;
  }

  /** Returns the confinement of replicas on {@code holders} and {@code target}. */
  private static Confinement getConfinement(
      Topology topology, List<WorkerInfo> holders, WorkerInfo target) {
    if (holders.isEmpty()) {
      return Confinement.NONE;
    }
    boolean sameRack = topology.hasSeveralRacks() && !target.rack().isEmpty();
    for (WorkerInfo holder : holders) {
      if (!holder.zone().equals(target.zone())) {
        return Confinement.NONE;
      }
      sameRack &= holder.rack().equals(target.rack());
    }
    if (topology.hasSeveralZones() && !target.zone().isEmpty()) {
      return Confinement.ZONE;
    }
    return sameRack ? Confinement.RACK : Confinement.NONE;
  }

  private static boolean sharesMachine(List<WorkerInfo> workers, WorkerInfo worker) {
    for (WorkerInfo other : workers) {
      if (other.machineId().equals(worker.machineId())) {
        return true;
      }
    }
    return false;
  }
}
