package com.bilwater.winnow.protocol.security;

import com.bilwater.winnow.core.io.DurableFiles;
import com.bilwater.winnow.runtime.NodeRuntime;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HexFormat;

/** The text files of a credentials directory. */
enum CredentialFile {
  NODE_SECRET("node.secret"),
  CLIENT_TOKEN("client.token"),
  AUTHORITY("ca.pem"),
  NODE_CERTIFICATE("node.pem"),
  NODE_KEY("node.key"),

  /** Exists from the first rotation on. Until then the id is derived from the node secret. */
  CLUSTER_ID("cluster.id", 16);

  /** The subdirectory with the credentials that a rotation introduces. */
  static final String NEXT_DIRECTORY_NAME = "next";

  private static final int SECRET_BYTES = 32;

  private final String fileName;
  private final int minLength;

  CredentialFile(String fileName) {
    this(fileName, 32);
  }

  CredentialFile(String fileName, int minLength) {
    this.fileName = fileName;
    this.minLength = minLength;
  }

  static String generateSecret() {
    byte[] secret = new byte[SECRET_BYTES];
    NodeRuntime.getCurrent().getSecureRandom().nextBytes(secret);
    return HexFormat.of().formatHex(secret);
  }

  Path resolvePath(Path directory) {
    return directory.resolve(fileName);
  }

  String read(Path directory) throws IOException {
    Path path = resolvePath(directory);
    String content;
    try {
      content = Files.readString(path).strip();
    } catch (NoSuchFileException | AccessDeniedException e) {
      throw new IOException(
          ("Credential file %s is missing or unreadable; copy it from the directory that"
                  + " 'winnow credentials create' wrote")
              .formatted(path),
          e);
    }
    if (content.length() < minLength) {
      throw new IOException(
          "Credential file %s has %d characters but needs at least %d"
              .formatted(path, content.length(), minLength));
    }
    // The HTTP library would quote the token in its exception.
    if (this == CLIENT_TOKEN && !content.chars().allMatch(code -> code >= ' ' && code <= '~')) {
      throw new IOException(
          "Credential file %s must have one line of printable ASCII characters; replace it with the cluster's client.token"
              .formatted(path));
    }
    return content;
  }

  void write(Path directory, String content) throws IOException {
    DurableFiles.writePrivateFile(directory, fileName, content.strip() + "\n");
  }
}
