package com.bilwater.winnow.server.coordinator.health;

import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.protocol.message.BrokenPath;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The broken paths, the workers that each one separates from others, and those that can relay calls
 * around them. Immutable.
 */
final class BrokenPathTable {
  static final BrokenPathTable EMPTY = new BrokenPathTable(Set.of(), List.of(), _ -> false);
  private static final int MAX_RELAYED_ADDRESSES = 256;

  /** One end of a path. */
  private record End(BrokenPath.Scope scope, String name) {}

  private final List<String> relayAddresses;
  private final Set<BrokenPath> paths;
  private final Map<End, List<String>> unreachableAddressesByEnd = new HashMap<>();
  private final int typicalUnreachableCount;
  private final int workerCount;

  BrokenPathTable(
      Set<BrokenPath> paths, List<ObservedWorker> workers, Predicate<ObservedWorker> isHealthy) {
    this.paths = Collections.unmodifiableSet(paths);
    for (BrokenPath path : paths) {
      for (ObservedWorker worker : workers) {
        if (path.endsAt(worker.info)) {
          String name = path.scope().getName(worker.info);
          String otherName = name.equals(path.first()) ? path.second() : path.first();
          unreachableAddressesByEnd
              .computeIfAbsent(new End(path.scope(), otherName), _ -> new ArrayList<>())
              .add(worker.info.address());
        }
      }
    }
    workerCount = workers.size();
    relayAddresses =
        workers.stream()
            .filter(worker -> countUnreachableWorkers(worker.info) == 0 && isHealthy.test(worker))
            .map(worker -> worker.info.address())
            .toList();
    // Degraded workers are on no path. If they set the count, every other worker could be avoided.
    int[] counts =
        workers.stream()
            .filter(worker -> !worker.degraded)
            .mapToInt(worker -> countUnreachableWorkers(worker.info))
            .sorted()
            .toArray();
    typicalUnreachableCount = counts.length == 0 ? 0 : counts[counts.length / 4];
  }

  Set<BrokenPath> getPaths() {
    return paths;
  }

  /** Returns the paths, unless a healthy worker is on none of them and so can relay calls. */
  Set<BrokenPath> getUnusablePaths() {
    return relayAddresses.isEmpty() ? paths : Set.of();
  }

  /** Returns the relay for each separated address. The pairs are spread over all relays. */
  Map<String, String> selectRelays(WorkerInfo worker) {
    Map<String, String> relaysByAddress = new TreeMap<>();
    if (!relayAddresses.isEmpty()) {
      listSeparatedAddresses(worker)
          .limit(MAX_RELAYED_ADDRESSES)
          .forEach(
              address -> {
                long hash = Hashing.deriveKey(worker.address().hashCode(), address.hashCode());
                relaysByAddress.put(
                    address, relayAddresses.get(Math.floorMod(hash, relayAddresses.size())));
              });
    }
    return relaysByAddress;
  }

  /** Returns the separated addresses that have no relay. */
  Stream<String> listUnreachableAddresses(WorkerInfo worker) {
    return listSeparatedAddresses(worker)
        .skip(relayAddresses.isEmpty() ? 0 : MAX_RELAYED_ADDRESSES);
  }

  private Stream<String> listSeparatedAddresses(WorkerInfo worker) {
    return streamAddressLists(worker).flatMap(List::stream);
  }

  private Stream<List<String>> streamAddressLists(WorkerInfo worker) {
    return Stream.of(BrokenPath.Scope.WORKERS, BrokenPath.Scope.RACKS, BrokenPath.Scope.ZONES)
        .map(scope -> new End(scope, scope.getName(worker)))
        .map(end -> unreachableAddressesByEnd.getOrDefault(end, List.of()));
  }

  /**
   * Returns a path that ends at {@code worker}, if it has no relay and a quarter of the workers
   * reach more peers: far more, or any more if {@code worker} reaches only a minority.
   */
  @Nullable BrokenPath findPathToAvoid(WorkerInfo worker) {
    int unreachableCount = countUnreachableWorkers(worker);
    return listUnreachableAddresses(worker).findAny().isPresent()
            && unreachableCount
                > Math.clamp(workerCount / 2, typicalUnreachableCount, 2 * typicalUnreachableCount)
        ? findPath(worker)
        : null;
  }

  @Nullable BrokenPath findPath(WorkerInfo worker) {
    return paths.stream().filter(path -> path.endsAt(worker)).findFirst().orElse(null);
  }

  private int countUnreachableWorkers(WorkerInfo worker) {
    return streamAddressLists(worker).mapToInt(List::size).sum();
  }
}
