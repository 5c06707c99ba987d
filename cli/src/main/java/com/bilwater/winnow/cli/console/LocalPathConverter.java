package com.bilwater.winnow.cli.console;

import com.bilwater.winnow.client.download.AtomicFile;
import com.bilwater.winnow.core.error.WinnowException;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Converts a path option, and rejects a URL. */
public final class LocalPathConverter implements ITypeConverter<Path> {
  @Override
  public Path convert(String text) {
    try {
      AtomicFile.requireLocalPath(text);
    } catch (WinnowException e) {
      throw new TypeConversionException(e.getMessage());
    }
    return Path.of(text);
  }

  /** Converts the value of an option that picocli leaves as text, or throws a usage error. */
  public static Path parsePath(String optionName, String text) {
    try {
      return new LocalPathConverter().convert(text);
    } catch (TypeConversionException | InvalidPathException e) {
      throw new UsageException(
          "Invalid value for option '%s': %s".formatted(optionName, e.getMessage()), e);
    }
  }
}
