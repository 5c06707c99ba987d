package com.bilwater.winnow.formats.source;

import static com.bilwater.winnow.core.job.SuccessMarker.GLOB_CHARACTER;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.InputFile;
import com.bilwater.winnow.core.job.InputPattern;
import com.bilwater.winnow.core.job.SuccessMarker;
import com.github.davidmoten.aws.lw.client.ResponseInputStream;
import com.github.davidmoten.aws.lw.client.xml.XmlElement;
import com.github.davidmoten.aws.lw.client.xml.XmlParseException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** The objects at {@code s3://BUCKET/KEY} locations under the input roots. */
final class S3InputStore implements InputStore {
  private static final int MAX_PAGE_COUNT = 2000;
  private static final int KEYS_PER_PAGE = 500;
  private static final int MAX_PAGE_BYTES = 2 << 20;

  private final List<String> roots;
  private final Map<String, String> environment;
  private final Map<String, String> regionsByBucket = new ConcurrentHashMap<>();

  S3InputStore(List<String> roots, Map<String, String> environment) {
    this.roots = roots;
    this.environment = environment;
  }

  /** As on a file system, names that exist are literal even if they have glob characters. */
  @Override
  public List<InputFile> listFiles(String location, long maxListingBytes) {
    S3Location name = parseAllowedLocation(location);
    S3Client client = createClient(name);
    Optional<InputFile> object =
        name.key().isEmpty() || location.endsWith("/")
            ? Optional.empty()
            : findObject(client, location);
    // An empty object may be the marker of a directory with the same name.
    if (object.isPresent() && object.get().sizeBytes() > 0) {
      return List.of(object.get());
    }
    String base = findBaseDirectory(client, location);
    String glob = location.substring(Math.min(base.length(), location.length()));
    InputPattern pattern = new InputPattern(base, glob, maxListingBytes);
    String prefix = base + GLOB_CHARACTER.split(glob, 2)[0];
    if (!prefix.equals(base)) {
      findFirstObject(client, base + InputPattern.TEMPORARY_NAME + "/")
          .ifPresent(pattern::addObject);
    }
    String continuationToken = "";
    for (int page = 0; page == 0 || !continuationToken.isEmpty(); page++) {
      if (page == MAX_PAGE_COUNT) {
        throw InputErrors.createLimitExceeded(
            location,
            "more than %d objects have this prefix; pass a longer prefix"
                .formatted(MAX_PAGE_COUNT * KEYS_PER_PAGE));
      }
      Listing listing =
          listPage(client, S3Location.parseLocation(prefix), KEYS_PER_PAGE, continuationToken);
      listing.objects().forEach(pattern::addObject);
      continuationToken = listing.continuationToken();
    }
    return object.isPresent() && !pattern.hasFiles()
        ? List.of(object.get())
        : pattern.getFiles(marker -> findObject(client, marker).isPresent());
  }

  @Override
  public void requireMarker(String location) {
    S3Location name = parseAllowedLocation(location);
    S3Client client = createClient(name);
    boolean singleObject =
        !name.key().isEmpty()
            && findObject(client, location).filter(object -> object.sizeBytes() > 0).isPresent();
    String marker =
        (singleObject
                ? location.substring(0, location.lastIndexOf('/') + 1)
                : findBaseDirectory(client, location))
            + SuccessMarker.NAME;
    if (listPage(client, parseAllowedLocation(marker), 1, "").objects().stream()
        .noneMatch(object -> object.location().equals(marker))) {
      throw SuccessMarker.createNotReady(marker);
    }
  }

  /** Returns the longest directory of {@code location} that is literal, with a trailing slash. */
  private String findBaseDirectory(S3Client client, String location) {
    String directory = location.endsWith("/") ? location : location + "/";
    while (GLOB_CHARACTER.matcher(directory).find()) {
      String parent =
          directory.substring(0, directory.lastIndexOf('/', directory.length() - 2) + 1);
      if (!isAllowed(parent) || findFirstObject(client, directory).isPresent()) {
        break;
      }
      directory = parent;
    }
    return directory;
  }

  /** An object sorts first among the keys that start with its key. */
  private static Optional<InputFile> findObject(S3Client client, String location) {
    return findFirstObject(client, location).filter(object -> object.location().equals(location));
  }

  private static Optional<InputFile> findFirstObject(S3Client client, String prefix) {
    S3Location name = S3Location.parseLocation(prefix);
    if (name.key().getBytes(StandardCharsets.UTF_8).length > S3Location.MAX_KEY_BYTES) {
      return Optional.empty();
    }
    try {
      return listPage(client, name, 1, "").objects().stream().findFirst();
    } catch (WinnowException e) {
      // A policy may allow only the prefix of the main listing.
      if (e.getCode() == ErrorCode.INPUT_NOT_ALLOWED) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /** One page of ListObjectsV2. The last has an empty token. */
  private record Listing(List<InputFile> objects, String continuationToken) {}

  private static Listing listPage(
      S3Client client, S3Location prefix, int maxKeyCount, String continuationToken) {
    // With encoding-type=url, some servers would encode the continuation token too.
    Map<String, String> query =
        new HashMap<>(
            Map.of(
                "list-type",
                "2",
                "max-keys",
                Integer.toString(maxKeyCount),
                "prefix",
                prefix.key()));
    if (!continuationToken.isEmpty()) {
      query.put("continuation-token", continuationToken);
    }
    try {
      return client.runWithRetries(
          () -> {
            try (ResponseInputStream response = client.openResponse("", query, Map.of())) {
              return parseListing(prefix.bucket(), response.readNBytes(MAX_PAGE_BYTES));
            }
          });
    } catch (IOException e) {
      throw InputErrors.createUnreadable(prefix.formatLocation(), e);
    }
  }

  private static Listing parseListing(String bucket, byte[] body) throws IOException {
    try {
      XmlElement result = XmlElement.parse(new String(body, StandardCharsets.UTF_8), false);
      List<InputFile> objects = new ArrayList<>();
      for (XmlElement entry : result.childrenWithName("Contents")) {
        objects.add(
            new InputFile(
                new S3Location(bucket, entry.content("Key")).formatLocation(),
                Long.parseLong(entry.content("Size")),
                entry.content("ETag")));
      }
      return new Listing(
          objects,
          Boolean.parseBoolean(result.content("IsTruncated"))
              ? result.content("NextContinuationToken")
              : "");
    } catch (XmlParseException | NoSuchElementException | IllegalArgumentException e) {
      throw new IOException("the listing is truncated or malformed: " + e.getMessage(), e);
    }
  }

  @Override
  public ByteSource openFile(InputFile file) {
    S3Location name = parseAllowedLocation(file.location());
    return new S3ByteSource(file, createClient(name), name.key());
  }

  private S3Client createClient(S3Location name) {
    return new S3Client(environment, name.bucket(), regionsByBucket);
  }

  private boolean isAllowed(String location) {
    return S3Location.isUnderRoots(location, roots);
  }

  private S3Location parseAllowedLocation(String location) {
    S3Location name = S3Location.parseLocation(location);
    if (!name.isWellFormed()) {
      throw InputErrors.createInvalidParameter(
          "Input %s must have the form s3://BUCKET/KEY, without \"..\" segments"
              .formatted(location));
    }
    if (!isAllowed(location)) {
      throw InputErrors.createNotAllowed(location, roots);
    }
    return name;
  }
}
