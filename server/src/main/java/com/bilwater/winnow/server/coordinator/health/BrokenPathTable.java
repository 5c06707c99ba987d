package com.bilwater.winnow.server.coordinator.health;

import com.bilwater.winnow.protocol.message.BrokenPath;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The broken paths, and the workers that each one separates from others. Immutable. */
final class BrokenPathTable {
  static final BrokenPathTable EMPTY = new BrokenPathTable(Set.of(), List.of());

  private final Set<BrokenPath> paths;
  private final Map<String, List<String>> unreachableAddressesByRack = new HashMap<>();
  private final Map<String, List<String>> unreachableAddressesById = new HashMap<>();
  private final double typicalUnreachableCount;

  BrokenPathTable(Set<BrokenPath> paths, List<ObservedWorker> workers) {
    this.paths = Collections.unmodifiableSet(paths);
    for (BrokenPath path : paths) {
      Map<String, List<String>> addressesByName =
          path.betweenRacks() ? unreachableAddressesByRack : unreachableAddressesById;
      for (ObservedWorker worker : workers) {
        if (path.endsAt(worker.info)) {
          String name = path.betweenRacks() ? worker.info.rack() : worker.info.id();
          addressesByName
              .computeIfAbsent(
                  name.equals(path.first()) ? path.second() : path.first(), _ -> new ArrayList<>())
              .add(worker.info.address());
        }
      }
    }
    typicalUnreachableCount =
        workers.stream()
            .mapToInt(worker -> countUnreachableWorkers(worker.info))
            .sorted()
            .skip(workers.size() / 4)
            .findFirst()
            .orElse(0);
  }

  Set<BrokenPath> getPaths() {
    return paths;
  }

  Stream<String> listUnreachableAddresses(WorkerInfo worker) {
    return Stream.concat(
        unreachableAddressesById.getOrDefault(worker.id(), List.of()).stream(),
        unreachableAddressesByRack.getOrDefault(worker.rack(), List.of()).stream());
  }

  /**
   * Returns a path that ends at {@code worker}, if a quarter of the workers reach far more peers.
   */
  @Nullable BrokenPath findPathToAvoid(WorkerInfo worker) {
    return countUnreachableWorkers(worker) > 2 * typicalUnreachableCount ? findPath(worker) : null;
  }

  @Nullable BrokenPath findPath(WorkerInfo worker) {
    return paths.stream().filter(path -> path.endsAt(worker)).findFirst().orElse(null);
  }

  private int countUnreachableWorkers(WorkerInfo worker) {
    return unreachableAddressesById.getOrDefault(worker.id(), List.of()).size()
        + unreachableAddressesByRack.getOrDefault(worker.rack(), List.of()).size();
  }
}
