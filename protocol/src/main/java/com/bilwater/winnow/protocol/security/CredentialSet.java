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
   * With TLS it depends on {@code node.key} too, so replacing either file locks out the old one.
   */
  NodeKey deriveNodeKey(boolean tlsEnabled) {
    if (!tlsEnabled) {
      return new NodeKey(nodeSecret.getBytes(UTF_8));
    }
    return new NodeKey(
        computeMac(
            "node-key "
                + HexFormat.of().formatHex(Objects.requireNonNull(certificate).decodeKey())));
  }

  private byte[] computeMac(String text) {
    return deriveNodeKey(false).computeMac(text.getBytes(UTF_8));
  }

  @Override
  public String toString() {
    return computeId();
  }
}
