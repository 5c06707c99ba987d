package com.bilwater.winnow.server.driver.schedule;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.protocol.api.RerunCauses;
import com.bilwater.winnow.protocol.message.OutputRecord;
import com.bilwater.winnow.protocol.message.PlanRecord;
import com.bilwater.winnow.protocol.message.Provenance;
import com.bilwater.winnow.protocol.message.TaskIdentity;
import com.bilwater.winnow.protocol.message.TaskKey;
import com.bilwater.winnow.protocol.message.TaskOutput;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.output.EarlierOutputs;
import com.bilwater.winnow.server.driver.output.EarlierOutputs.Offer;
import com.bilwater.winnow.server.driver.output.Inventory;
import com.bilwater.winnow.server.driver.output.JobStorage;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gives tasks the outputs that attempts of earlier drivers have finished, and prepares the same for
 * this driver's successor. See journal/adoption.md.
 *
 * <p>{@link TaskKeys} make adoption safe. Plan records make it likely: they repeat each decision
 * that depended on timing, so that a successor plans the same tasks.
 */
public final class Adoption {

  /** The locality group of each task of a finished stage, by which programs group its runs. */
  @SuppressWarnings("ArrayRecordComponent")
  record LocalityGroups(int[] groups) {}

  private final DriverContext context;
  private final TaskScheduler scheduler;
  private final InheritedAttempts inherited;
  private final Inventory inventory;
  private final EarlierOutputs earlierOutputs;
  private final RecordPublisher publisher;
  private final RecordFetcher fetcher;

  /** The tasks whose record is being fetched. */
  private final Set<Task> fetchingTasks = new HashSet<>();

  /** Those of them that the scheduler has not queued, with the holder of their record. */
  private final Map<Task, WorkerState> heldTasks = new LinkedHashMap<>();

  /** Created on first use, when the algorithm's version is pinned. */
  private @Nullable TaskKeys keys;

  private int checkedInventoryCount;

  Adoption(
      DriverContext context,
      JobStorage storage,
      TaskScheduler scheduler,
      InheritedAttempts inherited) {
    this.inherited = inherited;
    this.context = context;
    this.scheduler = scheduler;
    inventory = storage.inventory;
    earlierOutputs = storage.earlierOutputs;
    publisher = new RecordPublisher(context, storage.placement);
    fetcher = new RecordFetcher(context);
  }

  private TaskKeys getKeys() {
    if (keys == null) {
      keys = new TaskKeys(context.assignment, context.getAlgorithmVersion());
    }
    return keys;
  }

  /** Returns whether every healthy worker has reported its plan records. */
  public boolean arePlansKnown() {
    return inventory.isTakeOverComplete();
  }

  /** Returns the plan of {@code type} that an earlier driver has published under {@code name}. */
  public <N extends Record, T> @Nullable T findPlan(Class<N> nameType, N name, Class<T> type) {
    PlanRecord record = earlierOutputs.findPlan(getKeys().derivePlanKey(nameType, name));
    return record == null ? null : RecordCodec.decode(type, record.bytes());
  }

  /** Publishes a plan that a successor needs until the job is accepted. */
  public <N extends Record, T> void publishPlan(Class<N> nameType, N name, Class<T> type, T plan) {
    publisher.publishPlan(
        getKeys().derivePlanKey(nameType, name), 0, RecordCodec.encode(type, plan));
  }

  /** Deletes all output of earlier drivers that is neither committed nor adopted. */
  public void discardEarlierOutputs() {
    context.countReruns(RerunCauses.Cause.DRIVER_CHANGE, earlierOutputs.countOfferedTasks());
    earlierOutputs.discardOutputs();
  }

  /** Sets what the rounds are planned for, before the load enters the lineage. */
  public void setLimits(ClusterLimits limits, InputSchema schema, boolean resultRejected) {
    getKeys().setLimits(limits, schema, resultRejected);
  }

  /** Lets workers forget the records of the first {@code stageCount} stages. */
  public void setCommittedStageCount(int stageCount) {
    publisher.setCommittedStageCount(stageCount);
  }

  /** Gives the tasks of a new stage their identities, and returns those that need an attempt. */
  List<Task> submitStage(Stage stage) {
    for (Task task : stage.tasks) {
      TaskKey workKey = task.computeWorkKey();
      task.identity = workKey == null ? null : getKeys().createIdentity(task.index, workKey);
    }
    if (!stage.tasks.isEmpty() && stage.tasks.stream().allMatch(task -> task.identity != null)) {
      stage.key =
          TaskKeys.deriveStageKey(
              stage.tasks.stream().map(task -> requireNonNull(task.identity).key()).toList());
    }
    inherited.addOrphans();
    return stage.tasks.stream().filter(task -> !tryAdopt(task, true)).toList();
  }

