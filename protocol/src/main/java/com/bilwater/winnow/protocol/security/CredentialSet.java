package com.bilwater.winnow.protocol.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The contents of one generation of a node's credential files.
 *
 * @param certificate null unless the directory has the files of TLS
 */
record CredentialSet(String nodeSecret, String clientToken, @Nullable NodeCertificate certificate) {
  static CredentialSet readFiles(Path directory) throws IOException {
    String nodeSecret = CredentialFile.NODE_SECRET.read(directory);
    String clientToken = CredentialFile.CLIENT_TOKEN.read(directory);
    if (nodeSecret.equals(clientToken)) {
      throw new IOException("The node secret and the client token in " + directory + " are equal");
    }
    return new CredentialSet(
        nodeSecret,
        clientToken,
        NodeCertificate.existsIn(directory) ? NodeCertificate.readFiles(directory) : null);
  }

  /** Returns the set of {@code directory} and then that of its rotation, if that is another one. */
  static List<CredentialSet> readGenerations(Path directory) throws IOException {
    CredentialSet current = readFiles(directory);
    Path nextDirectory = directory.resolve(CredentialFile.NEXT_DIRECTORY_NAME);
    CredentialSet next = Files.exists(nextDirectory) ? readFiles(nextDirectory) : current;
    return next.computeId().equals(current.computeId()) ? List.of(current) : List.of(current, next);
  }

  /** Returns a public fingerprint of everything but the trusted authorities. */
  String computeId() {
    String text =
        "credentials-id "
            + clientToken
            + (certificate == null
                ? ""
                : " " + certificate.certificatePem() + certificate.keyPem());
    return HexFormat.of().formatHex(computeMac(text), 0, 4);
  }

  String deriveClusterId() {
    return HexFormat.of().formatHex(computeMac("cluster-id"), 0, 8);
  }

  /**
   * It depends on the node secret, the client token and, with TLS, {@code node.key}. A node that
   * accepts only a replaced credential therefore cannot connect to the others.
   */
  NodeKey deriveNodeKey(boolean tlsEnabled) {
    byte[] privateKey = tlsEnabled ? Objects.requireNonNull(certificate).decodeKey() : new byte[0];
    return new NodeKey(
        computeMac("node-key " + HexFormat.of().formatHex(privateKey) + " " + clientToken));
  }

  private byte[] computeMac(String text) {
    return new NodeKey(nodeSecret.getBytes(UTF_8)).computeMac(text.getBytes(UTF_8));
  }

  @Override
  public String toString() {
    return computeId();
  }
}
