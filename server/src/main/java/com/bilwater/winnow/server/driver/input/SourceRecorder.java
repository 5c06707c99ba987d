package com.bilwater.winnow.server.driver.input;

import com.bilwater.winnow.protocol.api.UploadOffer;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.FileSetDigest;
import com.bilwater.winnow.protocol.message.SourceIdentity;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Logs the identity of each input of one load as soon as it is listed. */
public final class SourceRecorder {
  private final DriverContext context;
  private final UploadOffer offer;
  private @Nullable SourceIdentity mainSource;
  private @Nullable SourceIdentity sideSource;
  private boolean pending;

  public SourceRecorder(DriverContext context, UploadOffer offer) {
    this.context = context;
    this.offer = offer;
  }

  /** Returns whether the log has the finished listings of both loaders, and otherwise adds them. */
  public boolean ensureRecorded(SourceLoader mainLoader, @Nullable SourceLoader sideLoader) {
    if (pending) {
      return false;
    }
    boolean mainAdded = mainSource == null && mainLoader.isListed();
    boolean sideAdded = sideSource == null && sideLoader != null && sideLoader.isListed();
    if (mainAdded) {
      mainSource = identifySource(mainLoader, offer.changeTimeSum());
    }
    if (sideAdded && sideLoader != null) {
      sideSource = identifySource(sideLoader, offer.sideChangeTimeSum());
    }
    if (mainSource != null && (mainAdded || sideAdded)) {
      pending = true;
      context.commitEntry(
          new CatalogMessage.RecordSources(context.lease, mainSource, sideSource),
          () -> {
            pending = false;
            context.requestAdvance();
          });
    }
    return !pending;
  }

  private static SourceIdentity identifySource(
      SourceLoader loader, @Nullable Long offeredChangeTimeSum) {
    SourceSet sources = loader.getSources();
    if (sources.upload() != null) {
      return SourceIdentity.ofSingleListing(
          FileSetDigest.ofOffer(sources.getFiles(), offeredChangeTimeSum), true);
    }
    if (sources.parts().getFirst().holders().isEmpty()) {
      return SourceIdentity.ofSingleListing(FileSetDigest.ofFiles(sources.getFiles()), false);
    }
    return identifyWorkerParts(sources.parts(), loader.getLocator().getSkippedWorkers());
  }

  private static SourceIdentity identifyWorkerParts(
      List<SourcePart> parts, List<WorkerState> skippedWorkers) {
    Map<String, FileSetDigest> digestsByWorkerId = new TreeMap<>();
    int minCopyCount = Integer.MAX_VALUE;
    for (SourcePart part : parts) {
      minCopyCount = Math.min(minCopyCount, part.holders().size());
      for (WorkerState holder : part.holders()) {
        digestsByWorkerId.merge(
            holder.getInfo().id(),
            FileSetDigest.ofFile(part.getFile(holder)),
            FileSetDigest::addFiles);
      }
    }
    Set<String> skippedIds =
        skippedWorkers.stream()
            .map(worker -> worker.getInfo().id())
            .filter(workerId -> !digestsByWorkerId.containsKey(workerId))
            .collect(Collectors.toCollection(TreeSet::new));
    return new SourceIdentity(
        digestsByWorkerId.entrySet().stream()
            .map(entry -> new SourceIdentity.Listing(entry.getKey(), entry.getValue()))
            .toList(),
        false,
        minCopyCount,
        skippedIds);
  }
}
