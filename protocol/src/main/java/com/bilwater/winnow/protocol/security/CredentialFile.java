package com.bilwater.winnow.protocol.security;

import com.bilwater.winnow.core.io.DurableFiles;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** The text files of a credentials directory. */
enum CredentialFile {
  NODE_SECRET("node.secret"),
  CLIENT_TOKEN("client.token"),
  AUTHORITY("ca.pem"),
  NODE_CERTIFICATE("node.pem"),
  NODE_KEY("node.key");

  private static final int MIN_LENGTH = 32;

  private final String fileName;

  CredentialFile(String fileName) {
    this.fileName = fileName;
  }

  Path resolvePath(Path directory) {
    return directory.resolve(fileName);
  }

  String read(Path directory) throws IOException {
    return readCredential(resolvePath(directory));
  }

  static String readCredential(Path path) throws IOException {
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
    if (content.length() < MIN_LENGTH) {
      throw new IOException(
          "Credential file %s has %d characters but needs at least %d"
              .formatted(path, content.length(), MIN_LENGTH));
    }
    return content;
  }

  void write(Path directory, String content) throws IOException {
    DurableFiles.writePrivateFile(directory, fileName, content);
  }
}
