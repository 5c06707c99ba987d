package com.bilwater.winnow.stores.s3;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.github.davidmoten.aws.lw.client.ResponseInputStream;
import com.github.davidmoten.aws.lw.client.xml.XmlElement;
import com.github.davidmoten.aws.lw.client.xml.XmlParseException;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The requests that write one object.
 *
 * <p>Each method retries transient failures, and then throws {@code OUTPUT_UNWRITABLE}. A rejected
 * request gives {@code OUTPUT_NOT_ALLOWED}. {@code OUTPUT_CHANGED} means that the upload has ended,
 * or that the object has been replaced.
 */
public final class S3ObjectWriter {
  /** S3's minimum for each part but the last. */
  public static final long MIN_PART_BYTES = 5 << 20;

  private static final String DIGEST_HEADER = "x-amz-meta-winnow-digest";
  private static final String RESULT_DIGESTS_HEADER = "x-amz-meta-winnow-result-digests";
  private static final String EXPORT_ID_HEADER = "x-amz-meta-winnow-export-id";
  private static final String EXTRA_TABLES_HEADER = "x-amz-meta-winnow-extra-tables";
  private static final Pattern EXTRA_TABLE =
      Pattern.compile("(\\w+)=((?:[\\w./~-]|%\\p{XDigit}{2})++)");
  private static final int MAX_RESPONSE_BYTES = 2 << 20;
  private static final int SEARCH_BLOCK_BYTES = 64 << 10;
  private static final int MAX_MATCH_BYTES = 8 << 10;
  private static final int NOT_FOUND = HttpURLConnection.HTTP_NOT_FOUND;
  private static final int RANGE_NOT_SATISFIABLE = 416;
  private static final int NOT_IMPLEMENTED = HttpURLConnection.HTTP_NOT_IMPLEMENTED;
  private static final Set<Integer> CHANGE_STATUSES =
      Set.of(NOT_FOUND, HttpURLConnection.HTTP_CONFLICT, HttpURLConnection.HTTP_PRECON_FAILED);

  /** The object is archived or encrypted, deleted, or empty. */
  private static final Set<Integer> UNREADABLE_STATUSES =
      Set.of(HttpURLConnection.HTTP_FORBIDDEN, NOT_FOUND, RANGE_NOT_SATISFIABLE);

  private static final int EXPORT_ID_LENGTH = 36;
  private static final int MAX_PART_COUNT = 10_000;
  private static final long COPIED_PART_BYTES = 64 << 20;

  /**
   * What a job stores with an object. Each component is empty unless a job wrote it.
   *
   * @param resultDigests those of all tables of its result, the primary table first; empty before
   *     release 3.0.0
   * @param exportId empty before release 4.0.0
   * @param keysByTable for a primary object, the immutable key of each extra table, relative to the
   *     object's directory
   */
  public record Metadata(
      String digest, String resultDigests, String exportId, Map<String, String> keysByTable) {
    public static final Metadata NONE = new Metadata("", "", "", Map.of());

    /** Returns whether the object is a table of a result. Release 2.0.0 wrote no result digests. */
    public boolean isTable(String tableDigest, String allDigests) {
      return digest.equals(tableDigest)
          && (resultDigests.isEmpty() || resultDigests.equals(allDigests));
    }

    /** Release 2.0.0 did not mark its primary tables, so all of its tables count as extra ones. */
    public boolean isExtraTable() {
      return !resultDigests.startsWith(digest);
    }

    /** Returns whether this is consistent metadata of an export of release 4.0.0 or later. */
    private boolean isComplete() {
      List<String> digests = List.of(resultDigests.split(",", -1));
      return exportId.length() == EXPORT_ID_LENGTH
          && !digest.isEmpty()
          && digests.contains(digest)
          && digests.stream().allMatch(other -> other.length() == digest.length())
          && keysByTable.size() == (isExtraTable() ? 0 : digests.size() - 1);
    }
  }

  /** An existing object. */
  public record StoredObject(String entityTag, Metadata metadata) {}

  /** The content of an object. */
  public record StoredText(String entityTag, String text) {}

  private interface ContentReader<T> {
    T readContent(ResponseInputStream response) throws IOException;
  }

  /** A part that S3 has received in full. */
  public record StoredPart(int partNumber, long byteCount, String entityTag) {}

  private record Response(int status, String body, Function<String, Optional<String>> headers) {
    XmlElement parseBody() {
      return XmlElement.parse(body.strip(), false);
    }

