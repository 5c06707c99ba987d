package com.bilwater.winnow.systemtest.faults;

import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Draws from a seed either one persistent fault, or several transient ones that may overlap.
 *
 * <p>A schedule stays within what the cluster promises to survive, so every job must succeed: it
 * destroys the data of at most one coordinator, and of at most one worker or rack.
 */
final class FaultSchedule {
  /** Faults last from far below this timeout of the cluster to twice as long. */
  static final int WORKER_TIMEOUT_SECONDS = 3;

  private static final List<Fault.Target> WEIGHTED_TARGETS =
      List.of(
          Fault.Target.WORKER,
          Fault.Target.WORKER,
          Fault.Target.DRIVER,
          Fault.Target.DRIVER,
          Fault.Target.DRIVER,
          Fault.Target.RACK,
          Fault.Target.LEADER,
          Fault.Target.LEADER,
          Fault.Target.FOLLOWER);

  private static final List<Fault.Kind> WEIGHTED_GROUP_KINDS =
      List.of(
          Fault.Kind.EMPTY_DISK,
          Fault.Kind.EMPTY_DISK,
          Fault.Kind.EMPTY_DISK,
          Fault.Kind.OLD_DISK,
          Fault.Kind.PARTITION,
          Fault.Kind.PAUSE);

  private FaultSchedule() {}

  static List<Fault> drawFaults(long seed, Set<Fault.Kind> kinds, int maxFaultCount) {
    SplittableRandom random = new SplittableRandom(seed);
    int faultCount = random.nextInt(1, maxFaultCount + 1);
    List<Fault> faults = new ArrayList<>();
    for (int attempt = 0; attempt < 100 && faults.size() < faultCount; attempt++) {
      Fault fault = drawFault(random, kinds, faults, faultCount == 1);
      if (fault.target() == Fault.Target.RACK
          && fault.kind().destroysData()
          && !fault.kind().usesDiskLibrary()) {
        // Replicas span racks only while the other racks are healthy.
        if (faults.isEmpty()) {
          return List.of(fault);
        }
      } else if (isSurvivable(fault, faults)) {
        faults.add(fault);
      }
    }
    return faults;
  }

  /** Returns {@code faults} with the first one in the phase {@code EXPORT}. */
  static List<Fault> startInExport(List<Fault> faults) {
    return Stream.concat(
            faults.stream().limit(1).map(fault -> fault.withPhase(Fault.Phase.EXPORT)),
            faults.stream().skip(1))
        .toList();
  }

  /**
   * Returns {@code faults} with a failure of {@code group} in place of the first one. Of the others
   * it keeps those of a single worker that destroy no data.
   */
  static List<Fault> startWithGroup(List<Fault> faults, Set<Fault.Kind> kinds, Fault.Target group) {
    Fault first = faults.getFirst();
    List<Fault.Kind> groupKinds = WEIGHTED_GROUP_KINDS.stream().filter(kinds::contains).toList();
    if (groupKinds.isEmpty()) {
      return faults;
    }
    Fault.Kind kind = drawElement(new SplittableRandom(first.seed()), groupKinds);
    return Stream.concat(
            Stream.of(
                new Fault(
                    kind,
                    group,
                    first.phase(),
                    first.occurrence(),
                    first.durationMillis(),
                    first.seed())),
            faults.stream()
                .skip(1)
                .filter(
                    fault ->
                        fault.target() == Fault.Target.WORKER
                            || fault.target() == Fault.Target.DRIVER)
                .filter(fault -> !fault.kind().destroysData() && !fault.kind().affectsAllWorkers()))
        .toList();
  }

  private static Fault drawFault(
      SplittableRandom random,
      Set<Fault.Kind> kinds,
      List<Fault> earlierFaults,
      boolean persistent) {
    boolean wholeCluster =
        !persistent && kinds.contains(Fault.Kind.KILL) && random.nextInt(30) == 0;
    boolean repairExpected =
        earlierFaults.stream()
            .anyMatch(
                fault ->
                    !fault.target().isCoordinator()
                        && EnumSet.of(Fault.Kind.KILL, Fault.Kind.EMPTY_DISK, Fault.Kind.OLD_DISK)
                            .contains(fault.kind()));
    Fault.Phase phase =
        repairExpected && random.nextBoolean()
            ? Fault.Phase.REPAIR
            : drawElement(
                random, EnumSet.complementOf(EnumSet.of(Fault.Phase.REPAIR, Fault.Phase.EXPORT)));
    return new Fault(
        wholeCluster ? Fault.Kind.KILL : drawElement(random, new TreeSet<>(kinds)),
        wholeCluster ? Fault.Target.CLUSTER : drawElement(random, WEIGHTED_TARGETS),
        phase,
        // Few jobs of a night reach the last rounds.
        phase == Fault.Phase.ROUND_5 || phase == Fault.Phase.ROUND_6 ? 1 : random.nextInt(1, 4),
        persistent ? Fault.PERSISTENT : random.nextInt(200, 2000 * WORKER_TIMEOUT_SECONDS),
        random.nextLong());
  }

  private static boolean isSurvivable(Fault fault, List<Fault> earlierFaults) {
    boolean onCoordinator = fault.target().isCoordinator();
    // A rack is more than the share of the workers that the leader may exclude.
    if ((onCoordinator
            && (fault.kind().damagesBlocks()
                || fault.kind().isMaintenance()
                || fault.kind().affectsAllWorkers()))
        || (fault.kind().degradesWorkers()
            && (onCoordinator || fault.target() == Fault.Target.RACK))) {
      return false;
    }
    return !fault.kind().destroysData()
        || earlierFaults.stream()
            .noneMatch(
                other ->
                    other.kind().destroysData() && other.target().isCoordinator() == onCoordinator);
  }

  static <T> T drawElement(RandomGenerator random, Collection<T> elements) {
    return List.copyOf(elements).get(random.nextInt(elements.size()));
  }
}
