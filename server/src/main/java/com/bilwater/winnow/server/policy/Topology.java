package com.bilwater.winnow.server.policy;

import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Divides the machines into cells, which hold the replicas of each other's blocks.
 *
 * <p>The layout is a pure function of the members' ids, machines, racks and zones. It ignores their
 * states, so a failure moves nothing, but a join or a removal changes the cells. The machines of
 * each zone, and of each rack, are spread over the cells as evenly as possible.
 *
 * <p>Immutable. {@link #create} takes O(n log n) time, so callers keep an instance until {@link
 * ClusterView#workers} changes.
 */
public final class Topology {
  /** The machines that do not fill a cell enlarge others, and a smaller cluster is one cell. */
  public static final int MACHINES_PER_CELL = 4;

  private static final double GOLDEN_RATIO_FRACTION = 0.6180339887;

  private static final Comparator<WorkerInfo> DOMAIN_ORDER =
      Comparator.comparing(WorkerInfo::zone)
          .thenComparing(WorkerInfo::rack)
          .thenComparingLong(worker -> Hashing.mixBits(worker.machineId().hashCode()))
          .thenComparing(WorkerInfo::machineId)
          .thenComparing(WorkerInfo::id);

  /** A worker's cell, and its index in that cell. */
  record Position(int cellIndex, int memberIndex) {}

  private final List<List<WorkerInfo>> cells;
  private final Map<String, Position> positionsById;
  private final boolean severalZones;
  private final boolean severalRacks;

  private Topology(
      List<List<WorkerInfo>> cells,
      Map<String, Position> positionsById,
      boolean severalZones,
      boolean severalRacks) {
    this.cells = cells;
    this.positionsById = positionsById;
    this.severalZones = severalZones;
    this.severalRacks = severalRacks;
  }

  /** Returns the topology of {@code members}, which include the workers that are down. */
  public static Topology create(Collection<WorkerInfo> members) {
    List<WorkerInfo> sortedMembers = new ArrayList<>(members);
    sortedMembers.sort(DOMAIN_ORDER);
    Map<String, Integer> machineIndexes = HashMap.newHashMap(members.size());
    for (WorkerInfo worker : sortedMembers) {
      machineIndexes.putIfAbsent(worker.machineId(), machineIndexes.size());
    }
    int cellCount =
        Math.max(Math.min(1, members.size()), machineIndexes.size() / MACHINES_PER_CELL);
    List<List<WorkerInfo>> cells = new ArrayList<>(cellCount);
    for (int index = 0; index < cellCount; index++) {
      cells.add(new ArrayList<>(MACHINES_PER_CELL));
    }
    long stride = chooseStride(cellCount);
    Map<String, Position> positionsById = HashMap.newHashMap(members.size());
    for (WorkerInfo worker : sortedMembers) {
      int cellIndex =
          (int) (machineIndexes.getOrDefault(worker.machineId(), 0) * stride % cellCount);
      positionsById.put(worker.id(), new Position(cellIndex, cells.get(cellIndex).size()));
      cells.get(cellIndex).add(worker);
    }
    cells.replaceAll(List::copyOf);
    return new Topology(List.copyOf(cells), positionsById, false, false)
        .withStorageWorkers(WorkerEligibility::isInService);
  }

  /**
   * Returns the distance between the cells of consecutive machines. It is coprime to {@code
   * cellCount}, so every cell is visited in turn, and scatters a small zone over the ring.
   */
  private static long chooseStride(int cellCount) {
    long stride = Math.max(1, Math.round(cellCount * GOLDEN_RATIO_FRACTION));
    while (!BigInteger.valueOf(stride).gcd(BigInteger.valueOf(cellCount)).equals(BigInteger.ONE)) {
      stride++;
    }
    return stride;
  }

  /** Counts the named domains with a worker that can store, up to 2. */
  private int countDomains(Predicate<WorkerInfo> canStore, Function<WorkerInfo, String> getDomain) {
    String firstDomain = null;
    for (List<WorkerInfo> cell : cells) {
      for (WorkerInfo worker : cell) {
        String domain = getDomain.apply(worker);
        if (!domain.isEmpty() && !domain.equals(firstDomain) && canStore.test(worker)) {
          if (firstDomain != null) {
            return 2;
          }
          firstDomain = domain;
        }
      }
    }
    return firstDomain == null ? 0 : 1;
  }

  /**
   * Returns the same cells, in which a zone or rack counts only if it has a worker that matches
   * {@code canStore}. After {@link #create}, those are the workers that are up.
   */
  public Topology withStorageWorkers(Predicate<WorkerInfo> canStore) {
    return new Topology(
        cells,
        positionsById,
        countDomains(canStore, WorkerInfo::zone) > 1,
        countDomains(
                canStore,
                worker -> worker.rack().isEmpty() ? "" : worker.zone() + "/" + worker.rack())
            > 1);
  }

  /** Returns the same cells, in which a second zone is not required. Takes constant time. */
  public Topology withoutZones() {
    return new Topology(cells, positionsById, false, severalRacks);
  }

  /**
   * Returns the workers of the cell of {@code workerId}, including it, or none for a non-member.
   */
  public List<WorkerInfo> listCell(String workerId) {
    Position position = positionsById.get(workerId);
    return position == null ? List.of() : cells.get(position.cellIndex());
  }

  /** Returns the cells in ring order. */
  public List<List<WorkerInfo>> listCells() {
    return cells;
  }

  /** Returns whether at least two named zones can store replicas. */
  public boolean hasSeveralZones() {
    return severalZones;
  }

  /** Returns whether at least two named racks can store replicas. */
  public boolean hasSeveralRacks() {
    return severalRacks;
  }

  @Nullable Position findPosition(String workerId) {
    return positionsById.get(workerId);
  }
}
