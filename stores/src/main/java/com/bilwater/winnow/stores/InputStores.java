package com.bilwater.winnow.stores;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.job.WorkerPartMode;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.stores.listing.LocalInputFiles;
import com.bilwater.winnow.stores.listing.MarkerFile;
import com.bilwater.winnow.stores.local.LocalFileSource;
import com.bilwater.winnow.stores.local.LocalInputStore;
import com.bilwater.winnow.stores.s3.S3Credentials;
import com.bilwater.winnow.stores.s3.S3InputStore;
import com.bilwater.winnow.stores.s3.S3Location;
import com.bilwater.winnow.stores.s3.S3Settings;
import com.bilwater.winnow.stores.source.ByteSource;
import com.bilwater.winnow.stores.source.InputErrors;
import com.bilwater.winnow.stores.source.InputStore;
import com.bilwater.winnow.stores.source.MetadataStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Routes each location to its store, and allows only the locations under the input roots. */
public final class InputStores implements InputStore {
  private final LocalInputStore localStore;
  private final S3InputStore s3Store;

  /**
   * Creates the stores.
   *
   * @param roots directories, and {@code s3://BUCKET/PREFIX} locations
   * @param credentialFiles files that are refused even under a root
   * @param environment the process environment, which has the S3 endpoint and credentials
   */
  public InputStores(
      List<String> roots, List<Path> credentialFiles, Map<String, String> environment) {
    localStore =
        new LocalInputStore(
            roots.stream()
                .filter(root -> !root.startsWith(S3Location.SCHEME))
                .map(NodeRuntime::parsePath)
                .toList(),
            Stream.concat(credentialFiles.stream(), S3Credentials.findFile(environment).stream())
                .toList());
    s3Store =
        new S3InputStore(
            roots.stream().filter(root -> root.startsWith(S3Location.SCHEME)).toList(),
            environment);
  }

  /** Returns stores without roots, for commands that run with the user's own permissions. */
  public static InputStores createUnrestricted(Map<String, String> environment) {
    return new InputStores(List.of("/", S3Location.SCHEME), List.of(), environment);
  }

  /**
   * Returns whether {@code environment} names an S3 region or endpoint, without which S3 is off.
   */
  public static boolean isS3Configured(Map<String, String> environment) {
    return S3Settings.hasAddress(environment);
  }

  @Override
  public List<InputFile> listFiles(String location, long maxListingBytes) {
    InputStore store = getStore(location);
    if (!location.startsWith(WorkerPartMode.SCHEME)) {
      return store.listFiles(location, maxListingBytes);
    }
    String path = location.substring(WorkerPartMode.SCHEME.length());
    try {
      return store.listFiles(path, maxListingBytes).stream()
          .map(LocalFileSource::addInode)
          .toList();
    } catch (WinnowException failure) {
      // Only here does an absent input count as no parts.
      if (failure.getCode() == ErrorCode.INPUT_NOT_FOUND) {
        LocalInputFiles.requireNoDanglingLink(NodeRuntime.parsePath(path));
      }
      throw failure;
    }
  }

  @Override
  public MarkerFile requireMarker(String location, boolean partsCompared) {
    return getStore(location)
        .requireMarker(location.replaceFirst("^" + WorkerPartMode.SCHEME, ""), partsCompared);
  }

  /** Returns the files that a seal lists, for a directory or an S3 prefix that ends in a slash. */
  public List<InputFile> listSealedFiles(String directory) {
    return directory.startsWith(S3Location.SCHEME)
        ? s3Store.listSealedFiles(directory)
        : LocalInputFiles.listSealedFiles(NodeRuntime.parsePath(directory));
  }

  @Override
  public MetadataStore getMetadataStore(String location) {
    return location.startsWith(WorkerPartMode.SCHEME)
        ? InputStore.super.getMetadataStore(location)
        : getStore(location).getMetadataStore(location);
  }

  @Override
  public ByteSource openFile(InputFile file) throws IOException {
    return getStore(file.location()).openFile(file);
  }

  private InputStore getStore(String location) {
    if (location.startsWith(S3Location.SCHEME)) {
      return s3Store;
    }
    if (!location.startsWith("/")
        && !location.startsWith(WorkerPartMode.SCHEME + "/")
        && location.contains("://")) {
      throw InputErrors.createInvalidParameter(
          "Input %s must be a path, s3://BUCKET/KEY or worker:///PATH".formatted(location));
    }
    return localStore;
  }
}