  /**
   * Appends a finished or replayed stage to the history that later keys depend on. A finished one
   * gets the locality groups with which an earlier driver has planned the next stage.
   */
  void addStage(Stage stage) {
    TaskKey stageKey = stage.key;
    if (stageKey != null) {
      PlanRecord record = earlierOutputs.findPlan(stageKey);
      int[] groups =
          record == null
              ? stage.tasks.stream().mapToInt(Task::getLocalityGroup).toArray()
              : RecordCodec.decode(LocalityGroups.class, record.bytes()).groups();
      stage.tasks.forEach(task -> task.localityGroup = groups[task.index]);
      publisher.publishPlan(
          stageKey,
          getKeys().getFinishedStageCount(),
          RecordCodec.encode(LocalityGroups.class, new LocalityGroups(groups)));
    }
    getKeys().addStage(stage.tasks.stream().mapToLong(task -> task.getOutput().digest()).toArray());
    int offeredCount = earlierOutputs.countOfferedTasks();
    earlierOutputs.retainOffers(getKeys()::isReachable);
    // The offers of a replayed stage are committed, not discarded.
    if (stageKey != null) {
      context.countReruns(
          RerunCauses.Cause.DRIVER_CHANGE, offeredCount - earlierOutputs.countOfferedTasks());
    }
  }

  /** Returns whether an earlier driver's attempt has finished {@code task}. */
  boolean hasOffer(Task task) {
    return task.identity != null && !earlierOutputs.listOffers(task.identity.key()).isEmpty();
  }

  /** Returns what a new attempt of {@code task} takes to {@code worker}. */
  Provenance createProvenance(Task task, WorkerState worker) {
    return publisher.createProvenance(task.isAdoptable() ? task.identity : null, worker);
  }

  /** Receives the complete output that finishes {@code task}, whose record {@code holder} has. */
  void recordOutput(
      Task task, long attemptId, long runMillis, TaskOutput output, WorkerState holder) {
    TaskIdentity identity = task.identity;
    if (identity != null && task.isAdoptable()) {
      earlierOutputs.removeOffers(identity.key(), _ -> true);
      inherited.cancelOrphans(identity.key());
      publisher.publishOutput(new OutputRecord(identity, attemptId, runMillis, output), holder);
    }
  }

  /** Fetches the offered records, including those that late inventories offer for open tasks. */
  void sendRequests() {
    inherited.addOrphans();
    inherited.cancelUselessOrphans();
    if (checkedInventoryCount != earlierOutputs.getInventoryCount()) {
      checkedInventoryCount = earlierOutputs.getInventoryCount();
      for (Task task : scheduler.getActiveTasks()) {
        if (!task.isFinished() && !fetchingTasks.contains(task)) {
          var _ = tryAdopt(task, false);
        }
      }
    }
    fetcher.sendRequests();
    // A silent holder must not delay a task, which can still adopt a late reply.
    heldTasks.entrySet().stream()
        .filter(entry -> !entry.getValue().isHealthy())
        .map(Map.Entry::getKey)
        .toList()
        .forEach(
            task -> {
              heldTasks.remove(task);
              scheduler.releaseTask(task);
            });
  }

  /**
   * Returns whether {@code task} has claimed a running attempt, or an offered record is now being
   * fetched for it.
   *
   * @param held whether the scheduler has not queued the task
   */
  private boolean tryAdopt(Task task, boolean held) {
    Offer offer = chooseOffer(task);
    if ((offer == null || !earlierOutputs.areBlocksAvailable(offer))
        && inherited.claimOrphans(task)) {
      scheduler.continueTask(task);
      return true;
    }
    if (offer == null) {
      return false;
    }
    fetchingTasks.add(task);
    if (held) {
      heldTasks.put(task, offer.holder());
    }
    fetcher.fetchRecord(offer, record -> finishFetch(task, offer, record));
    return true;
  }

  /**
   * Chooses one attempt's output, because attempts cut their blocks differently. One with missing
   * blocks serves only if its stage had finished: the readers of those blocks may have finished
   * too, and otherwise the lineage reruns the task.
   */
  private @Nullable Offer chooseOffer(Task task) {
    if (task.identity == null) {
      return null;
    }
    List<Offer> offers = earlierOutputs.listOffers(task.identity.key());
    offers.forEach(
        offer ->
            task.requireSameDigest(offers.getFirst().entry().digest(), offer.entry().digest()));
    boolean stageFinished =
        task.stage.key != null && earlierOutputs.findPlan(task.stage.key) != null;
    Offer incomplete = null;
    for (Offer offer : offers) {
      if (offer.holder().isResponsive()) {
        if (earlierOutputs.areBlocksAvailable(offer)) {
          return offer;
        }
        incomplete = offer;
      }
    }
    return stageFinished ? incomplete : null;
  }

  private void finishFetch(Task task, Offer offer, @Nullable OutputRecord record) {
    boolean held = heldTasks.remove(task) != null;
    fetchingTasks.remove(task);
    if (task.isFinished() || !scheduler.getActiveTasks().contains(task)) {
      return;
    }
    TaskKey key = offer.entry().identity().key();
    if (record != null && earlierOutputs.listOffers(key).contains(offer)) {
      recordOutput(task, record.attemptId(), record.runMillis(), record.output(), offer.holder());
      scheduler.adoptOutput(task, record, offer.holder());
      return;
    }
    earlierOutputs.removeOffers(key, offer::equals);
    if (!tryAdopt(task, held) && held) {
      scheduler.releaseTask(task);
    }
  }
}