    StoredObject parseObject() {
      return new StoredObject(
          headers.apply("ETag").orElseThrow(),
          parseMetadata(name -> headers.apply(name).orElse("")));
    }
  }

  @FunctionalInterface
  private interface Operation<T> {
    T runOperation(S3Client client) throws IOException;
  }

  private final Supplier<S3Client> clientFactory;
  private final S3Location location;
  private final Runnable cancellationCheck;

  S3ObjectWriter(
      Supplier<S3Client> clientFactory, S3Location location, Runnable cancellationCheck) {
    this.clientFactory = clientFactory;
    this.location = location;
    this.cancellationCheck = cancellationCheck;
  }

  public Optional<StoredObject> findObject() {
    return runWithRetries(this::findObject);
  }

  /**
   * A response to HEAD that ends inside its headers looks valid. Unless its metadata is complete,
   * the first byte of the object therefore has to prove where the headers end.
   */
  private Optional<StoredObject> findObject(S3Client client) throws IOException {
    Optional<StoredObject> object = sendHead(client);
    if (object.isEmpty() || object.get().metadata().isComplete()) {
      return object;
    }
    Response response = readFirstByte(client, UNREADABLE_STATUSES);
    if (!UNREADABLE_STATUSES.contains(response.status())) {
      return Optional.of(response.parseObject());
    } else if (!object.equals(sendHead(client))) {
      throw new IOException("the object has changed, or the response was truncated");
    }
    return object;
  }

  private Optional<StoredObject> sendHead(S3Client client) throws IOException {
    Response response;
    try {
      response = sendRequest(client, "HEAD", Map.of(), Map.of(), null, Set.of(NOT_FOUND));
    } catch (WinnowException _) {
      // Only the error code in a body tells throttling or a skewed clock from denied access.
      response = readFirstByte(client, Set.of(NOT_FOUND, RANGE_NOT_SATISFIABLE));
      if (response.status() == RANGE_NOT_SATISFIABLE) {
        throw new IOException("S3 has rejected HEAD, but not GET");
      }
    }
    return response.status() == NOT_FOUND ? Optional.empty() : Optional.of(response.parseObject());
  }

  private Response readFirstByte(S3Client client, Set<Integer> expectedStatuses)
      throws IOException {
    Map<String, String> headers = Map.of("range", "bytes=0-0");
    return sendRequest(client, "GET", Map.of(), headers, null, expectedStatuses);
  }

  /** No job has written an object to which this process has no access. */
  public static Optional<StoredObject> findPermittedObject(
      Function<String, S3ObjectWriter> objectOpener, String location) {
    try {
      return objectOpener.apply(location).findObject();
    } catch (WinnowException e) {
      requireDeniedAccess(e);
      return Optional.empty();
    }
  }

  /** Rethrows throttling and network failures, which say nothing about the access. */
  public static void requireDeniedAccess(WinnowException failure) {
    if (failure.getCode() != ErrorCode.OUTPUT_NOT_ALLOWED) {
      throw failure;
    }
  }

  private static Metadata parseMetadata(UnaryOperator<String> headers) {
    Map<String, String> keysByTable = new TreeMap<>();
    EXTRA_TABLE
        .matcher(headers.apply(EXTRA_TABLES_HEADER))
        .results()
        .forEach(
            match ->
                keysByTable.put(
                    match.group(1), URLDecoder.decode(match.group(2), StandardCharsets.UTF_8)));
    return new Metadata(
        headers.apply(DIGEST_HEADER),
        headers.apply(RESULT_DIGESTS_HEADER),
        headers.apply(EXPORT_ID_HEADER),
        keysByTable);
  }

  /** Returns the id of a new upload, whose object will have {@code metadata}. */
  public String createUpload(String contentType, Metadata metadata) {
    Map<String, String> headers = new HashMap<>();
    headers.put("content-type", contentType);
    headers.put(DIGEST_HEADER, metadata.digest());
    headers.put(RESULT_DIGESTS_HEADER, metadata.resultDigests());
    headers.put(EXPORT_ID_HEADER, metadata.exportId());
    headers.put(
        EXTRA_TABLES_HEADER,
        metadata.keysByTable().entrySet().stream()
            .map(
                table ->
                    table.getKey()
                        + "="
                        + S3Signer.encodeText(table.getValue()).replace("%2F", "/"))
            .sorted()
            .collect(Collectors.joining(",")));
    headers.values().removeIf(String::isEmpty);
    return runWithRetries(
        client ->
            sendRequest(client, "POST", Map.of("uploads", ""), headers, createPayload(""), Set.of())
                .parseBody()
                .content("UploadId"));
  }

