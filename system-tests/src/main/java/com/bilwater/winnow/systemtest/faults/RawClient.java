package com.bilwater.winnow.systemtest.faults;

import com.bilwater.winnow.client.http.HttpTransport;
import com.bilwater.winnow.protocol.api.ApiJson;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.api.UploadChunk;
import com.bilwater.winnow.protocol.api.UploadList;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;

/**
 * Sends single requests to a random coordinator, as {@code curl --location} would. The retries and
 * digest check of {@link WinnowClient} would hide a stale or partial answer.
 */
final class RawClient {
  private static final int TIMEOUT_MILLIS = 10_000;
  private static final int MAX_REDIRECTS = 4;
  private static final int TEMPORARY_REDIRECT = 307;

  private final List<URI> coordinatorUrls;
  private final HttpTransport transport;
  private final Random random = new Random(0);

  RawClient(ClusterAccess access) throws IOException {
    coordinatorUrls = access.coordinatorUrls();
    transport =
        new HttpTransport(
            access.credentials(), "https".equals(coordinatorUrls.getFirst().getScheme()));
  }

  JobStatus getStatus(String jobId) throws IOException {
    return getJson("/v1/jobs/" + jobId, JobStatus.class);
  }

  /** Returns the SHA-256 of the result, and throws if the transfer visibly fails. */
  String downloadDigest(String jobId) throws IOException {
    HttpURLConnection connection = sendRequest("/v1/jobs/" + jobId + "/result");
    try (InputStream body = HttpTransport.openResponse(connection)) {
      return computeDigest(body, connection.getContentLengthLong());
    }
  }

  /** Sends half of a chunk and closes the connection; returns false if no chunk is listed yet. */
  boolean abortUpload(String jobId) throws IOException {
    List<UploadChunk> chunks = getJson("/v1/jobs/" + jobId + "/uploads", UploadList.class).chunks();
    if (chunks.isEmpty()) {
      return false;
    }
    UploadChunk chunk = chunks.getFirst();
    HttpURLConnection connection =
        transport.createRequest("PUT", URI.create(chunk.url()), TIMEOUT_MILLIS);
    connection.setDoOutput(true);
    connection.setFixedLengthStreamingMode(chunk.length());
    connection.getOutputStream().write(new byte[(int) (chunk.length() / 2)]);
    connection.getOutputStream().flush();
    connection.disconnect();
    return true;
  }

  /** Returns the SHA-256 of {@code input}, and throws if it ends before {@code minByteCount}. */
  static String computeDigest(InputStream input, long minByteCount) throws IOException {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      long byteCount =
          new DigestInputStream(input, digest).transferTo(OutputStream.nullOutputStream());
      if (byteCount < minByteCount) {
        throw new IOException("Received %d of %d bytes".formatted(byteCount, minByteCount));
      }
      return HexFormat.of().formatHex(digest.digest());
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  private <T> T getJson(String path, Class<T> type) throws IOException {
    try (InputStream body = HttpTransport.openResponse(sendRequest(path))) {
      return ApiJson.GSON
          .getAdapter(type)
          .fromJson(new String(body.readAllBytes(), StandardCharsets.UTF_8));
    }
  }

  private HttpURLConnection sendRequest(String path) throws IOException {
    URI url = FaultSchedule.drawElement(random, coordinatorUrls).resolve(path);
    for (int redirectCount = 0; redirectCount <= MAX_REDIRECTS; redirectCount++) {
      HttpURLConnection connection = transport.createRequest("GET", url, TIMEOUT_MILLIS);
      if (connection.getResponseCode() != TEMPORARY_REDIRECT) {
        return connection;
      }
      url = url.resolve(connection.getHeaderField("Location"));
      connection.getInputStream().close();
    }
    throw new IOException("More than " + MAX_REDIRECTS + " redirects for " + path);
  }
}
