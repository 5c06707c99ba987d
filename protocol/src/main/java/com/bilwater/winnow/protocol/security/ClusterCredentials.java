package com.bilwater.winnow.protocol.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.bilwater.winnow.core.io.DurableFiles;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a node needs to join a cluster: the node secret, the client token and, for TLS, the
 * certificates. During a {@link CredentialRotation} it accepts two generations of them. Clients get
 * only the files that {@link ClientCredentials} reads.
 */
public final class ClusterCredentials {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterCredentials.class);
  private static final String PROMOTION_FILE_NAME = "promoted-credentials";

  private final @Nullable Path directory;
  private final String clusterId;
  private volatile Generations generations;
  private volatile String filesId;
  private volatile boolean filesValid = true;
  private volatile @Nullable Path promotionDirectory;
  private String promotedId = "";
  private @Nullable NodeKeyManager keyManager;
  private @Nullable SSLContext sslContext;

  /** The current set and any next one, with what is derived from them. */
  private record Generations(
      List<CredentialSet> sets, String id, List<NodeKey> plaintextKeys, List<NodeKey> tlsKeys) {
    static Generations create(List<CredentialSet> sets) {
      return new Generations(
          sets,
          sets.stream().map(CredentialSet::computeId).collect(Collectors.joining("+")),
          sets.reversed().stream().map(set -> set.deriveNodeKey(false)).toList(),
          sets.stream().allMatch(set -> set.certificate() != null)
              ? sets.reversed().stream().map(set -> set.deriveNodeKey(true)).toList()
              : List.of());
    }
  }

  private ClusterCredentials(@Nullable Path directory, String clusterId, List<CredentialSet> sets) {
    this.directory = directory;
    this.clusterId = clusterId;
    generations = Generations.create(sets);
    filesId = generations.id();
  }

  /** Generates secrets that exist only in this process and cannot be used with TLS. */
  public static ClusterCredentials generateInMemory() {
    var set =
        new CredentialSet(CredentialFile.generateSecret(), CredentialFile.generateSecret(), null);
    return new ClusterCredentials(null, set.deriveClusterId(), List.of(set));
  }

  /**
   * Generates secrets, without certificates, into {@code directory}, readable by its owner only.
   *
   * @throws FileAlreadyExistsException if {@code directory} already holds credentials
   */
  public static ClusterCredentials generate(Path directory) throws IOException {
    requireNoCredentials(directory);
    CredentialFile.CLIENT_TOKEN.write(directory, CredentialFile.generateSecret());
    // Written last: its presence marks the directory as complete.
    CredentialFile.NODE_SECRET.write(directory, CredentialFile.generateSecret());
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
    CertificateGenerator.generateCertificate(hostNames).writeFiles(directory);
    return generate(directory);
  }

  /** Returns whether {@code directory} holds a node's credentials. */
  public static boolean existsIn(Path directory) {
    return Files.exists(CredentialFile.NODE_SECRET.resolvePath(directory));
  }

  /** Loads the files in {@code directory}. Certificates are parsed on first use. */
  public static ClusterCredentials load(Path directory) throws IOException {
    List<CredentialSet> sets = CredentialSet.readGenerations(directory);
    try {
      return new ClusterCredentials(directory, readClusterId(directory, sets), sets);
    } catch (IllegalArgumentException e) {
      throw new IOException("Invalid node.key in " + directory + ": " + e.getMessage(), e);
    }
  }

  static String readClusterId(Path directory, List<CredentialSet> sets) throws IOException {
    return Files.exists(CredentialFile.CLUSTER_ID.resolvePath(directory))
        ? CredentialFile.CLUSTER_ID.read(directory)
        : sets.getFirst().deriveClusterId();
  }

  /** Applies every later change of the files, until the result is closed. */
  public AutoCloseable watchFiles() {
    return directory == null
        ? () -> {}
        : new CredentialWatcher(directory, generations.sets(), this);
  }

  /** Replaces the credentials, or throws and keeps them if {@code sets} cannot serve this node. */
  synchronized void replaceSets(List<CredentialSet> sets) throws GeneralSecurityException {
    boolean promoted = sets.getLast().computeId().equals(promotedId);
    applySets(promoted ? List.of(sets.getLast()) : sets);
    filesId = Generations.create(sets).id();
  }

  /** Returns whether this node accepts two generations. */
  public boolean isRotating() {
    return generations.sets().size() > 1;
  }

  /**
   * Stops accepting the older of two generations if a coordinator has promoted the newer one. This
   * covers a node whose files missed the last step of a rotation.
   *
   * @param coordinatorId the {@link #getAcceptedId} or {@link #getCredentialsId} of a coordinator
   */
  public void followPromotion(String coordinatorId) {
    Path recordDirectory = promotionDirectory;
    if (applyPromotion(coordinatorId) && recordDirectory != null) {
      try {
        DurableFiles.writePrivateFile(recordDirectory, PROMOTION_FILE_NAME, generations.id());
      } catch (IOException e) {
        LOG.warn("Cannot record the promoted credentials in {}: {}", recordDirectory, e.toString());
      }
    }
  }

  /**
   * Follows the promotion that {@code dataDirectory} has recorded, and records later ones there.
   */
  public void restorePromotion(Path dataDirectory) throws IOException {
    Path file = dataDirectory.resolve(PROMOTION_FILE_NAME);
    if (Files.exists(file)) {
      var _ = applyPromotion(Files.readString(file));
    }
    promotionDirectory = dataDirectory;
  }

  private synchronized boolean applyPromotion(String coordinatorId) {
    CredentialSet next = generations.sets().getLast();
    if (!isRotating() || !coordinatorId.startsWith(next.computeId())) {
      return false;
    }
    try {
      applySets(List.of(next));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Invalid certificate in " + directory + "/next: " + e, e);
    }
    promotedId = generations.id();
    LOG.warn(
        "The coordinators have promoted the credentials {}, so only those are accepted; update {}",
        generations.id(),
        directory);
    return true;
  }

  /**
   * Returns a fingerprint of the accepted generations, in the form of {@link #getCredentialsId}.
   */
  public String getAcceptedId() {
    return generations.id();
  }

  private void applySets(List<CredentialSet> sets) throws GeneralSecurityException {
    Generations replacement = Generations.create(sets);
    if (keyManager != null) {
      if (replacement.tlsKeys().isEmpty()) {
        throw new GeneralSecurityException("node.pem, node.key or ca.pem is missing");
      }
      for (CredentialSet set : sets) {
        // A rotation must be able to replace a presented certificate that has expired.
        if (!getCertificate(set).parseCertificate().equals(keyManager.getCertificate())) {
          getCertificate(set).checkValidity();
        }
        getCertificate(set).checkKeyPair();
        var _ = TlsSettings.parseCertificates(getCertificate(set).authoritiesPem());
        var _ = getCertificate(set).getIssuerPem();
      }
      keyManager.replaceCertificate(getCertificate(sets.getFirst()));
    }
    generations = replacement;
  }

  void setFilesValid(boolean filesValid) {
    this.filesValid = filesValid;
  }

  /** Returns the paths of the credential files, some of which may not exist. */
  public List<Path> listFiles() {
    if (directory == null) {
      return List.of();
    }
    return Stream.of(directory, directory.resolve(CredentialFile.NEXT_DIRECTORY_NAME))
        .flatMap(parent -> Stream.of(CredentialFile.values()).map(file -> file.resolvePath(parent)))
        .toList();
  }

  /** Returns the cluster's public identifier, which no rotation changes. */
  public String getClusterId() {
    return clusterId;
  }

  /**
   * Returns a public fingerprint of the loaded files; {@code CURRENT+NEXT} during a rotation. It
   * ends with {@code +invalid} while this node could not restart from its files.
   */
  public String getCredentialsId() {
    return filesId + (filesValid ? "" : "+invalid");
  }

  /** Returns the bearer token of the HTTP API. */
  public String getClientToken() {
    return generations.sets().getFirst().clientToken();
  }

  /** Returns the accepted tokens, newest first. Another node accepts at least one of them. */
  public List<String> listClientTokens() {
    return generations.sets().reversed().stream().map(CredentialSet::clientToken).toList();
  }

  /** Compares {@code token} with the accepted tokens in constant time. */
  public boolean isClientToken(String token) {
    return listClientTokens().stream()
        .anyMatch(
            accepted -> MessageDigest.isEqual(accepted.getBytes(UTF_8), token.getBytes(UTF_8)));
  }

  /**
   * Returns the one or two accepted keys of node ports, newest first.
   *
   * @throws IllegalStateException if {@code tlsEnabled} and the certificates are missing
   */
  public List<NodeKey> getNodeKeys(boolean tlsEnabled) {
    List<NodeKey> keys = tlsEnabled ? generations.tlsKeys() : generations.plaintextKeys();
    if (keys.isEmpty()) {
      throw new IllegalStateException(
          "Cannot enable TLS: node.pem, node.key or ca.pem is missing or unreadable in %s; copy the directory that 'winnow credentials create' wrote"
              .formatted(directory));
    }
    return keys;
  }

  /**
   * Returns a context that presents the current node certificate and trusts only the cluster's
   * authorities.
   *
   * @throws IllegalStateException if the certificates are missing or invalid
   */
  public synchronized SSLContext getSslContext() {
    if (sslContext == null) {
      var _ = getNodeKeys(true);
      try {
        NodeCertificate certificate = getCertificate(generations.sets().getFirst());
        certificate.checkValidity();
        keyManager = new NodeKeyManager(certificate);
        sslContext = TlsSettings.createContext(keyManager, this::joinAuthorities);
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException(
            "Cannot enable TLS: invalid certificate or key in " + directory + ": " + e, e);
      }
    }
    return sslContext;
  }

  private String joinAuthorities() {
    return generations.sets().stream()
        .map(set -> getCertificate(set).authoritiesPem())
        .collect(Collectors.joining("\n"));
  }

  private static NodeCertificate getCertificate(CredentialSet set) {
    return Objects.requireNonNull(set.certificate());
  }

  /** Returns when the node certificate expires, if this process uses one. */
  public synchronized Optional<Instant> findCertificateExpiry() {
    return Optional.ofNullable(keyManager)
        .map(keys -> keys.getCertificate().getNotAfter().toInstant());
  }

  private static void requireNoCredentials(Path directory) throws FileAlreadyExistsException {
    if (existsIn(directory)) {
      throw new FileAlreadyExistsException(
          directory.toString(),
          null,
          "already holds credentials; choose another directory, or use 'winnow credentials"
              + " rotate'");
    }
  }
}