  /** Returns the parts in ascending order, or nothing if the upload was completed or aborted. */
  public Optional<List<StoredPart>> listParts(String uploadId) {
    return runWithRetries(client -> listParts(client, uploadId));
  }

  private Optional<List<StoredPart>> listParts(S3Client client, String uploadId)
      throws IOException {
    List<StoredPart> parts = new ArrayList<>();
    Map<String, String> query = new HashMap<>(Map.of("uploadId", uploadId));
    while (true) {
      Response response = sendRequest(client, "GET", query, Map.of(), null, Set.of(NOT_FOUND));
      if (response.status() == NOT_FOUND) {
        return Optional.empty();
      }
      XmlElement page = response.parseBody();
      for (XmlElement part : page.childrenWithName("Part")) {
        parts.add(
            new StoredPart(
                Integer.parseInt(part.content("PartNumber")),
                Long.parseLong(part.content("Size")),
                part.content("ETag")));
      }
      // Some servers omit this element from a complete listing.
      if (page.childrenWithName("IsTruncated").stream()
          .noneMatch(flag -> Boolean.parseBoolean(flag.content()))) {
        parts.sort(Comparator.comparingInt(StoredPart::partNumber));
        return Optional.of(parts);
      }
      String marker = page.content("NextPartNumberMarker");
      if (marker.equals(query.put("part-number-marker", marker))) {
        throw new IOException("the listing of parts does not advance");
      }
    }
  }

  /** Stores a part. Repeating this with the same payload changes no byte of the object. */
  public void uploadPart(String uploadId, int partNumber, Payload payload) {
    Map<String, String> query =
        Map.of("partNumber", Integer.toString(partNumber), "uploadId", uploadId);
    Map<String, String> headers = Map.of("content-type", "application/octet-stream");
    AtomicBoolean attempted = new AtomicBoolean();
    runWithRetries(
        client -> {
          // A server may reject a part by closing the connection. A small request learns the
          // reason, or the bucket's region.
          if ((attempted.getAndSet(true) && listParts(client, uploadId).isEmpty())
              || sendRequest(client, "PUT", query, headers, payload, Set.of(NOT_FOUND)).status()
                  == NOT_FOUND) {
            throw createChangeFailure();
          }
          return true;
        });
  }

  /**
   * Has the server copy the object of {@code source} into the parts of an upload. Returns their
   * sizes, or nothing if that object does not exist.
   */
  public Optional<long[]> copyParts(String uploadId, S3ObjectWriter source) {
    Optional<Long> size = source.findObject().map(_ -> source.readByteCount());
    if (size.isEmpty()) {
      return Optional.empty();
    }
    long byteCount = size.get();
    long partBytes = Math.max(COPIED_PART_BYTES, Math.ceilDiv(byteCount, MAX_PART_COUNT));
    String path =
        "/"
            + source.location.bucket()
            + "/"
            + S3Signer.encodeText(source.location.key()).replace("%2F", "/");
    long[] partSizes = new long[Math.toIntExact(Math.ceilDiv(byteCount, partBytes))];
    for (int index = 0; index < partSizes.length; index++) {
      long offset = index * partBytes;
      partSizes[index] = Math.min(partBytes, byteCount - offset);
      Map<String, String> query =
          Map.of("partNumber", Integer.toString(index + 1), "uploadId", uploadId);
      Map<String, String> headers = new HashMap<>(Map.of("x-amz-copy-source", path));
      // S3 rejects a range of an object of at most 5 MB.
      if (partSizes.length > 1) {
        headers.put(
            "x-amz-copy-source-range", "bytes=" + offset + "-" + (offset + partSizes[index] - 1));
      }
      runWithRetries(
          client -> {
            Response response =
                sendRequest(client, "PUT", query, headers, createPayload(""), Set.of());
            // S3 sends status 200 before it knows the outcome.
            if (!response.parseBody().name().equals("CopyPartResult")) {
              throw new IOException(
                  "the copy failed with " + S3Client.findErrorCode(response.body()));
            }
            return true;
          });
    }
    return Optional.of(partSizes);
  }

  private long readByteCount() {
    return runWithRetries(
        client -> {
          String range =
              readFirstByte(client, Set.of()).headers().apply("Content-Range").orElseThrow();
          return Long.parseLong(range.substring(range.indexOf('/') + 1));
        });
  }

