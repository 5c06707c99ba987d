package com.bilwater.winnow.formats.compression;

import io.airlift.compress.v3.internal.NativeLoader;
import java.lang.foreign.Arena;
import java.lang.foreign.SymbolLookup;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;

/** Loads the libzstd of aircompressor. */
final class ZstdLibrary {
  private ZstdLibrary() {}

  /**
   * An installation has the library beside its jars. Other programs let aircompressor extract it to
   * the temporary directory, which fails if that is mounted {@code noexec}.
   */
  @SuppressWarnings("restricted")
  static SymbolLookup loadLibrary() {
    String system =
        System.getProperty("os.name").toLowerCase(Locale.ROOT).replace("mac os x", "macos");
    String architecture = System.getProperty("os.arch").replace("x86_64", "amd64");
    URI jar =
        URI.create(
            NativeLoader.class.getProtectionDomain().getCodeSource().getLocation().toString());
    Path library =
        Path.of(jar)
            .resolveSibling(
                Path.of(
                    "aircompressor", system + "-" + architecture, System.mapLibraryName("zstd")));
    return Files.isReadable(library)
        ? SymbolLookup.libraryLookup(library, Arena.global())
        : NativeLoader.loadLibrary("zstd");
  }
}
