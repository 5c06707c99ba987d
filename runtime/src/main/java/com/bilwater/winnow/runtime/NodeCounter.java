package com.bilwater.winnow.runtime;

import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What a node has done since its start, for {@code /metrics}. Nodes that share a production process
 * share the counts; each node of a simulation has its own.
 *
 * <p>A label is a class name or an enum constant, so the code bounds the number of series.
 */
@SuppressWarnings("ImmutableEnumChecker")
public enum NodeCounter {
  TRANSPORT_SENT_BYTES("", "Bytes sent to other nodes, without TLS and TCP framing."),
  TRANSPORT_SENT_MESSAGES("", "Messages, replies, and writes of streams sent to other nodes."),
  TRANSPORT_RECEIVED_BYTES("", "Bytes received from other nodes, without TLS and TCP framing."),
  TRANSPORT_RECEIVED_MESSAGES(
      "", "Messages, replies, and writes of streams received from other nodes."),
  TRANSPORT_DROPPED_MESSAGES("", "Messages and requests dropped because a queue was full."),
  TRANSPORT_HANDSHAKES("", "Authenticated connections, opened or accepted."),
  TRANSPORT_OPENED_CONNECTIONS("", "TCP connections opened to other nodes."),
  TRANSPORT_ACCEPTED_CONNECTIONS("", "TCP connections accepted on the node port."),
  TRANSPORT_PEERS("", "Distinct addresses that this node has connected to."),
  SENT_REQUESTS("type", "Requests sent, including those inside other requests."),
  HANDLED_REQUESTS("type", "Requests received, including those inside other requests."),
  CREATED_BLOCK_FILES("", "Block files created."),
  DELETED_BLOCK_FILES("", "Block files deleted from the block directory."),
  FSYNCS("purpose", "Calls of fsync and fdatasync, except the replicated log's appends."),
  DRIVER_STARTS("", "Job drivers started."),
  STARTED_ATTEMPTS("work", "Attempts that began to run.");

  private static final String NO_LABEL = "";

  private final String labelName;
  private final String description;
  private final NodeLocal<Map<String, AtomicLong>> countsByLabel =
      new NodeLocal<>(ConcurrentHashMap::new);

  NodeCounter(String labelName, String description) {
    this.labelName = labelName;
    this.description = description;
  }

  /** Returns the name of the label, which is empty if the counter has none. */
  public String getLabelName() {
    return labelName;
  }

  public String getDescription() {
    return description;
  }

  /** Adds to a counter without a label. */
  public void addCount(long count) {
    getSeries(NO_LABEL).addAndGet(count);
  }

  /** Adds 1 under the simple name of {@code label}. */
  public void incrementCount(Class<?> label) {
    getSeries(label.getSimpleName()).incrementAndGet();
  }

  /** Adds 1 under the name of {@code label}. */
  public void incrementCount(Enum<?> label) {
    getSeries(label.name()).incrementAndGet();
  }

  /** Returns the sum over all labels. */
  public long getTotal() {
    return countsByLabel.getValue().values().stream().mapToLong(AtomicLong::get).sum();
  }

  /** Returns the count of each label that has occurred. */
  public SortedMap<String, Long> getCountsByLabel() {
    SortedMap<String, Long> counts = new TreeMap<>();
    countsByLabel.getValue().forEach((label, count) -> counts.put(label, count.get()));
    return counts;
  }

  private AtomicLong getSeries(String label) {
    Map<String, AtomicLong> counts = countsByLabel.getValue();
    AtomicLong count = counts.get(label);
    return count != null ? count : counts.computeIfAbsent(label, _ -> new AtomicLong());
  }
}