  /**
   * Makes the object appear, unless another one has been written since the upload began.
   *
   * @param partSizes the size that each part must have
   * @param isReplaceable whether an existing object may be replaced
   */
  public void completeUpload(
      String uploadId, long[] partSizes, Predicate<StoredObject> isReplaceable) {
    runWithRetries(
        client -> {
          // The tags are listed here, because a repeated part may have got a new one.
          List<StoredPart> parts =
              listParts(client, uploadId).orElseThrow(this::createChangeFailure);
          // This comparison also protects the objects of a server that ignores the condition.
          Optional<StoredObject> object = findObject(client);
          Optional<String> entityTag = object.map(StoredObject::entityTag);
          if (!Arrays.equals(parts.stream().mapToLong(StoredPart::byteCount).toArray(), partSizes)
              || !object.stream().allMatch(isReplaceable)) {
            throw createChangeFailure();
          }
          Map<String, String> condition =
              entityTag.map(tag -> Map.of("if-match", tag)).orElse(Map.of("if-none-match", "*"));
          Response response = sendCompletion(client, uploadId, parts, condition);
          if (response.status() == NOT_IMPLEMENTED) {
            response = sendCompletion(client, uploadId, parts, Map.of());
          }
          if (CHANGE_STATUSES.contains(response.status())) {
            throw createChangeFailure();
          }
          // S3 sends status 200 before it knows the outcome.
          if (!response.parseBody().name().equals("CompleteMultipartUploadResult")) {
            throw new IOException(
                "the completion failed with " + S3Client.findErrorCode(response.body()));
          }
          return true;
        });
  }

  private Response sendCompletion(
      S3Client client, String uploadId, List<StoredPart> parts, Map<String, String> condition)
      throws IOException {
    StringBuilder body = new StringBuilder("<CompleteMultipartUpload>");
    for (StoredPart part : parts) {
      body.append(
          "<Part><PartNumber>%s</PartNumber><ETag>%s</ETag></Part>"
              .formatted(
                  part.partNumber(), part.entityTag().replace("&", "&amp;").replace("<", "&lt;")));
    }
    Map<String, String> headers = new HashMap<>(condition);
    headers.put("content-type", "application/xml");
    Set<Integer> expectedStatuses = new HashSet<>(CHANGE_STATUSES);
    // Status 400 reports a part whose tag has changed since it was listed.
    expectedStatuses.addAll(List.of(NOT_IMPLEMENTED, HttpURLConnection.HTTP_BAD_REQUEST));
    return sendRequest(
        client,
        "POST",
        Map.of("uploadId", uploadId),
        headers,
        createPayload(body + "</CompleteMultipartUpload>"),
        expectedStatuses);
  }

  /** Deletes the parts of an upload, unless it has already ended. */
  public void abortUpload(String uploadId) {
    runWithRetries(
        client ->
            sendRequest(
                client, "DELETE", Map.of("uploadId", uploadId), Map.of(), null, Set.of(NOT_FOUND)));
  }

  /** Creates or replaces a small object in one request. */
  public void putObject(String contentType, String text) {
    runWithRetries(
        client ->
            sendRequest(
                client,
                "PUT",
                Map.of(),
                Map.of("content-type", contentType),
                createPayload(text),
                Set.of()));
  }

  /**
   * Writes a small object unless it has changed, and returns whether it did. Some servers ignore
   * the condition.
   *
   * @param previousEntityTag the tag of the object that may be replaced, or empty for none
   */
  public boolean replaceObject(String contentType, String text, String previousEntityTag) {
    Map<String, String> headers =
        previousEntityTag.isEmpty()
            ? Map.of("content-type", contentType, "if-none-match", "*")
            : Map.of("content-type", contentType, "if-match", previousEntityTag);
    Set<Integer> expectedStatuses = new HashSet<>(CHANGE_STATUSES);
    expectedStatuses.add(NOT_IMPLEMENTED);
    int status =
        runWithRetries(
            client -> {
              Response response =
                  sendRequest(
                      client, "PUT", Map.of(), headers, createPayload(text), expectedStatuses);
              if (response.status() == HttpURLConnection.HTTP_CONFLICT) {
                throw new IOException("another request for the object is in progress");
              }
              return response.status();
            });
    if (status == NOT_IMPLEMENTED) {
      putObject(contentType, text);
    }
    return !CHANGE_STATUSES.contains(status);
  }

  /** Deletes the object if it exists. */
  public void deleteObject() {
    runWithRetries(client -> sendRequest(client, "DELETE", Map.of(), Map.of(), null, Set.of()));
  }

