package com.bilwater.winnow.server.coordinator.fleet;

import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import com.bilwater.winnow.server.coordinator.catalog.WorkerTable;
import com.bilwater.winnow.server.coordinator.term.RecordAppender;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs registrations in batches, one batch at a time. With one entry per request, the retries of a
 * fleet that starts at once arrive faster than the log commits them.
 */
public final class RegistrationQueue {
  private static final Logger LOG = LoggerFactory.getLogger(RegistrationQueue.class);
  private static final int MAX_BATCH_SIZE = 1_000;

  private final WorkerTable workers;
  private final RecordAppender appender;
  private final Map<MembershipMessage.RegisterWorker, List<Consumer<@Nullable Reason>>>
      callbacksByRegistration = new LinkedHashMap<>();
  private boolean appending;

  public RegistrationQueue(WorkerTable workers, RecordAppender appender) {
    this.workers = workers;
    this.appender = appender;
  }

  public void registerWorker(
      MembershipMessage.RegisterWorker registration, Consumer<@Nullable Reason> onApplied) {
    WorkerEntry known = workers.findWorker(registration.worker().id());
    if (known != null && !known.down() && known.hasRegistered(registration.worker())) {
      onApplied.accept(null);
      return;
    }
    callbacksByRegistration.computeIfAbsent(registration, _ -> new ArrayList<>()).add(onApplied);
    appendNextBatch();
  }

  private void appendNextBatch() {
    if (appending || callbacksByRegistration.isEmpty()) {
      return;
    }
    appending = true;
    List<MembershipMessage.RegisterWorker> batch =
        callbacksByRegistration.keySet().stream().limit(MAX_BATCH_SIZE).toList();
    LOG.info(
        "Registering workers {}",
        batch.stream().map(registration -> registration.worker().id()).toList());
    appender.appendRecord(
        new CatalogRecord.AddWorkers(batch),
        rejection -> {
          appending = false;
          batch.forEach(
              registration ->
                  Objects.requireNonNull(callbacksByRegistration.remove(registration))
                      .forEach(callback -> callback.accept(rejection)));
          appendNextBatch();
        });
  }
}
