package com.bilwater.winnow.mocks3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.bilwater.winnow.core.result.DigestSink;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** One S3 bucket in memory, with injected faults. It does not verify signatures. */
public final class MockS3Server implements AutoCloseable {
  private static final String BUCKET_PATH = "/bucket/";
  private static final String METADATA_PREFIX = "X-amz-meta-";
  private static final int MIN_PART_BYTES = 5 << 20;
  private static final int PARTS_PER_PAGE = 2;

  private final NavigableMap<String, S3Object> objects = new ConcurrentSkipListMap<>();
  private final Map<String, Upload> uploads = new ConcurrentHashMap<>();
  private final Set<String> immutablePrefixes = ConcurrentHashMap.newKeySet();
  private final AtomicInteger createdUploadCount = new AtomicInteger();
  private final List<Supplier<Response>> delayedRequests = new ArrayList<>();
  private final HttpServer server;
  private volatile Runnable requestListener = () -> {};
  private volatile boolean conditionsIgnored;
  private volatile boolean listingOptionsIgnored;
  private volatile Function<HttpExchange, Fault> faultSelector = _ -> Fault.NONE;

  /** A deviation from the normal response. */
  public enum Fault {
    NONE(0, ""),
    CLOSED_CONNECTION(0, ""),
    TRUNCATED_BODY(0, ""),
    IGNORED_PRECONDITION(0, ""),
    WRONG_RANGE(0, ""),
    /** The response to HEAD has no metadata, as if it ended after its entity tag. */
    TRUNCATED_HEADERS(0, ""),
    /** The connection closes, and the request takes effect in {@link #applyDelayedRequest}. */
    DELAYED_REQUEST(0, ""),
    /** The request takes effect, and does so again in {@link #applyDelayedRequest}. */
    DUPLICATED_REQUEST(0, ""),
    /** The request takes effect, but the connection closes before the response. */
    LOST_RESPONSE(0, ""),
    ERROR_WITH_STATUS_OK(200, "InternalError"),
    NOT_IMPLEMENTED(501, "NotImplemented"),
    WRONG_REGION(301, "PermanentRedirect"),
    REQUEST_TIMEOUT(400, "RequestTimeout"),
    EXPIRED_TOKEN(400, "ExpiredToken"),
    THROTTLING(400, "Throttling"),
    OPERATION_ABORTED(409, "OperationAborted"),
    ACCESS_DENIED(403, "AccessDenied"),
    STALE_SIGNATURE(403, "RequestTimeTooSkewed"),
    INTERNAL_ERROR(500, "InternalError"),
    SLOW_DOWN(503, "SlowDown"),
    GATEWAY_TIMEOUT(504, "GatewayTimeout");

    private final int status;
    private final String errorCode;

    Fault(int status, String errorCode) {
      this.status = status;
      this.errorCode = errorCode;
    }
  }

  private record S3Object(byte[] content, String entityTag, Map<String, List<String>> metadata) {
    S3Object(byte[] content, Map<String, List<String>> metadata) {
      this(content, "\"%x\"".formatted(Arrays.hashCode(content)), metadata);
    }
  }

  private record Upload(
      String key, Map<String, List<String>> metadata, NavigableMap<Integer, S3Object> parts) {}

  private record Response(int status, String body) {
    static Response createError(int status, String code) {
      return new Response(status, "<Error><Code>" + code + "</Code></Error>");
    }
  }

