package com.bilwater.winnow.formats;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.gaul.s3proxy.AuthenticationType;
import org.gaul.s3proxy.S3Proxy;
import org.jclouds.ContextBuilder;
import org.jclouds.blobstore.BlobStore;
import org.jclouds.blobstore.BlobStoreContext;

/** An S3Proxy on loopback with the bucket "bucket". It verifies Signature Version 4. */
final class S3TestServer implements AutoCloseable {
  static final String SECRET_KEY = "test-secret";

  private final BlobStore objects =
      ContextBuilder.newBuilder("transient")
          .credentials("local", "local")
          .build(BlobStoreContext.class)
          .getBlobStore();
  private final S3Proxy server =
      S3Proxy.builder()
          .blobStore(objects)
          .endpoint(URI.create("http://127.0.0.1:0"))
          .awsAuthentication(AuthenticationType.AWS_V4, "test-key", SECRET_KEY)
          .build();

  S3TestServer() {
    objects.createContainerInLocation(null, "bucket");
    try {
      server.start();
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  String getEndpoint() {
    return "http://127.0.0.1:" + server.getPort();
  }

  Map<String, String> getEnvironment() {
    return Map.of(
        "AWS_ENDPOINT_URL",
        getEndpoint(),
        "AWS_ACCESS_KEY_ID",
        "test-key",
        "AWS_SECRET_ACCESS_KEY",
        SECRET_KEY);
  }

  void putObject(String key, byte[] content) {
    objects.putBlob("bucket", objects.blobBuilder(key).payload(content).build());
  }

  void putObject(String key, String content) {
    putObject(key, content.getBytes(StandardCharsets.UTF_8));
  }

  byte[] readObject(String key) throws IOException {
    try (InputStream content = objects.getBlob("bucket", key).getPayload().openStream()) {
      return content.readAllBytes();
    }
  }

  @Override
  public void close() throws Exception {
    server.stop();
    objects.getContext().close();
  }
}
