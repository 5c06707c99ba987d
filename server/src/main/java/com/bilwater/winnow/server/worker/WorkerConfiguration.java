package com.bilwater.winnow.server.worker;

import com.bilwater.winnow.server.worker.memory.MemoryBudget;
import com.bilwater.winnow.stores.InputStores;
import com.bilwater.winnow.stores.s3.S3Location;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The settings of one worker process.
 *
 * @param id stable across restarts and unique in the cluster
 * @param coordinatorAddresses the "host:port" of each coordinator's node transport
 * @param advertisedHost the host at which other nodes and clients reach this worker
 * @param port the port of the node transport; 0 selects a free one
 * @param httpPort the port for uploads, downloads and metrics; 0 selects a free one
 * @param rack empty if not configured
 * @param zone empty if not configured
 * @param memoryBytes the limit on the process's peak resident memory; see {@link MemoryBudget}
 * @param coreCount the number of tasks that compute at once
 * @param maxDiskBytes the limit on stored blocks; {@link Long#MAX_VALUE} allows the whole disk
 * @param inputRoots the directories and {@code s3://} prefixes under which jobs may read
 * @param outputRoots the {@code s3://} prefixes under which jobs may write
 * @param environment the variables that configure object store access, such as {@code AWS_REGION}
 * @param warmUpEnabled whether to compile the hot paths on generated data before registering
 * @param waitTimeout how long a job that this worker drives waits without progress before it fails
 */
public record WorkerConfiguration(
    String id,
    Path dataDirectory,
    Path credentialsDirectory,
    List<String> coordinatorAddresses,
    String bindHost,
    String advertisedHost,
    int port,
    int httpPort,
    boolean tlsEnabled,
    String machineId,
    String rack,
    String zone,
    long memoryBytes,
    int coreCount,
    long maxDiskBytes,
    List<String> inputRoots,
    List<String> outputRoots,
    Map<String, String> environment,
    boolean warmUpEnabled,
    Duration waitTimeout) {
  /** The classes, compiled code and connections of the S3 client; see journal/worker-memory.md. */
  private static final long S3_CLIENT_MEBIBYTES = 8;

  /** Divides {@code memoryBytes}, less the S3 client's share if this worker can use S3. */
  public MemoryBudget createMemoryBudget() {
    boolean s3Enabled =
        InputStores.isS3Configured(environment)
            && Stream.concat(inputRoots.stream(), outputRoots.stream())
                .anyMatch(root -> root.startsWith(S3Location.SCHEME));
    return MemoryBudget.create(
        memoryBytes, coreCount, tlsEnabled, s3Enabled ? S3_CLIENT_MEBIBYTES : 0);
  }

  /** Omits {@code environment}, which holds secrets. */
  @Override
  public String toString() {
    return "WorkerConfiguration[id=" + id + ", dataDirectory=" + dataDirectory + "]";
  }
}
