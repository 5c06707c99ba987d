package com.bilwater.winnow.server.driver.output;

import com.bilwater.winnow.protocol.message.AdoptionMessage;
import com.bilwater.winnow.protocol.message.AdoptionMessage.OutputEntry;
import com.bilwater.winnow.protocol.message.PlanRecord;
import com.bilwater.winnow.protocol.message.TaskIdentity;
import com.bilwater.winnow.protocol.message.TaskKey;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The uncommitted work of earlier drivers that workers have offered and no task has adopted yet.
 * Its blocks stay until no offer names them.
 */
public final class EarlierOutputs {
  /** An output record that {@code holder} has. */
  public record Offer(OutputEntry entry, WorkerState holder) {}

  private final BlockTable blocks;
  private final Map<TaskKey, List<Offer>> offersByKey = new HashMap<>();
  private final Map<TaskKey, PlanRecord> plansByKey = new HashMap<>();
  private Predicate<TaskIdentity> filter = _ -> true;
  private boolean discarded;
  private boolean sweepRequired;
  private int inventoryCount;

  EarlierOutputs(BlockTable blocks) {
    this.blocks = blocks;
  }

  void addInventory(WorkerState holder, AdoptionMessage.WorkerInventory inventory) {
    if (discarded) {
      return;
    }
    inventoryCount++;
    for (OutputEntry entry : inventory.outputs()) {
      if (filter.test(entry.identity())) {
        offersByKey
            .computeIfAbsent(entry.identity().key(), _ -> new ArrayList<>(1))
            .add(new Offer(entry, holder));
      }
    }
    for (PlanRecord plan : inventory.plans()) {
      plansByKey.merge(
          plan.key(), plan, (known, _) -> known.sequence() > plan.sequence() ? known : plan);
    }
  }

  /** Returns a count that grows whenever further tasks may have become adoptable. */
  public int getInventoryCount() {
    return inventoryCount;
  }

  /** Keeps an unreferenced block of an earlier driver if an offer can name it, or retires it. */
  void holdBlock(Block block) {
    if (discarded || block.retired || block.isRaw()) {
      blocks.retireBlock(block);
    } else {
      blocks.getAdoptableBlocks().add(block);
      sweepRequired = true;
    }
  }

  public @Nullable PlanRecord findPlan(TaskKey key) {
    return plansByKey.get(key);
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
    retireBlocksExcept(Set.of());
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
      retireBlocksExcept(offeredIds);
    }
  }

  private void retireBlocksExcept(Set<Long> keptIds) {
    blocks.getAdoptableBlocks().stream()
        .filter(block -> !keptIds.contains(block.getId()))
        .toList()
        .forEach(blocks::retireBlock);
  }
}
