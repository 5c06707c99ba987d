package com.bilwater.winnow.server.driver.input;

import com.bilwater.winnow.protocol.api.UploadOffer;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.FileSetDigest;
import com.bilwater.winnow.protocol.message.SourceIdentity;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Keeps the identity of each input of one load, as it was listed. */
public final class SourceIdentifier {
  private final UploadOffer offer;
  private @Nullable SourceIdentity mainSource;
  private final Map<String, SourceIdentity> sideSources = new TreeMap<>();

  public SourceIdentifier(UploadOffer offer) {
    this.offer = offer;
  }

  /** Adds the listings that have finished since the last call. */
  public void addListings(SourceLoader mainLoader, Map<String, SourceLoader> sideLoaders) {
    if (mainSource == null && mainLoader.isListed()) {
      mainSource = identifySource(mainLoader, offer.changeTimeSum());
    }
    sideLoaders.forEach(
        (name, loader) -> {
          if (loader.isListed()) {
            sideSources.computeIfAbsent(
                name, _ -> identifySource(loader, offer.getSideOffer(name).changeTimeSum()));
          }
        });
  }

  public DriverMessage.ListedSources getSources() {
    return new DriverMessage.ListedSources(mainSource, new TreeMap<>(sideSources));
  }

  private static SourceIdentity identifySource(
      SourceLoader loader, @Nullable Long offeredChangeTimeSum) {
    SourceSet sources = loader.getLocator().getListedSources();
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
