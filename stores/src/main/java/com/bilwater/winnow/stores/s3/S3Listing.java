package com.bilwater.winnow.stores.s3;

import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.stores.source.InputErrors;
import com.github.davidmoten.aws.lw.client.ResponseInputStream;
import com.github.davidmoten.aws.lw.client.xml.XmlElement;
import com.github.davidmoten.aws.lw.client.xml.XmlParseException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.stream.Stream;

/** One page of ListObjectsV2. The last has an empty token; any page may be short or empty. */
record S3Listing(List<ListedObject> objects, List<String> directories, String continuationToken) {
  private static final int MAX_PAGE_BYTES = 4 << 20;

  record ListedObject(InputFile file, Instant modificationTime) {}

  /**
   * The parameters of a request. An empty string omits one.
   *
   * @param prefix a location, as {@code startAfter} is
   */
  record Query(
      String prefix,
      int maxKeyCount,
      String delimiter,
      String startAfter,
      String continuationToken) {
    Query continueAfter(S3Listing page) {
      return new Query(prefix, maxKeyCount, delimiter, startAfter, page.continuationToken());
    }
  }

  boolean isLast() {
    return continuationToken.isEmpty();
  }

  Stream<String> streamLocations() {
    return Stream.concat(
        objects.stream().map(object -> object.file().location()), directories.stream());
  }

  /** Thread-safe. */
  static S3Listing requestPage(S3Client client, Query query) {
    S3Location prefix = S3Location.parseLocation(query.prefix());
    // With encoding-type=url, some servers would encode the continuation token too.
    Map<String, String> parameters = new HashMap<>();
    parameters.put("delimiter", query.delimiter());
    parameters.put("continuation-token", query.continuationToken());
    if (!query.startAfter().isEmpty() && query.continuationToken().isEmpty()) {
      parameters.put("start-after", S3Location.parseLocation(query.startAfter()).key());
    }
    parameters.values().removeIf(String::isEmpty);
    parameters.put("list-type", "2");
    parameters.put("max-keys", Integer.toString(query.maxKeyCount()));
    parameters.put("prefix", prefix.key());
    try {
      return client.runWithRetries(
          () -> {
            try (ResponseInputStream response = client.openResponse("", parameters, Map.of())) {
              return parsePage(prefix.bucket(), response.readNBytes(MAX_PAGE_BYTES));
            }
          });
    } catch (IOException e) {
      throw InputErrors.createUnreadable(prefix.formatLocation(), e);
    }
  }

  /** The tree of a page takes several MiB of heap, so a process builds one at a time. */
  private static synchronized S3Listing parsePage(String bucket, byte[] body) throws IOException {
    try {
      XmlElement result = XmlElement.parse(new String(body, StandardCharsets.UTF_8), false);
      List<ListedObject> objects = new ArrayList<>();
      for (XmlElement entry : result.childrenWithName("Contents")) {
        objects.add(
            new ListedObject(
                new InputFile(
                    new S3Location(bucket, entry.content("Key")).formatLocation(),
                    Long.parseLong(entry.content("Size")),
                    entry.content("ETag")),
                entry.childrenWithName("LastModified").stream()
                    .findFirst()
                    .map(time -> Instant.parse(time.content()))
                    .orElse(Instant.EPOCH)));
      }
      return new S3Listing(
          objects,
          result.childrenWithName("CommonPrefixes").stream()
              .flatMap(entry -> entry.childrenWithName("Prefix").stream())
              .map(prefix -> new S3Location(bucket, prefix.content()).formatLocation())
              .toList(),
          Boolean.parseBoolean(result.content("IsTruncated"))
              ? result.content("NextContinuationToken")
              : "");
    } catch (XmlParseException
        | NoSuchElementException
        | IllegalArgumentException
        | DateTimeParseException e) {
      throw new IOException("the listing is truncated or malformed: " + e.getMessage(), e);
    }
  }
}
