package com.bilwater.winnow.cli.console;

import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Converts a path option, and rejects a URL, which would otherwise name a local directory. */
public final class LocalPathConverter implements ITypeConverter<Path> {
  /** One slash is enough, because path libraries collapse the two of a URL. */
  private static final Pattern URL_PREFIX = Pattern.compile("([A-Za-z][A-Za-z0-9+.-]*):/");

  @Override
  public Path convert(String text) {
    Matcher matcher = URL_PREFIX.matcher(text);
    if (matcher.lookingAt()) {
      throw new TypeConversionException(
          "'%s' has the scheme %s, but this must be a local path; for a directory of that name, write ./%s"
              .formatted(text, matcher.group(1), text));
    }
    return Path.of(text);
  }
}
