package com.bilwater.winnow.protocol.security;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * What a client of the HTTP API needs: {@code client.token} and, for HTTPS, {@code ca.pem}. Neither
 * is accepted on a node port. The files are read on each use, so a running client follows a
 * rotation.
 */
public final class ClientCredentials {
  private final Path directory;
  private final Supplier<String> token;
  private @Nullable Supplier<String> authorities;
  private @Nullable SSLSocketFactory socketFactory;
  private String socketFactoryPem = "";

  private ClientCredentials(Path directory) throws IOException {
    this.directory = directory;
    token = createReader(CredentialFile.CLIENT_TOKEN, directory);
  }

  /** Loads the token in {@code directory}. */
  public static ClientCredentials load(Path directory) throws IOException {
    return new ClientCredentials(directory);
  }

  /** Returns the bearer token. */
  public String getToken() {
    return token.get();
  }

  /**
   * Returns another factory once {@code ca.pem} has changed, because a factory's open connections
   * and resumed sessions are not validated again.
   */
  public synchronized SSLSocketFactory getSocketFactory() throws IOException {
    String pem = getAuthorities().get();
    if (socketFactory == null || !pem.equals(socketFactoryPem)) {
      socketFactory = createSslContext().getSocketFactory();
      socketFactoryPem = pem;
    }
    return socketFactory;
  }

  private synchronized Supplier<String> getAuthorities() throws IOException {
    if (authorities == null) {
      authorities = createReader(CredentialFile.AUTHORITY, directory);
    }
    return authorities;
  }

  /** Returns a context that trusts the cluster's nodes, under any host name, and nothing else. */
  public SSLContext createSslContext() throws IOException {
    try {
      return TlsSettings.createContext(null, getAuthorities());
    } catch (GeneralSecurityException e) {
      throw new IOException(
          "Invalid certificate in %s: %s"
              .formatted(CredentialFile.AUTHORITY.resolvePath(directory), e.getMessage()),
          e);
    }
  }

  /** While the file is missing or empty, as during a copy, the reader returns its last content. */
  private static Supplier<String> createReader(CredentialFile file, Path directory)
      throws IOException {
    AtomicReference<String> lastContent = new AtomicReference<>(file.read(directory));
    return () -> {
      try {
        String content = file.read(directory);
        lastContent.set(content);
        return content;
      } catch (IOException _) {
        return Objects.requireNonNull(lastContent.get());
      }
    };
  }
}
