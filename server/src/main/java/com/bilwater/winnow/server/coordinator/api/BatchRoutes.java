package com.bilwater.winnow.server.coordinator.api;

import static com.bilwater.winnow.core.error.ParameterChecks.requireValid;

import com.bilwater.winnow.protocol.api.BatchList;
import com.bilwater.winnow.protocol.api.BatchRun;
import com.bilwater.winnow.protocol.api.BatchSelector;
import com.bilwater.winnow.protocol.api.RandomIds;
import com.bilwater.winnow.server.coordinator.catalog.BatchTable;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.leader.Leader;
import com.bilwater.winnow.server.coordinator.service.CoordinatorService;
import com.bilwater.winnow.server.http.HttpCall;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The requests that declare, inspect and cancel batches. Every answer is linearizable. */
record BatchRoutes(CoordinatorService service) {
  void listBatches(HttpCall call) throws IOException {
    JsonBodies.sendListing(
        call,
        () -> new BatchList(service.readLinearizable(Leader::listBatches)),
        list -> list.batches().size());
  }

  void startBatch(HttpCall call) throws IOException {
    JsonBodies.processStrictBody(call, BatchRun.class, this::commitBatch);
    call.sendText(204, "");
  }

  private void commitBatch(BatchRun run) {
    requirePresent("batch_id", run.batchId());
    requirePresent("run_id", run.runId());
    requirePresent("job_names", run.jobNames());
    service.commitChange((leader, onApplied) -> leader.startBatch(run, onApplied));
  }

  void cancelBatch(HttpCall call) throws IOException {
    BatchSelector selector = JsonBodies.readStrictBody(call, BatchSelector.class);
    String batchId = selector.batchId();
    String cancellationId =
        Objects.requireNonNullElseGet(selector.cancellationId(), RandomIds::createId);
    requirePresent("batch_id", batchId);
    if (service.readLinearizable(leader -> leader.getCatalog().hasBatch(batchId))) {
      service.commitRecord(
          new CatalogRecord.CancelBatch(batchId, BatchTable.hashName(cancellationId)));
    }
    call.sendText(204, "");
  }

  private static void requirePresent(String memberName, @Nullable Object value) {
    requireValid(value != null, memberName, "absent", "present");
  }
}
