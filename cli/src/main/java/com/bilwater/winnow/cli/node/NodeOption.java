package com.bilwater.winnow.cli.node;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a node. Each is both a flag, {@code --KEY}, and a key of the configuration file.
 */
public enum NodeOption {
  DATA_DIRECTORY(null, "DIRECTORY", null, "Where the node stores its state. Required."),
  CREDENTIALS(null, "DIRECTORY", null, "The output of 'winnow credentials create'. Required."),
  COORDINATORS(
      null,
      "HOST[:PORT],...",
      null,
      "The node ports (default: 7401) of all 1, 3 or 5 coordinators, in the same order on every"
          + " node. Required."),
  MEMORY(null, "SIZE", "256m", "The limit on the peak resident memory of the process."),
  BIND(null, "ADDRESS", "127.0.0.1", "The address to listen on. Any but loopback enables TLS."),
  TLS(null, "", "false", "Use TLS on loopback too."),
  INSECURE_PLAINTEXT(null, "", "false", "Do not encrypt traffic, even off loopback."),
  LOG_LEVEL(null, "LEVEL", "info", "error, warn, info or debug."),

  INDEX(
      NodeRole.COORDINATOR,
      "N",
      null,
      "This node's 0-based index in --coordinators. With node port P, it serves HTTP on P - 1 and"
          + " Raft on P + 1. Required."),
  MAX_INPUT_FRACTION(
      NodeRole.COORDINATOR,
      "F",
      null,
      "The largest fraction of an input that one machine may hold. It must equal the cluster's"
          + " value, which 'winnow cluster configure' changes. Required without --restore."),
  RETENTION(
      NodeRole.COORDINATOR,
      "DURATION",
      null,
      "How long finished jobs and their results are kept. Default: the cluster's, initially 7d."),
  MAX_RETAINED_JOBS(
      NodeRole.COORDINATOR,
      "N",
      null,
      "Beyond this count, the oldest results are deleted. Default: the cluster's, initially"
          + " 1000."),
  WORKER_TIMEOUT(
      NodeRole.COORDINATOR,
      "DURATION",
      null,
      "The time without a heartbeat after which a worker is down. Default: the cluster's, initially"
          + " 10s."),
  STRICT_INPUT(
      NodeRole.COORDINATOR,
      "BOOLEAN",
      null,
      "Whether every job needs --input-version, --columns and, for text, --header. Default: the"
          + " cluster's, initially false."),
  INPUT_REPLICAS(
      NodeRole.COORDINATOR,
      "2|3",
      null,
      "The machines that store every job's input before it is accepted. Default: the cluster's,"
          + " initially 2."),
  RESTORE(
      NodeRole.COORDINATOR,
      "FILE",
      null,
      "Start from the output of 'winnow cluster backup'. Every coordinator's data directory must be"
          + " empty."),

  ID(
      NodeRole.WORKER,
      "ID",
      null,
      "A unique id that is stable across restarts. Default: the host name."),
  MACHINE_ID(NodeRole.WORKER, "ID", null, "The failure domain. Default: the host name."),
  RACK(NodeRole.WORKER, "NAME", null, "Replicas are placed in different racks."),
  ZONE(
      NodeRole.WORKER,
      "NAME",
      null,
      "A failure domain above racks. With several, jobs survive the loss of any one."),
  ADVERTISE(
      NodeRole.WORKER,
      "HOST",
      null,
      "The host at which others reach this node. Default: --bind, or the host name if that is a"
          + " wildcard."),
  PORT(NodeRole.WORKER, "PORT", "0", "The port for other nodes; 0 selects a free one."),
  HTTP_PORT(
      NodeRole.WORKER,
      "PORT",
      "0",
      "The port for uploads, downloads and metrics; 0 selects a free one."),
  CORES(
      NodeRole.WORKER,
      "N",
      null,
      "The tasks that compute at once. Default: the cores that --memory can keep busy."),
  MAX_DISK(NodeRole.WORKER, "SIZE", null, "The limit on stored blocks. Default: the whole disk."),
  INPUT_ROOTS(
      NodeRole.WORKER,
      "ROOT,...",
      null,
      "The directories and s3:// prefixes that jobs may read. Default: none, so clients upload."),
  OUTPUT_ROOTS(
      NodeRole.WORKER,
      "ROOT,...",
      null,
      "The s3:// prefixes under which jobs may write their results. Default: none."),
  WAIT_TIMEOUT(
      NodeRole.WORKER,
      "DURATION",
      "5m",
      "How long a job may wait for a replica, a worker or an upload before it fails."),
  WARM_UP(
      NodeRole.WORKER,
      "",
      "true",
      "Compile the hot paths before registering, at the first start with a data directory.");

  /** Null for an option of both roles. */
  private final @Nullable NodeRole role;

  /** Empty for a boolean. */
  final String valueLabel;

  final @Nullable String defaultValue;
  final String description;

  NodeOption(
      @Nullable NodeRole role,
      String valueLabel,
      @Nullable String defaultValue,
      String description) {
    this.role = role;
    this.valueLabel = valueLabel;
    this.defaultValue = defaultValue;
    this.description = description;
  }

  public String getKey() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  static List<NodeOption> listOptions(NodeRole role) {
    return Arrays.stream(values())
        .filter(option -> option.role == null || option.role == role)
        .toList();
  }
}
