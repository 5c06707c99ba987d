package com.bilwater.winnow.server.driver.input;

import com.bilwater.winnow.core.input.TableSnapshot;
import com.bilwater.winnow.protocol.api.UploadOffer;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.FileSetDigest;
import com.bilwater.winnow.protocol.message.SourceIdentity;
import java.util.Map;
import java.util.TreeMap;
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
      mainSource = identifySource(mainLoader, offer.changeTimeSum(), offer.selection());
    }
    sideLoaders.forEach(
        (name, loader) -> {
          if (loader.isListed()) {
            sideSources.computeIfAbsent(
                name, _ -> identifySource(loader, offer.getSideOffer(name).changeTimeSum(), null));
          }
        });
  }

  public DriverMessage.ListedSources getSources() {
    return new DriverMessage.ListedSources(mainSource, new TreeMap<>(sideSources));
  }

  private static SourceIdentity identifySource(
      SourceLoader loader,
      @Nullable Long offeredChangeTimeSum,
      UploadOffer.@Nullable Selection selection) {
    SourceSet sources = loader.getLocator().getListedSources();
    if (sources.upload() != null) {
      SourceIdentity uploaded =
          SourceIdentity.ofSingleListing(
              FileSetDigest.ofOffer(sources.getFiles(), offeredChangeTimeSum), true, 0);
      return selection == null
          ? uploaded
          : uploaded.withSelectedDigest(
              FileSetDigest.ofOffer(loader.getSources().getFiles(), selection.changeTimeSum()));
    }
    SourceIdentity identity = loader.getLocator().findWorkerPartIdentity();
    if (identity != null) {
      return identity;
    }
    SourceIdentity shared =
        SourceIdentity.ofSingleListing(
            FileSetDigest.ofFiles(sources.getFiles()),
            false,
            TableSnapshot.computeSchemaDigest(loader.getLocator().getTable()));
    return loader.getLocator().getTable() != null
            || loader.getLocator().getSelection().conditions().isEmpty()
        ? shared
        : shared.withSelectedDigest(FileSetDigest.ofFiles(loader.getSources().getFiles()));
  }
}
