package com.bilwater.winnow.server.policy;

import com.bilwater.winnow.protocol.message.WorkerInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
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
    List<List<WorkerInfo>> cells = topology.listCells();
    Topology.Position start =
        Objects.requireNonNullElse(topology.findPosition(writer.id()), new Topology.Position(0, 0));
    List<WorkerInfo> targets = new ArrayList<>();
    Confinement best = Confinement.RACK;
    for (int cellStep = 0; cellStep < cells.size(); cellStep++) {
      List<WorkerInfo> cell = cells.get((start.cellIndex() + cellStep) % cells.size());
      boolean open = holders.isEmpty() || targets.isEmpty();
      for (int step = 0; step < cell.size(); step++) {
        WorkerInfo worker = cell.get((start.memberIndex() + step) % cell.size());
        Confinement confinement = getConfinement(topology, holders, worker);
        boolean better = confinement.compareTo(best) < 0;
        if ((better
                || (confinement == best
                    && open
                    && targets.size() < maxCount
                    && !sharesMachine(targets, worker)))
            && !sharesMachine(holders, worker)
            && hasCapacity.test(worker)) {
          if (better) {
            targets.clear();
            best = confinement;
            open = true;
          }
          targets.add(worker);
        }
      }
      if (best == Confinement.NONE && (!holders.isEmpty() || targets.size() >= maxCount)) {
        break;
      }
    }
    return targets;
  }

  /** Returns whether replicas on {@code holders} are on enough machines, and in enough zones. */
  public static boolean isSpreadSufficient(
      Topology topology, List<WorkerInfo> holders, int replicaCount) {
    int machineCount = 0;
    for (int index = 0; index < holders.size(); index++) {
      machineCount += sharesMachine(holders.subList(0, index), holders.get(index)) ? 0 : 1;
    }
    return machineCount >= replicaCount
        && (replicaCount < 2
            || getConfinement(topology, holders, holders.getFirst()) != Confinement.ZONE);
  }

  /**
   * Returns the holders whose replicas can be deleted, or none unless the others suffice.
   *
   * @param holders in the order in which they should be kept, where the spread allows
   */
  public static List<WorkerInfo> listSurplus(
      Topology topology, List<WorkerInfo> holders, int replicaCount) {
    List<WorkerInfo> surplus = new ArrayList<>(holders);
    List<WorkerInfo> kept = new ArrayList<>(replicaCount);
    while (kept.size() < replicaCount) {
      // Only the last replica is chosen for its spread, so the caller's order decides the others.
      List<WorkerInfo> others = kept.size() == replicaCount - 1 ? kept : List.of();
      WorkerInfo next =
          surplus.stream()
              .filter(worker -> !sharesMachine(kept, worker))
              .min(Comparator.comparing(worker -> getConfinement(topology, others, worker)))
              .orElse(null);
      if (next == null) {
        return List.of();
      }
      kept.add(next);
      surplus.remove(next);
    }
    return isSpreadSufficient(topology, kept, replicaCount) ? surplus : List.of();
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
