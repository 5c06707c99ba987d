package com.bilwater.winnow.protocol.api;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/workers/drain}, {@code /undrain} and {@code /remove}, which return a
 * {@link ClusterStatus} of the selected workers. Exactly one component is set.
 */
public record WorkerSelector(
    @Nullable String workerId, @Nullable String rack, @Nullable String zone) {
  /** Selects a worker or a rack. */
  public WorkerSelector(@Nullable String workerId, @Nullable String rack) {
    this(workerId, rack, null);
  }

  /** Returns whether exactly one component is set, and is not empty. */
  public boolean isValid() {
    List<String> names = Stream.of(workerId, rack, zone).filter(Objects::nonNull).toList();
    return names.size() == 1 && !names.getFirst().isEmpty();
  }

  public boolean matchesWorker(ClusterStatus.Node worker) {
    return worker.id().equals(workerId) || worker.rack().equals(rack) || worker.zone().equals(zone);
  }

  /** Returns the component that is set, such as {@code zone 'east'}. */
  public String describeSelection() {
    if (workerId != null) {
      return "id '" + workerId + "'";
    }
    return rack != null ? "rack '" + rack + "'" : "zone '" + zone + "'";
  }
}
