package com.bilwater.winnow.formats.source;

import com.bilwater.winnow.core.job.InputFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Routes each location to its store, and allows only the locations under the input roots. */
public final class InputStores implements InputStore {
  private static final String WORKER_SCHEME = "worker://";

  private final LocalInputStore localStore;

  /**
   * Creates the stores.
   *
   * @param roots directories, and {@code s3://BUCKET/PREFIX} locations
   * @param environment the process environment, which has the S3 endpoint and credentials
   */
  public InputStores(List<String> roots, Map<String, String> environment) {
    localStore =
        new LocalInputStore(
            roots.stream().filter(root -> !root.startsWith("s3://")).map(Path::of).toList());
  }

  /** Returns stores without roots, for commands that run with the user's own permissions. */
  public static InputStores createUnrestricted(Map<String, String> environment) {
    return new InputStores(List.of("/", "s3://"), environment);
  }

  @Override
  public List<InputFile> listFiles(String location) {
    return localStore.listFiles(
        location.startsWith(WORKER_SCHEME) ? location.substring(WORKER_SCHEME.length()) : location);
  }

  @Override
  public ByteSource openFile(InputFile file) throws IOException {
    return localStore.openFile(file);
  }
}
