package com.bilwater.winnow.protocol.message;

import com.bilwater.winnow.core.error.Reason;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lists the parts of {@code worker://} inputs, with one message per worker for many jobs. */
@SuppressWarnings("ArrayRecordComponent")
public sealed interface ListingMessage extends Message {
  /**
   * One listing by one driver. A worker answers it only with files that it has listed after it
   * received this query.
   */
  record Query(Holder driver, JobLease lease, long queryId, TaskWork.ListInput work) {}

  /**
   * A call to the lister, which adds {@code query} to its next {@link ListLocations}.
   *
   * @param quietMillis how long the lister should wait for the queries of other drivers
   */
  record RequestListing(Query query, int quietMillis) implements ListingMessage {}

  /** One-way, to every worker, which reports a {@link WorkerListing} to each query's driver. */
  record ListLocations(List<Query> queries) implements ListingMessage {}

  /** A driver's direct call for a {@link WorkerListing} of at most {@code maxByteCount}. */
  record FetchListing(Query query, int maxByteCount) implements ListingMessage {}

  /**
   * One worker's answer to a query. Without {@code listing} and {@code failure} it says nothing
   * about the parts: the listing is still running if {@code byteCount} is 0, and otherwise too
   * large for this message.
   *
   * @param listing an encoded {@link FileListing} of {@code byteCount} bytes
   */
  record WorkerListing(
      JobLease lease,
      long queryId,
      String workerId,
      long incarnation,
      int byteCount,
      byte @Nullable [] listing,
      @Nullable Reason failure)
      implements DriverMessage.Report {}
}