  public MockS3Server() throws IOException {
    this(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0));
  }

  public MockS3Server(InetSocketAddress address) throws IOException {
    server = HttpServer.create(address, 0);
    server.createContext("/", this::handleRequest);
    server.setExecutor(NodeRuntime.getCurrent()::startVirtualThread);
    server.start();
  }

  /** Returns the variables that direct a client to this server. */
  public Map<String, String> getEnvironment() {
    return Map.of(
        "AWS_ENDPOINT_URL_S3",
            "http://" + server.getAddress().getHostString() + ":" + server.getAddress().getPort(),
        "AWS_ACCESS_KEY_ID", "test-key",
        "AWS_SECRET_ACCESS_KEY", "test-secret");
  }

  public void putObject(String key, byte[] content) {
    objects.put(key, new S3Object(content, Map.of()));
  }

  /** Stores an object with metadata, whose names lack the prefix {@code x-amz-meta-}. */
  public void putObject(String key, byte[] content, Map<String, String> metadata) {
    Map<String, List<String>> headers = new HashMap<>();
    metadata.forEach((name, value) -> headers.put(METADATA_PREFIX + name, List.of(value)));
    objects.put(key, new S3Object(content, headers));
  }

  public Optional<String> findMetadata(String key, String name) {
    return Optional.ofNullable(objects.get(key))
        .map(object -> object.metadata().get(METADATA_PREFIX + name))
        .map(List::getFirst);
  }

  public List<String> listKeys(String prefix) {
    return objects.keySet().stream().filter(key -> key.startsWith(prefix)).toList();
  }

  public void deleteObject(String key) {
    objects.remove(key);
  }

  public Optional<byte[]> findObject(String key) {
    return Optional.ofNullable(objects.get(key)).map(S3Object::content);
  }

  public int getCreatedUploadCount() {
    return createdUploadCount.get();
  }

  /** Returns the ids of the unfinished uploads. Removing one aborts it. */
  public Set<String> getOpenUploadIds() {
    return uploads.keySet();
  }

  /** Returns how many parts the unfinished uploads have. */
  public synchronized int countOpenParts() {
    return uploads.values().stream().mapToInt(upload -> upload.parts().size()).sum();
  }

  /**
   * Allows reads without {@code If-Match} under {@code prefix}; all other reads of more than the
   * first byte require it.
   */
  public void addImmutablePrefix(String prefix) {
    immutablePrefixes.add(prefix);
  }

  /** Sets whether writes and deletions ignore {@code If-Match} and {@code If-None-Match}. */
  public void setConditionsIgnored(boolean ignored) {
    conditionsIgnored = ignored;
  }

  /** Sets whether listings ignore {@code start-after} and {@code delimiter}. */
  public void setListingOptionsIgnored(boolean ignored) {
    listingOptionsIgnored = ignored;
  }

  /** Sets the action that follows each request for an object, before the next one takes effect. */
  public void setRequestListener(Runnable listener) {
    requestListener = listener;
  }

  /** Applies one of the delayed requests, and returns false if there is none. */
  public synchronized boolean applyDelayedRequest(RandomGenerator random) {
    if (delayedRequests.isEmpty()) {
      return false;
    }
    var _ = delayedRequests.remove(random.nextInt(delayedRequests.size())).get();
    return true;
  }

  /** Sets the function that is called before each response, on the request's own thread. */
  public void setFaultSelector(Function<HttpExchange, Fault> faultSelector) {
    this.faultSelector = faultSelector;
  }

  @Override
  public void close() {
    server.stop(0);
  }

  /** Returns a query parameter of a request, or the empty string. */
  public static String getParameter(HttpExchange exchange, String name) {
    return Stream.of(Objects.toString(exchange.getRequestURI().getRawQuery(), "").split("&", 0))
        .filter(parameter -> parameter.startsWith(name + "="))
        .map(parameter -> URLDecoder.decode(parameter.substring(name.length() + 1), UTF_8))
        .findFirst()
        .orElse("");
  }

  /** Returns the access key that has signed a request. */
  public static String getAccessKey(HttpExchange exchange) {
    return exchange.getRequestHeaders().getFirst("Authorization").split("[=/]", 3)[1];
  }

  /** An exception closes the connection. */
  private void handleRequest(HttpExchange exchange) throws IOException {
    Fault fault = faultSelector.apply(exchange);
    String key = exchange.getRequestURI().getPath().substring(BUCKET_PATH.length());
    if (fault == Fault.CLOSED_CONNECTION) {
      throw new IOException(fault.name());
    } else if (fault.status != 0) {
      sendResponse(
          exchange,
          fault.status,
          Response.createError(fault.status, fault.errorCode).body().getBytes(UTF_8),
          fault);
    } else if (key.isEmpty()) {
      sendResponse(exchange, 200, listObjects(exchange).getBytes(UTF_8), fault);
    } else if (exchange.getRequestHeaders().containsKey("Range")) {
      sendRange(exchange, key, fault);
    } else {
      Response response =
          receiveRequest(exchange, key, exchange.getRequestBody().readAllBytes(), fault);
      if (fault == Fault.LOST_RESPONSE) {
        throw new IOException(fault.name());
      } else if (response.body().isEmpty()) {
        if (fault == Fault.TRUNCATED_HEADERS) {
          exchange.getResponseHeaders().keySet().removeIf(name -> name.startsWith(METADATA_PREFIX));
        }
        exchange.sendResponseHeaders(response.status(), -1);
      } else {
        sendResponse(exchange, response.status(), response.body().getBytes(UTF_8), fault);
      }
    }
    exchange.close();
  }

  private synchronized Response receiveRequest(
      HttpExchange exchange, String key, byte[] body, Fault fault) throws IOException {
    Supplier<Response> request =
        () -> {
          Response response = applyRequest(exchange, key, body);
          requestListener.run();
          return response;
        };
    boolean read = Set.of("GET", "HEAD").contains(exchange.getRequestMethod());
    if (!read && (fault == Fault.DELAYED_REQUEST || fault == Fault.DUPLICATED_REQUEST)) {
      delayedRequests.add(request);
    }
    if (fault == Fault.DELAYED_REQUEST) {
      throw new IOException(fault.name());
    }
    return request.get();
  }

  private Response applyRequest(HttpExchange exchange, String key, byte[] body) {
    DigestSink digest = new DigestSink();
    digest.write(body);
    if (!digest
        .finishDigest()
        .equals(exchange.getRequestHeaders().getFirst("x-amz-content-sha256"))) {
      return Response.createError(400, "XAmzContentSHA256Mismatch");
    }
    String uploadId = getParameter(exchange, "uploadId");
    if (uploadId.isEmpty()) {
      return applyObjectRequest(exchange, key, body);
    }
    Upload upload = uploads.get(uploadId);
    if (upload == null) {
      return Response.createError(404, "NoSuchUpload");
    }
    return switch (exchange.getRequestMethod()) {
      case "GET" ->
          listParts(upload, Integer.parseInt("0" + getParameter(exchange, "part-number-marker")));
      case "POST" -> completeUpload(exchange, key, uploadId, new String(body, UTF_8));
      case "PUT" -> {
        String source = exchange.getRequestHeaders().getFirst("x-amz-copy-source");
        byte[] content =
            source == null
                ? body
                : findObject(URLDecoder.decode(source, UTF_8).substring(BUCKET_PATH.length()))
                    .orElseThrow();
        upload
            .parts()
            .put(
                Integer.valueOf(getParameter(exchange, "partNumber")),
                new S3Object(content, Map.of()));
        yield new Response(200, source == null ? "" : "<CopyPartResult></CopyPartResult>");
      }
      default -> {
        uploads.remove(uploadId);
        yield new Response(204, "");
      }
    };
  }

  private Response applyObjectRequest(HttpExchange exchange, String key, byte[] body) {
    switch (exchange.getRequestMethod()) {
      case "POST" -> {
        String uploadId = "upload+" + createdUploadCount.incrementAndGet();
        Map<String, List<String>> metadata = new HashMap<>(exchange.getRequestHeaders());
        metadata.keySet().removeIf(name -> !name.startsWith(METADATA_PREFIX));
        uploads.put(uploadId, new Upload(key, metadata, new TreeMap<>()));
        return new Response(
            200,
            "<InitiateMultipartUploadResult><UploadId>%s</UploadId></InitiateMultipartUploadResult>"
                .formatted(uploadId));
      }
      case "PUT" -> {
        if (violatesCondition(exchange, key)) {
          return Response.createError(412, "PreconditionFailed");
        }
        putObject(key, body);
      }
      case "DELETE" -> {
        if (violatesCondition(exchange, key)) {
          return Response.createError(412, "PreconditionFailed");
        }
        objects.remove(key);
      }
      default -> {
        S3Object object = objects.get(key);
        if (object == null) {
          return new Response(404, "");
        }
        exchange.getResponseHeaders().set("ETag", object.entityTag());
        exchange.getResponseHeaders().putAll(object.metadata());
        if (exchange.getRequestMethod().equals("GET")) {
          return new Response(200, new String(object.content(), UTF_8));
        }
        exchange
            .getResponseHeaders()
            .set("Content-Length", Integer.toString(object.content().length));
      }
    }
    return new Response(200, "");
  }

  private static Response listParts(Upload upload, int marker) {
    List<Integer> numbers =
        upload.parts().tailMap(marker, false).keySet().stream().limit(PARTS_PER_PAGE).toList();
    StringBuilder parts = new StringBuilder();
    for (int number : numbers) {
      S3Object part = Objects.requireNonNull(upload.parts().get(number));
      parts.append(
          "<Part><PartNumber>%d</PartNumber><ETag>%s</ETag><Size>%d</Size></Part>"
              .formatted(number, part.entityTag(), part.content().length));
    }
    int nextMarker = numbers.isEmpty() ? marker : numbers.getLast();
    return new Response(
        200,
        "<ListPartsResult>%s<IsTruncated>%b</IsTruncated><NextPartNumberMarker>%d</NextPartNumberMarker></ListPartsResult>"
            .formatted(parts, upload.parts().higherKey(nextMarker) != null, nextMarker));
  }

  private boolean violatesCondition(HttpExchange exchange, String key) {
    S3Object previous = objects.get(key);
    String requiredTag = exchange.getRequestHeaders().getFirst("If-Match");
    if (conditionsIgnored) {
      return false;
    }
    return previous == null
        ? requiredTag != null
        : exchange.getRequestHeaders().containsKey("If-None-Match")
            || (requiredTag != null && !requiredTag.equals(previous.entityTag()));
  }

  private Response completeUpload(HttpExchange exchange, String key, String uploadId, String body) {
    if (violatesCondition(exchange, key)) {
      return Response.createError(412, "PreconditionFailed");
    }
    Upload upload = Objects.requireNonNull(uploads.get(uploadId));
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    int precedingPartBytes = MIN_PART_BYTES;
    for (MatchResult match :
        Pattern.compile("<PartNumber>(\\d+)</PartNumber><ETag>(.*?)</ETag>")
            .matcher(body)
            .results()
            .toList()) {
      S3Object part = upload.parts().get(Integer.valueOf(match.group(1)));
      if (part == null || !part.entityTag().equals(match.group(2))) {
        return Response.createError(400, "InvalidPart");
      } else if (precedingPartBytes < MIN_PART_BYTES) {
        return Response.createError(400, "EntityTooSmall");
      }
      content.writeBytes(part.content());
      precedingPartBytes = part.content().length;
    }
    objects.put(key, new S3Object(content.toByteArray(), upload.metadata()));
    uploads.remove(uploadId);
    return new Response(
        200,
        " \n<CompleteMultipartUploadResult><Key>%s</Key></CompleteMultipartUploadResult>"
            .formatted(key));
  }

  private String listObjects(HttpExchange exchange) {
    int maxKeyCount = Integer.parseInt(getParameter(exchange, "max-keys"));
    String prefix = getParameter(exchange, "prefix");
    List<String> entries = new ArrayList<>();
    String startAfter = listingOptionsIgnored ? "" : getParameter(exchange, "start-after");
    boolean delimited = !listingOptionsIgnored && !getParameter(exchange, "delimiter").isEmpty();
    Map.Entry<String, S3Object> entry =
        startAfter.isEmpty() ? objects.ceilingEntry(prefix) : objects.higherEntry(startAfter);
    String token = getParameter(exchange, "continuation-token");
    entry =
        token.isEmpty()
            ? entry
            : objects.ceilingEntry(new String(HexFormat.of().parseHex(token), UTF_8));
    while (entry != null && entry.getKey().startsWith(prefix) && entries.size() < maxKeyCount) {
      String key = entry.getKey();
      String directory = delimited ? key.substring(0, key.indexOf('/', prefix.length()) + 1) : "";
      entries.add(
          directory.isEmpty()
              ? "<Contents><Key>%s</Key><Size>%d</Size><ETag>%s</ETag></Contents>"
                  .formatted(key, entry.getValue().content().length, entry.getValue().entityTag())
              : "<CommonPrefixes><Prefix>%s</Prefix></CommonPrefixes>".formatted(directory));
      entry = objects.higherEntry(directory.isEmpty() ? key : directory + Character.MAX_VALUE);
    }
    String nextKey = entry != null && entry.getKey().startsWith(prefix) ? entry.getKey() : "";
    return ("<ListBucketResult>%s<IsTruncated>%b</IsTruncated>"
            + "<NextContinuationToken>%s</NextContinuationToken></ListBucketResult>")
        .formatted(
            String.join("", entries),
            !nextKey.isEmpty(),
            HexFormat.of().formatHex(nextKey.getBytes(UTF_8)));
  }

  private void sendRange(HttpExchange exchange, String key, Fault fault) throws IOException {
    S3Object object = objects.get(key);
    if (object == null
        || (fault != Fault.IGNORED_PRECONDITION
            && (exchange.getRequestHeaders().containsKey("If-Match")
                || (immutablePrefixes.stream().noneMatch(key::startsWith)
                    && !exchange.getRequestHeaders().getFirst("Range").equals("bytes=0-0")))
            && !object.entityTag().equals(exchange.getRequestHeaders().getFirst("If-Match")))) {
      exchange.sendResponseHeaders(object == null ? 404 : 412, -1);
      return;
    }
    String[] range = exchange.getRequestHeaders().getFirst("Range").split("[=-]", 0);
    int firstByte = fault == Fault.WRONG_RANGE ? 0 : Integer.parseInt(range[1]);
    int lastByte = Integer.parseInt(range[2]);
    exchange.getResponseHeaders().set("ETag", object.entityTag());
    exchange.getResponseHeaders().putAll(object.metadata());
    exchange
        .getResponseHeaders()
        .set(
            "Content-Range",
            "bytes %d-%d/%d".formatted(firstByte, lastByte, object.content().length));
    sendResponse(
        exchange, 206, Arrays.copyOfRange(object.content(), firstByte, lastByte + 1), fault);
  }

  private static void sendResponse(HttpExchange exchange, int status, byte[] body, Fault fault)
      throws IOException {
    if (exchange.getRequestMethod().equals("HEAD")) {
      exchange.sendResponseHeaders(status, -1);
      return;
    }
    exchange.sendResponseHeaders(status, body.length);
    if (fault == Fault.TRUNCATED_BODY) {
      exchange.getResponseBody().write(body, 0, body.length / 2);
      exchange.getResponseBody().flush();
      throw new IOException(fault.name());
    }
    exchange.getResponseBody().write(body);
  }
}
