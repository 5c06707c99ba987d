package com.bilwater.winnow.stores.s3;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.stores.listing.InputPattern;
import com.bilwater.winnow.stores.s3.S3Listing.Query;
import com.bilwater.winnow.stores.source.InputErrors;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Passes the objects under a prefix to a pattern, once each, with concurrent requests. Only the
 * calling thread uses the pattern. See journal/s3-listing.md.
 *
 * <p>A prefix is listed without a delimiter, which costs the fewest requests. If it exceeds a page
 * and that page has few selected subdirectories, those are listed separately and the others are
 * pruned. Otherwise the remaining keys are divided into ranges.
 */
final class S3Scanner {
  private static final int KEYS_PER_PAGE = 1000;
  private static final int MAX_KEY_COUNT = 1_000_000;
  private static final int MAX_REQUEST_COUNT = 30_000;

  /** Each subdirectory costs a request, so with more of them on a page, paging is cheaper. */
  private static final int MAX_SUBDIRECTORIES_PER_PAGE = 8;

  /** A shorter page shows too little of the names. */
  private static final int MIN_SAMPLE_KEY_COUNT = 100;

  /** A response and its objects take about 1 MiB of heap. */
  private static final int MAX_CONCURRENT_REQUESTS =
      Math.clamp(Runtime.getRuntime().maxMemory() >> 23, 2, 32);

  /** The order of S3's keys. */
  private static final Comparator<String> KEY_ORDER =
      Comparator.comparing(key -> key.getBytes(StandardCharsets.UTF_8), Arrays::compareUnsigned);

  private record Request(Query query, Consumer<S3Listing> pageConsumer) {}

  private final S3Client client;
  private final InputPattern pattern;
  private final String prefix;
  private final Deque<Request> unsentRequests = new ArrayDeque<>();
  private final BlockingQueue<Runnable> completions = new LinkedBlockingQueue<>();
  private int pendingCount;
  private int requestCount;
  private int keyCount;

  /** Whether the server honors {@code start-after}; null until that matters. */
  private @Nullable Boolean rangesSupported;

  S3Scanner(S3Client client, InputPattern pattern, String prefix) {
    this.client = client;
    this.pattern = pattern;
    this.prefix = prefix;
  }

  /** Returns whether one request found all objects. */
  boolean scanObjects() {
    listPrefix(prefix);
    while (pendingCount > 0 || !unsentRequests.isEmpty()) {
      for (; pendingCount < MAX_CONCURRENT_REQUESTS && !unsentRequests.isEmpty(); pendingCount++) {
        Request request = unsentRequests.remove();
        Thread.startVirtualThread(() -> completions.add(runRequest(request)));
      }
      try {
        completions.take().run();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new WinnowException(ErrorCode.CANCELLED, "The listing was interrupted", e);
      }
      pendingCount--;
    }
    return requestCount == 1;
  }

  /** Returns what the scanning thread does with the outcome. */
  private Runnable runRequest(Request request) {
    try {
      S3Listing page = S3Listing.requestPage(client, request.query());
      return () -> request.pageConsumer().accept(page);
    } catch (RuntimeException | Error e) {
      return () -> {
        throw e;
      };
    }
  }

  private void addRequest(Query query, Consumer<S3Listing> pageConsumer) {
    if (++requestCount > MAX_REQUEST_COUNT) {
      throw createLimitError(MAX_REQUEST_COUNT + " requests");
    }
    unsentRequests.add(new Request(query, pageConsumer));
  }

  private void addObject(InputFile file, Instant modificationTime) {
    if (++keyCount > MAX_KEY_COUNT) {
      throw createLimitError(MAX_KEY_COUNT + " objects");
    }
    pattern.addObject(file, modificationTime);
  }

  private WinnowException createLimitError(String limit) {
    return InputErrors.createLimitExceeded(
        prefix, "the listing exceeds %s; pass a longer prefix".formatted(limit));
  }

  private void listPrefix(String location) {
    Query query = new Query(location, KEYS_PER_PAGE, "", "", "");
    addRequest(
        query,
        page -> {
          if (hasFewSubdirectories(location, page) && requestCount < MAX_REQUEST_COUNT / 3) {
            listDirectory(new Query(location, KEYS_PER_PAGE, "/", "", ""));
          } else {
            addRangePage(query, "", page);
          }
        });
  }

