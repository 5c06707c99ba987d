package com.bilwater.winnow.formats.source;

import com.bilwater.winnow.core.job.InputFile;
import com.bilwater.winnow.core.job.InputPattern;
import com.github.davidmoten.aws.lw.client.Request;
import com.github.davidmoten.aws.lw.client.ResponseInputStream;
import com.github.davidmoten.aws.lw.client.xml.XmlElement;
import com.github.davidmoten.aws.lw.client.xml.XmlParseException;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.regex.Pattern;

/** The objects at {@code s3://BUCKET/KEY} locations under the input roots. */
final class S3InputStore implements InputStore {
  static final String SCHEME = "s3://";

  private static final Pattern BUCKET = Pattern.compile("[a-z0-9][a-z0-9._-]{1,62}");
  private static final int MAX_PAGE_COUNT = 2000;
  private static final int KEYS_PER_PAGE = 500;
  private static final int MAX_PAGE_BYTES = 2 << 20;

  private final List<String> roots;
  private final Map<String, String> environment;

  private record ObjectName(String bucket, String key) {}

  S3InputStore(List<String> roots, Map<String, String> environment) {
    this.roots = roots;
    this.environment = environment;
  }

  @Override
  public List<InputFile> listFiles(String location) {
    ObjectName name = parseAllowedLocation(location);
    String bucketLocation = SCHEME + name.bucket() + "/";
    InputPattern pattern = InputPattern.parseGlob(bucketLocation + name.key());
    S3Client client = new S3Client(environment);
    // The signing library encodes "~" wrongly in a query, so the prefix ends before it too.
    String prefix = name.key().split("[*?\\[{~]", 2)[0];
    String continuationToken = "";
    for (int page = 0; page < MAX_PAGE_COUNT; page++) {
      Listing listing = listPage(client, name.bucket(), prefix, continuationToken);
      for (InputFile object : listing.objects()) {
        if (object.location().equals(location)) {
          return List.of(object);
        }
        String base = pattern.getBaseDirectory();
        if (object.location().startsWith(base)
            && pattern.isSelected(Path.of(object.location().substring(base.length())))) {
          pattern.addFile(object);
        }
      }
      continuationToken = listing.continuationToken();
      if (continuationToken.isEmpty()) {
        return pattern.getFiles();
      }
    }
    throw InputErrors.createLimitExceeded(
        location,
        "more than %d objects have this prefix; pass a longer prefix"
            .formatted(MAX_PAGE_COUNT * KEYS_PER_PAGE));
  }

  /** One page of ListObjectsV2, without directory markers. The last page has an empty token. */
  private record Listing(List<InputFile> objects, String continuationToken) {}

  private static Listing listPage(
      S3Client client, String bucket, String prefix, String continuationToken) {
    String bucketLocation = SCHEME + bucket + "/";
    Request request =
        client
            .createRequest(bucket, "")
            .query("list-type", "2")
            .query("max-keys", Integer.toString(KEYS_PER_PAGE))
            .query("prefix", prefix);
    if (!continuationToken.isEmpty()) {
      request = request.query("continuation-token", continuationToken);
    }
    try (ResponseInputStream response = S3Client.executeRequest(request)) {
      if (response.statusCode() != HttpURLConnection.HTTP_OK) {
        throw S3Client.createError(bucketLocation + prefix, response);
      }
      XmlElement result =
          XmlElement.parse(
              new String(response.readNBytes(MAX_PAGE_BYTES), StandardCharsets.UTF_8), false);
      List<InputFile> objects =
          result.childrenWithName("Contents").stream()
              .map(
                  entry ->
                      new InputFile(
                          bucketLocation + entry.content("Key"),
                          Long.parseLong(entry.content("Size")),
                          entry.content("ETag")))
              .filter(object -> !object.location().endsWith("/"))
              .toList();
      return new Listing(
          objects,
          Boolean.parseBoolean(result.content("IsTruncated"))
              ? result.content("NextContinuationToken")
              : "");
    } catch (IOException | XmlParseException | NoSuchElementException | NumberFormatException e) {
      throw InputErrors.createUnreadable(bucketLocation + prefix, e);
    }
  }

  @Override
  public ByteSource openFile(InputFile file) {
    ObjectName name = parseAllowedLocation(file.location());
    S3Client client = new S3Client(environment);
    return new S3ByteSource(file, () -> client.createRequest(name.bucket(), name.key()));
  }

  private ObjectName parseAllowedLocation(String location) {
    String[] parts = location.substring(SCHEME.length()).split("/", 2);
    ObjectName name = new ObjectName(parts[0], parts.length == 2 ? parts[1] : "");
    // A server or proxy may resolve ".." and so leave the root.
    if (!BUCKET.matcher(name.bucket()).matches() || (location + "/").contains("/../")) {
      throw InputErrors.createInvalidParameter(
          "Input %s must have the form s3://BUCKET/KEY, without \"..\" segments"
              .formatted(location));
    }
    if (roots.stream()
        .noneMatch(root -> (location + "/").startsWith(root.endsWith("/") ? root : root + "/"))) {
      throw InputErrors.createNotAllowed(location, roots);
    }
    return name;
  }
}
