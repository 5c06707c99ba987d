package com.bilwater.winnow.protocol.security;

import java.io.IOException;
import java.nio.file.Path;
import javax.net.ssl.SSLContext;

/**
 * What a client of the HTTP API needs: {@code client.token} and, for HTTPS, {@code ca.pem}. Neither
 * is accepted on a node port.
 */
public final class ClientCredentials {
  private final Path directory;
  private final String token;

  private ClientCredentials(Path directory, String token) {
    this.directory = directory;
    this.token = token;
  }

  /** Loads the token in {@code directory}. */
  public static ClientCredentials load(Path directory) throws IOException {
    return new ClientCredentials(directory, CredentialFile.CLIENT_TOKEN.read(directory));
  }

  /** Returns the bearer token. */
  public String getToken() {
    return token;
  }

  /** Returns a context that trusts the cluster's nodes, under any host name, and nothing else. */
  public SSLContext createSslContext() throws IOException {
    return TlsSettings.createClientContext(CredentialFile.AUTHORITY.resolvePath(directory));
  }
}
