package com.bilwater.winnow.stores.s3;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.stores.source.InputErrors;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/**
 * The keys that sign S3 requests. They come from environment variables or else from the AWS
 * credentials file, never from instance metadata.
 *
 * @param sessionToken empty unless the keys are temporary
 */
public record S3Credentials(String accessKey, String secretKey, String sessionToken) {
  /** Returns the location of the credentials file, which need not exist. */
  public static Optional<Path> findFile(Map<String, String> environment) {
    String file = S3Settings.getVariable(environment, "AWS_SHARED_CREDENTIALS_FILE");
    String home = S3Settings.getVariable(environment, "HOME");
    if (!file.isEmpty()) {
      return Optional.of(Path.of(file.startsWith("~/") ? home + file.substring(1) : file));
    }
    return home.isEmpty() ? Optional.empty() : Optional.of(Path.of(home, ".aws", "credentials"));
  }

  /** Reads the current keys, so that a rotation of the file takes effect with the next request. */
  static S3Credentials readCredentials(Map<String, String> environment) {
    String profile = S3Settings.getVariable(environment, "AWS_PROFILE");
    String section = profile.isEmpty() ? "default" : profile;
    Optional<Path> file = findFile(environment);
    return parseVariables(environment)
        .or(
            () ->
                file.filter(Files::exists)
                    .flatMap(path -> parseVariables(readSection(path, section))))
        .orElseThrow(
            () ->
                new WinnowException(
                    ErrorCode.INPUT_NOT_ALLOWED,
                    "An s3:// location needs the environment variables AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or those keys in the profile [%s] of %s; provide them to every process that uses S3"
                        .formatted(
                            section,
                            file.map(Path::toString).orElse("AWS_SHARED_CREDENTIALS_FILE"))));
  }

  private static Optional<S3Credentials> parseVariables(Map<String, String> variables) {
    return Optional.of(
            new S3Credentials(
                getKey(variables, "AWS_ACCESS_KEY_ID"),
                getKey(variables, "AWS_SECRET_ACCESS_KEY"),
                getKey(variables, "AWS_SESSION_TOKEN")))
        .filter(keys -> !keys.accessKey.isEmpty() && !keys.secretKey.isEmpty());
  }

  /** Refuses a value that the HTTP library would quote in its exception. */
  private static String getKey(Map<String, String> variables, String name) {
    String value = S3Settings.getVariable(variables, name);
    if (value.chars().anyMatch(Character::isISOControl)) {
      throw new WinnowException(
          ErrorCode.INPUT_NOT_ALLOWED,
          name + " has a line break or another control character; write the value on one line");
    }
    return value;
  }

  /** Returns the settings of one section, with upper-case names. */
  private static Map<String, String> readSection(Path file, String section) {
    String text;
    try {
      text = new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw InputErrors.createUnreadable(file.toString(), e);
    }
    Map<String, String> settings = new HashMap<>();
    boolean selected = false;
    for (String line : text.replace("\uFEFF", "").lines().map(String::strip).toList()) {
      String[] assignment = line.split("=", 2);
      if (line.startsWith("[")) {
        selected = line.substring(1).split("]", 2)[0].strip().equals(section);
      } else if (selected && assignment.length == 2) {
        settings.put(assignment[0].strip().toUpperCase(Locale.ROOT), assignment[1]);
      }
    }
    return settings;
  }

  /** Omits the secrets. */
  @Override
  public String toString() {
    return "S3Credentials[accessKey=" + accessKey + "]";
  }
}
