package com.bilwater.winnow.protocol.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * What a node needs to join a cluster: the node secret, the client token and, for TLS, the
 * certificates. Clients get only the files that {@link ClientCredentials} reads.
 */
public final class ClusterCredentials {
  private static final String MAC_ALGORITHM = "HmacSHA256";
  private static final int SECRET_BYTES = 32;

  private final @Nullable Path directory;
  private final byte[] nodeSecret;
  private final String clientToken;
  private @Nullable Mac mac;
  private @Nullable SSLContext sslContext;
  private @Nullable Instant certificateExpiry;

  private ClusterCredentials(@Nullable Path directory, String nodeSecret, String clientToken) {
    this.directory = directory;
    this.nodeSecret = nodeSecret.getBytes(UTF_8);
    this.clientToken = clientToken;
  }

  /** Generates secrets that exist only in this process and cannot be used with TLS. */
  public static ClusterCredentials generateInMemory() {
    return new ClusterCredentials(null, generateSecret(), generateSecret());
  }

  /**
   * Generates secrets, without certificates, into {@code directory}, readable by its owner only.
   *
   * @throws FileAlreadyExistsException if {@code directory} already holds credentials
   */
  public static ClusterCredentials generate(Path directory) throws IOException {
    requireNoCredentials(directory);
    CredentialFile.CLIENT_TOKEN.write(directory, generateSecret() + "\n");
    // Written last: its presence marks the directory as complete.
    CredentialFile.NODE_SECRET.write(directory, generateSecret() + "\n");
    return load(directory);
  }

  /**
   * Like {@link #generate}, and also creates a certificate authority and the node certificate.
   *
   * @param hostNames DNS names, wildcards or IP addresses to put in the node certificate, for
   *     clients such as curl and browsers that verify them; may be empty
   */
  public static ClusterCredentials generateWithCertificates(Path directory, List<String> hostNames)
      throws IOException {
    requireNoCredentials(directory);
    CertificateGenerator.generateCertificates(directory, hostNames);
    return generate(directory);
  }

  /** Returns whether {@code directory} holds a node's credentials. */
  public static boolean existsIn(Path directory) {
    return Files.exists(CredentialFile.NODE_SECRET.resolvePath(directory));
  }

  /** Loads the secrets in {@code directory}. Certificates are loaded on first use. */
  public static ClusterCredentials load(Path directory) throws IOException {
    String nodeSecret = CredentialFile.NODE_SECRET.read(directory);
    String clientToken = CredentialFile.CLIENT_TOKEN.read(directory);
    if (nodeSecret.equals(clientToken)) {
      throw new IOException("The node secret and the client token in " + directory + " are equal");
    }
    return new ClusterCredentials(directory, nodeSecret, clientToken);
  }

  /** Returns the paths of the credential files, some of which may not exist. */
  public List<Path> listFiles() {
    Path parent = directory;
    return parent == null
        ? List.of()
        : Stream.of(CredentialFile.values()).map(file -> file.resolvePath(parent)).toList();
  }

  /** Returns the cluster's public identifier, which is derived from the node secret. */
  public String getClusterId() {
    return HexFormat.of().formatHex(computeNodeMac("cluster-id".getBytes(UTF_8)), 0, 8);
  }

  /** Returns the bearer token of the HTTP API. */
  public String getClientToken() {
    return clientToken;
  }

  /** Compares {@code token} with the client token in constant time. */
  public boolean isClientToken(String token) {
    return MessageDigest.isEqual(clientToken.getBytes(UTF_8), token.getBytes(UTF_8));
  }

  /** Returns the HMAC-SHA256 of {@code message} under the node secret. */
  public synchronized byte[] computeNodeMac(byte[] message) {
    try {
      if (mac == null) {
        mac = Mac.getInstance(MAC_ALGORITHM);
        mac.init(new SecretKeySpec(nodeSecret, MAC_ALGORITHM));
      }
      return mac.doFinal(message);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(MAC_ALGORITHM + " is unavailable", e);
    }
  }

  /**
   * Returns a context that presents the node certificate and trusts only the cluster's authority.
   *
   * @throws IllegalStateException if the certificates are missing or invalid
   */
  public synchronized SSLContext getSslContext() {

    try {
      if (sslContext == null) {
        certificateExpiry = readCertificateExpiry();
        sslContext = TlsSettings.createNodeContext(getCertificateDirectory());
      }
      return sslContext;
    } catch (IOException e) {
      throw new IllegalStateException("Cannot enable TLS: " + e.getMessage(), e);
    }
  }

  /**
   * Returns the TLS key of node ports. It depends on the node secret and the certificate's private
   * key, so replacing either locks out the old files.
   *
   * @throws IllegalStateException if the private key is missing
   */
  public byte[] derivePreSharedKey() {
    try {
      byte[] nodeKey = TlsSettings.readEncodedNodeKey(getCertificateDirectory());
      return computeNodeMac(
          ("pre-shared-key " + HexFormat.of().formatHex(nodeKey)).getBytes(UTF_8));
    } catch (IOException | IllegalArgumentException e) {
      throw new IllegalStateException("Cannot enable TLS: " + e.getMessage(), e);
    }
  }

  /** Returns when the node certificate expires, if this process uses one. */
  public synchronized Optional<Instant> findCertificateExpiry() {
    return Optional.ofNullable(certificateExpiry);
  }

  private Instant readCertificateExpiry() throws IOException {
    Path path = CredentialFile.NODE_CERTIFICATE.resolvePath(getCertificateDirectory());
    try {
      return TlsSettings.readCertificate(path).getNotAfter().toInstant();
    } catch (GeneralSecurityException e) {
      throw new IOException("Invalid certificate in " + path + ": " + e, e);
    }
  }

  private Path getCertificateDirectory() {
    if (directory == null) {
      throw new IllegalStateException("TLS requires a credentials directory with certificates");
    }
    return directory;
  }

  private static void requireNoCredentials(Path directory) throws FileAlreadyExistsException {
    if (existsIn(directory)) {
      throw new FileAlreadyExistsException(
          directory.toString(), null, "already holds credentials; choose another directory");
    }
  }

  private static String generateSecret() {
    byte[] secret = new byte[SECRET_BYTES];
    new SecureRandom().nextBytes(secret);
    return HexFormat.of().formatHex(secret);
  }
}
