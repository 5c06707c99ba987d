package com.bilwater.winnow.cli.cluster;

import com.bilwater.winnow.cli.console.OutputOptions;
import com.bilwater.winnow.cli.node.CoordinatorAddress;
import com.bilwater.winnow.client.download.AtomicFile;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.api.ApiJson;
import com.google.gson.JsonParseException;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** The files of a local cluster. */
record ClusterDirectory(Path path) {
  private static final int FORMAT_VERSION = 1;

  /** The contents of {@code cluster.json}. */
  record Descriptor(int version, ClusterSettings settings, List<CoordinatorAddress> coordinators) {
    List<URI> getCoordinatorUrls() {
      return coordinators.stream()
          .map(address -> URI.create(address.getUrl(settings.tls())))
          .toList();
    }
  }

  Path getCredentialsDirectory() {
    return path.resolve("credentials");
  }

  private Path getDescriptorFile() {
    return path.resolve("cluster.json");
  }

  boolean hasCluster() {
    return Files.exists(getDescriptorFile());
  }

  Descriptor readDescriptor() throws IOException {
    if (!hasCluster()) {
      throw new WinnowException(
          ErrorCode.CLUSTER_UNAVAILABLE,
          "%s is not a cluster directory; create one with 'winnow cluster up %s'"
              .formatted(path, path));
    }
    try {
      Descriptor descriptor =
          ApiJson.GSON.fromJson(Files.readString(getDescriptorFile()), Descriptor.class);
      if (descriptor == null || descriptor.version() != FORMAT_VERSION) {
        throw new IOException(
            getDescriptorFile() + " does not have format version " + FORMAT_VERSION);
      }
      return descriptor;
    } catch (JsonParseException e) {
      throw new IOException(getDescriptorFile() + " is malformed: " + e.getMessage(), e);
    }
  }

  void writeDescriptor(ClusterSettings settings, List<CoordinatorAddress> coordinators)
      throws IOException {
    AtomicFile.writeString(
        getDescriptorFile(),
        OutputOptions.formatJson(new Descriptor(FORMAT_VERSION, settings, coordinators)) + "\n");
  }

  /** Excludes other processes from starting or stopping nodes until the channel is closed. */
  FileChannel acquireLock() throws IOException {
    FileChannel channel =
        FileChannel.open(
            path.resolve("cluster.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    channel.lock();
    return channel;
  }
}
