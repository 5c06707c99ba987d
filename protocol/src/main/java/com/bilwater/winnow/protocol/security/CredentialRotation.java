package com.bilwater.winnow.protocol.security;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.io.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The two steps that replace credentials in a directory. After each, the operator copies it to the
 * nodes. Any two nodes that are at most one step apart share a generation, so they can connect. See
 * journal/credential-rotation.md.
 */
public final class CredentialRotation {
  /** What a rotation can replace. */
  public enum Credential {
    TOKEN,
    SECRET,
    /** The node certificate, its key and its authority. */
    CERTIFICATE
  }

  /** Holds {@code next} while it is written or deleted, so that nodes never see a part of it. */
  private static final String STAGING_NAME = ".next.tmp";

  private CredentialRotation() {}

  /**
   * Adds the subdirectory {@code next}, with new values of {@code replaced} and copies of the rest.
   * Its {@code ca.pem} has the new and the current authority.
   *
   * @param hostNames the names in a new certificate; null for those of the current one
   */
  public static void addNext(
      Path directory, Set<Credential> replaced, @Nullable List<String> hostNames)
      throws IOException {
    List<CredentialSet> sets = CredentialSet.readGenerations(directory);
    if (sets.size() > 1) {
      throw new WinnowException(
          ErrorCode.INVALID_PARAMETER,
          "%s has an unfinished rotation; finish it with 'winnow credentials promote'"
              .formatted(directory));
    }
    CredentialSet current = sets.getFirst();
    NodeCertificate certificate = current.certificate();
    if (certificate != null && replaced.contains(Credential.CERTIFICATE)) {
      try {
        NodeCertificate next =
            CertificateGenerator.generateCertificate(
                hostNames == null ? certificate.listHostNames() : hostNames);
        certificate = next.withAuthorities(next.authoritiesPem() + certificate.authoritiesPem());
      } catch (GeneralSecurityException e) {
        throw new IOException("Invalid node.pem in " + directory + ": " + e.getMessage(), e);
      }
    }
    CredentialFile.CLUSTER_ID.write(directory, ClusterCredentials.load(directory).getClusterId());
    deleteNext(directory);
    Path staging = directory.resolve(STAGING_NAME);
    writeSet(
        new CredentialSet(
            replaced.contains(Credential.SECRET)
                ? CredentialFile.generateSecret()
                : current.nodeSecret(),
            replaced.contains(Credential.TOKEN)
                ? CredentialFile.generateSecret()
                : current.clientToken(),
            certificate),
        staging);
    Files.move(staging, directory.resolve(CredentialFile.NEXT_DIRECTORY_NAME));
    DurableFiles.syncPath(directory);
  }

  /** Replaces the credentials with those in {@code next}. It may be repeated after a crash. */
  public static void promoteNext(Path directory) throws IOException {
    Path nextDirectory = directory.resolve(CredentialFile.NEXT_DIRECTORY_NAME);
    if (!Files.exists(nextDirectory)) {
      throw new WinnowException(
          ErrorCode.INVALID_PARAMETER,
          "%s does not exist; start a rotation with 'winnow credentials rotate'"
              .formatted(nextDirectory));
    }
    CredentialSet next = CredentialSet.readFiles(nextDirectory);
    NodeCertificate certificate = next.certificate();
    if (certificate != null) {
      try {
        certificate = certificate.withAuthorities(certificate.getIssuerPem());
      } catch (GeneralSecurityException e) {
        throw new IOException("Invalid certificate in " + nextDirectory + ": " + e.getMessage(), e);
      }
    }
    writeSet(new CredentialSet(next.nodeSecret(), next.clientToken(), certificate), directory);
    deleteNext(directory);
  }

  private static void writeSet(CredentialSet set, Path directory) throws IOException {
    if (set.certificate() != null) {
      set.certificate().writeFiles(directory);
    }
    CredentialFile.CLIENT_TOKEN.write(directory, set.clientToken());
    CredentialFile.NODE_SECRET.write(directory, set.nodeSecret());
  }

  private static void deleteNext(Path directory) throws IOException {
    Path staging = directory.resolve(STAGING_NAME);
    Path nextDirectory = directory.resolve(CredentialFile.NEXT_DIRECTORY_NAME);
    deleteDirectory(staging);
    if (Files.exists(nextDirectory)) {
      Files.move(nextDirectory, staging);
      deleteDirectory(staging);
    }
  }

  private static void deleteDirectory(Path directory) throws IOException {
    if (Files.exists(directory)) {
      try (Stream<Path> files = Files.list(directory)) {
        for (Path file : files.toList()) {
          Files.delete(file);
        }
      }
      Files.delete(directory);
    }
  }
}