  /** Returns whether a first page is mostly in subdirectories, of which few are selected. */
  private boolean hasFewSubdirectories(String location, S3Listing page) {
    if (page.isLast()) {
      return false;
    }
    List<String> directories =
        page.streamLocations()
            .map(object -> object.substring(0, object.indexOf('/', location.length()) + 1))
            .filter(directory -> !directory.isEmpty())
            .toList();
    return directories.size() >= Math.max(MIN_SAMPLE_KEY_COUNT, page.objects().size() / 2)
        && directories.stream().distinct().filter(pattern::canSelectBelow).count()
            <= MAX_SUBDIRECTORIES_PER_PAGE;
  }

  private void listDirectory(Query query) {
    addRequest(
        query,
        page -> {
          List<String> selected =
              page.directories().stream().filter(pattern::canSelectBelow).toList();
          if (!page.isLast()
              && query.continuationToken().isEmpty()
              && selected.size() > page.streamLocations().count() / 2) {
            // The first page has not shown that the selected subdirectories are so many.
            listRange(new Query(query.prefix(), KEYS_PER_PAGE, "", "", ""), "");
            return;
          }
          page.objects().forEach(object -> addObject(object.file(), object.modificationTime()));
          page.directories()
              .forEach(directory -> addObject(new InputFile(directory, 0, ""), Instant.EPOCH));
          selected.forEach(this::listPrefix);
          if (!page.isLast()) {
            listDirectory(query.continueAfter(page));
          }
        });
  }

  /** Lists the locations up to {@code lastLocation}, inclusive, or all if that is empty. */
  private void listRange(Query query, String lastLocation) {
    addRequest(query, page -> addRangePage(query, lastLocation, page));
  }

  private void addRangePage(Query query, String lastLocation, S3Listing page) {
    for (S3Listing.ListedObject object : page.objects()) {
      if (isAfter(object.file().location(), lastLocation)) {
        return;
      }
      addObject(object.file(), object.modificationTime());
    }
    if (page.isLast()) {
      return;
    }
    String rangeEnd = lastLocation;
    if (pendingCount + unsentRequests.size() < MAX_CONCURRENT_REQUESTS) {
      for (String boundary :
          guessBoundaries(query.prefix(), page.streamLocations().toList()).reversed()) {
        if (rangeEnd.isEmpty() || isAfter(rangeEnd, boundary)) {
          listRange(new Query(query.prefix(), KEYS_PER_PAGE, "", boundary, ""), rangeEnd);
          rangeEnd = boundary;
        }
      }
    }
    listRange(query.continueAfter(page), rangeEnd);
  }

  private static boolean isAfter(String location, String lastLocation) {
    return !lastLocation.isEmpty() && KEY_ORDER.compare(location, lastLocation) > 0;
  }

  /**
   * Returns ascending locations after a page, by counting up the two digits before the first
   * character that varies in it. A wrong guess costs a request, and changes no result.
   */
  private List<String> guessBoundaries(String rangePrefix, List<String> locations) {
    List<String> boundaries = new ArrayList<>();
    if (locations.size() < MIN_SAMPLE_KEY_COUNT || !areRangesSupported(rangePrefix, locations)) {
      return boundaries;
    }
    String last = locations.getLast();
    int varyingIndex = Arrays.mismatch(locations.getFirst().toCharArray(), last.toCharArray());
    for (int index = varyingIndex - 1;
        index >= Math.max(rangePrefix.length(), varyingIndex - 2);
        index--) {
      for (char digit = last.charAt(index); digit >= '0' && digit < '9'; digit++) {
        boundaries.add(last.substring(0, index) + (char) (digit + 1));
      }
    }
    return boundaries;
  }

  /** A compatible server may ignore {@code start-after}, or have another order. */
  private boolean areRangesSupported(String rangePrefix, List<String> locations) {
    if (rangesSupported == null) {
      String last = locations.getLast();
      rangesSupported =
          IntStream.range(1, locations.size())
                  .allMatch(index -> isAfter(locations.get(index), locations.get(index - 1)))
              && S3Listing.requestPage(client, new Query(rangePrefix, 1, "", last, ""))
                  .streamLocations()
                  .anyMatch(next -> isAfter(next, last));
    }
    return rangesSupported;
  }
}