  /**
   * Deletes the object unless it has another tag. Some servers ignore the condition.
   *
   * @param stillRequired is asked before each request
   * @return false if the server has rejected the condition
   */
  public boolean deleteObject(String entityTag, BooleanSupplier stillRequired) {
    Set<Integer> expectedStatuses = new HashSet<>(CHANGE_STATUSES);
    expectedStatuses.add(NOT_IMPLEMENTED);
    int status = sendDeletion(Map.of("if-match", entityTag), expectedStatuses, stillRequired);
    if (status == NOT_IMPLEMENTED) {
      sendDeletion(Map.of(), Set.of(), stillRequired);
    }
    return status == NOT_FOUND || !CHANGE_STATUSES.contains(status);
  }

  private int sendDeletion(
      Map<String, String> headers, Set<Integer> expectedStatuses, BooleanSupplier stillRequired) {
    return runWithRetries(
        client ->
            stillRequired.getAsBoolean()
                ? sendRequest(client, "DELETE", Map.of(), headers, null, expectedStatuses).status()
                : NOT_FOUND);
  }

  /** Holds the whole object on the heap, so workers use {@link #containsMatch}. */
  public Optional<StoredText> findText() {
    return findContent(
        response ->
            new StoredText(
                response.header("ETag").orElse(""),
                new String(response.readAllBytes(), StandardCharsets.UTF_8)));
  }

  /**
   * Searches the object, decoded as ISO 8859-1, in memory that is independent of its size. It may
   * miss a match of more than {@link #MAX_MATCH_BYTES}.
   */
  public boolean containsMatch(Pattern pattern) {
    return findContent(
            response -> {
              String window = "";
              while (!pattern.matcher(window).find()) {
                byte[] block = response.readNBytes(SEARCH_BLOCK_BYTES);
                if (block.length == 0) {
                  return false;
                }
                window =
                    window.substring(Math.max(0, window.length() - MAX_MATCH_BYTES))
                        + new String(block, StandardCharsets.ISO_8859_1);
              }
              return true;
            })
        .orElse(false);
  }

  private <T> Optional<T> findContent(ContentReader<T> reader) {
    S3Request request = new S3Request("GET", location.key(), Map.of(), Map.of(), null);
    return runWithRetries(
        client -> {
          cancellationCheck.run();
          try (ResponseInputStream response = client.openResponse(request, Set.of(NOT_FOUND))) {
            return response.statusCode() == NOT_FOUND
                ? Optional.empty()
                : Optional.of(reader.readContent(response));
          }
        });
  }

  private static Payload createPayload(String text) {
    return Payload.measureContent(output -> output.write(text.getBytes(StandardCharsets.UTF_8)));
  }

  public WinnowException createChangeFailure() {
    return new WinnowException(
        ErrorCode.OUTPUT_CHANGED,
        "Another writer has replaced %s or ended its upload; give each job its own --output"
            .formatted(location.formatLocation()));
  }

  private Response sendRequest(
      S3Client client,
      String method,
      Map<String, String> query,
      Map<String, String> headers,
      @Nullable Payload payload,
      Set<Integer> expectedStatuses)
      throws IOException {
    S3Request request = new S3Request(method, location.key(), query, headers, payload);
    cancellationCheck.run();
    try (ResponseInputStream response = client.openResponse(request, expectedStatuses)) {
      return new Response(
          response.statusCode(),
          new String(response.readNBytes(MAX_RESPONSE_BYTES), StandardCharsets.UTF_8),
          response::header);
    }
  }

  private <T> T runWithRetries(Operation<T> operation) {
    try {
      S3Client client = clientFactory.get();
      return client.runWithRetries(
          () -> {
            try {
              return operation.runOperation(client);
            } catch (XmlParseException | NoSuchElementException | NumberFormatException e) {
              throw new IOException("the response is truncated or malformed: " + e.getMessage(), e);
            }
          });
    } catch (IOException e) {
      throw new WinnowException(
          ErrorCode.OUTPUT_UNWRITABLE,
          "Cannot write %s: %s; check the S3 endpoint and the workers' network"
              .formatted(location.formatLocation(), e.getMessage()),
          e);
    } catch (WinnowException e) {
      // The client reports failures with the codes of an input.
      throw switch (e.getCode()) {
        case INPUT_THROTTLED, CREDENTIALS_EXPIRED ->
            new WinnowException(ErrorCode.OUTPUT_UNWRITABLE, e.getReason().message(), e);
        case INPUT_NOT_ALLOWED, INPUT_NOT_FOUND, INPUT_UNREADABLE ->
            new WinnowException(ErrorCode.OUTPUT_NOT_ALLOWED, e.getReason().message(), e);
        default -> e;
      };
    }
  }
}
