package com.bilwater.winnow.server.driver.output;

import com.bilwater.winnow.protocol.message.AdoptionMessage;
import com.bilwater.winnow.protocol.message.AdoptionMessage.OutputEntry;
import com.bilwater.winnow.protocol.message.OutputRecord;
import com.bilwater.winnow.protocol.message.PlanRecord;
import com.bilwater.winnow.protocol.message.TaskIdentity;
import com.bilwater.winnow.protocol.message.TaskKey;
import com.bilwater.winnow.protocol.message.WriteGrant;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The uncommitted work of earlier drivers that workers have offered and no task has adopted yet.
 * Its blocks stay until no offer names them.
 */
public final class EarlierOutputs {
  /** An output record that {@code holder} has. */
  public record Offer(OutputEntry entry, WorkerState holder) {}

  /** An attempt that {@code worker} has transferred to this driver. */
  public record RunningOffer(AdoptionMessage.RunningAttempt attempt, WorkerState worker) {}

  private final BlockTable blocks;
  private final Map<TaskKey, List<Offer>> offersByKey = new HashMap<>();
  private final Map<TaskKey, PlanRecord> plansByKey = new HashMap<>();
  private final List<RunningOffer> runningOffers = new ArrayList<>();

  /** The ids of the blocks that unfinished attempts of earlier drivers may have written. */
  private final Map<Long, List<WriteGrant.Range>> rangesByAttemptId = new HashMap<>();

  private Predicate<TaskIdentity> filter = _ -> true;
  private boolean discarded;
  private boolean sweepRequired;
  private int inventoryCount;

  EarlierOutputs(BlockTable blocks) {
    this.blocks = blocks;
  }

  void addInventory(WorkerState holder, AdoptionMessage.WorkerInventory inventory) {
    for (AdoptionMessage.RunningAttempt attempt : inventory.attempts()) {
      runningOffers.add(new RunningOffer(attempt, holder));
      rangesByAttemptId.put(attempt.attemptId(), attempt.ranges());
    }
    if (discarded) {
      return;
    }
    inventoryCount++;
    inventory.outputs().forEach(entry -> addOffer(new Offer(entry, holder)));
    for (PlanRecord plan : inventory.plans()) {
      plansByKey.merge(
          plan.key(), plan, (known, _) -> known.sequence() > plan.sequence() ? known : plan);
    }
  }

  private void addOffer(Offer offer) {
    TaskIdentity identity = offer.entry().identity();
    if (isAdoptable(identity)) {
      offersByKey.computeIfAbsent(identity.key(), _ -> new ArrayList<>(1)).add(offer);
    }
  }

  /** Returns whether a task may still adopt the work with {@code identity}. */
  public boolean isAdoptable(TaskIdentity identity) {
    return !discarded && filter.test(identity);
  }

  /** Offers the output of an earlier driver's attempt whose blocks have just been registered. */
  public void addFinishedOutput(WorkerState holder, OutputRecord record) {
    OutputEntry entry = record.createEntry(record.output().summary().length);
    addOffer(new Offer(entry, holder));
    Arrays.stream(entry.blockIds())
        .mapToObj(blocks::findBlock)
        .filter(Objects::nonNull)
        .forEach(this::holdBlock);
  }

  /** Returns the running attempts that were offered since the last call. */
  public List<RunningOffer> takeRunningOffers() {
    List<RunningOffer> offers = List.copyOf(runningOffers);
    runningOffers.clear();
    return offers;
  }

  /** Stops keeping the blocks of a running offer that has ended. */
  public void releaseRanges(long attemptId) {
    rangesByAttemptId.remove(attemptId);
    sweepRequired = true;
  }

  /** Returns a count that grows whenever further tasks may have become adoptable. */
  public int getInventoryCount() {
    return inventoryCount;
  }

  /** Keeps an unreferenced block of an earlier driver if an offer can name it, or retires it. */
  void holdBlock(Block block) {
    if ((discarded && rangesByAttemptId.isEmpty()) || block.retired || block.isRaw()) {
      blocks.retireBlock(block);
    } else {
      blocks.getAdoptableBlocks().add(block);
      sweepRequired = true;
    }
  }

  public @Nullable PlanRecord findPlan(TaskKey key) {
    return plansByKey.get(key);
  }

  public int countOfferedTasks() {
    return offersByKey.size();
  }

  public List<Offer> listOffers(TaskKey key) {
    return offersByKey.getOrDefault(key, List.of());
  }

  /** Returns whether a worker has confirmed each block of {@code offer} to this driver. */
  public boolean areBlocksAvailable(Offer offer) {
    return Arrays.stream(offer.entry().blockIds())
        .mapToObj(blocks::findBlock)
        .allMatch(block -> block != null && block.isAvailable());
  }

  /** Removes the offers for {@code key} that match {@code selector}. */
  public void removeOffers(TaskKey key, Predicate<Offer> selector) {
    List<Offer> offers = offersByKey.get(key);
    if (offers != null && offers.removeIf(selector)) {
      sweepRequired = true;
      if (offers.isEmpty()) {
        offersByKey.remove(key);
      }
    }
  }

  /** Keeps only the present and future offers that match {@code newFilter}. */
  public void retainOffers(Predicate<TaskIdentity> newFilter) {
    filter = newFilter;
    sweepRequired |=
        offersByKey
            .values()
            .removeIf(offers -> !newFilter.test(offers.getFirst().entry().identity()));
  }

  /** Deletes everything that is not adopted yet, and what later inventories offer. */
  public void discardOutputs() {
    discarded = true;
    offersByKey.clear();
    plansByKey.clear();
    sweepRequired = true;
    retireUnofferedBlocks();
  }

  /** Deletes the blocks without an offer. No worker may still have an offer to make. */
  void retireUnofferedBlocks() {
    if (sweepRequired) {
      sweepRequired = false;
      Set<Long> offeredIds = new HashSet<>();
      offersByKey.values().stream()
          .flatMap(List::stream)
          .flatMapToLong(offer -> Arrays.stream(offer.entry().blockIds()))
          .forEach(offeredIds::add);
      rangesByAttemptId.values().stream()
          .flatMap(List::stream)
          .flatMapToLong(
              range ->
                  LongStream.range(range.firstBlockId(), range.firstBlockId() + range.blockCount()))
          .forEach(offeredIds::add);
      blocks.getAdoptableBlocks().stream()
          .filter(block -> !offeredIds.contains(block.getId()))
          .toList()
          .forEach(blocks::retireBlock);
    }
  }
}
