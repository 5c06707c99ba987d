package com.bilwater.winnow.server.simulation;

import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.protocol.api.UploadChunk;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import java.net.URI;
import java.util.List;
import java.util.function.Consumer;

/**
 * Submits one job until a leader has logged it, and uploads the chunks that its driver asks for.
 */
final class SimulatedClient {
  private static final long POLL_MILLIS = 100;

  private final SimulatedCluster cluster;
  private final SimulatedJob job;

  SimulatedClient(SimulatedCluster cluster, SimulatedJob job) {
    this.cluster = cluster;
    this.job = job;
  }

  void pollJob() {
    JobEntry entry = cluster.catalog.findJobByRequestId(job.spec.name());
    if (entry != null && entry.getState() != JobState.LOADING) {
      return;
    }
    cluster.loop.scheduleAction(POLL_MILLIS, this::pollJob);
    SimulatedLeader coordinator = cluster.coordinator;
    if (!coordinator.isAlive() || coordinator.isPaused()) {
      return;
    }
    if (entry == null) {
      coordinator.leader.submitJob(
          new SubmitRequest(job.spec.name(), job.spec, job.offer), _ -> {});
    } else if (job.input.location == SimulatedInput.Location.CLIENT
        && entry.driver().host() != null) {
      String driverAddress = entry.driver().host().workerId();
      listUploads(
          coordinator,
          driverAddress,
          entry.getLease(),
          chunks -> chunks.forEach(chunk -> uploadChunk(driverAddress, entry.getLease(), chunk)));
    }
  }

  private static void listUploads(
      SimulatedProcess caller,
      String driverAddress,
      JobLease lease,
      Consumer<List<UploadChunk>> onChunks) {
    caller.callNode(
        driverAddress,
        new DriverMessage.ListUploads(lease, caller instanceof SimulatedLeader),
        5000,
        reply -> {
          if (reply instanceof DriverMessage.PendingUploads pending) {
            onChunks.accept(pending.chunks());
          }
        });
  }

  private void uploadChunk(String driverAddress, JobLease lease, UploadChunk chunk) {
    URI url = URI.create(chunk.url());
    long blockId = Long.parseLong(url.getPath().substring(url.getPath().lastIndexOf('/') + 1));
    RecordRange rows = job.input.getChunkRows(chunk);
    job.defineBlock(new BlockInfo(blockId, 0, chunk.length(), false), rows, rows.recordCount());
    SimulatedWorker worker = cluster.getWorker(url.getHost());
    Message confirmation = new DriverMessage.UploadStored(lease, blockId, chunk.length());
    Consumer<Message> onWritten =
        reply -> {
          if (reply instanceof Message.Ack) {
            worker.callNode(driverAddress, confirmation, 5000, _ -> {});
          }
        };
    worker.runAction(
        () ->
            listUploads(
                worker,
                driverAddress,
                lease,
                chunks -> {
                  try {
                    if (chunks.contains(chunk)) {
                      worker.storage.writeBlock(lease, blockId, onWritten);
                    }
                  } catch (WinnowException rejection) {
                    cluster.loop.logEvent("upload fails with", rejection.getReason());
                  }
                }));
  }
}
