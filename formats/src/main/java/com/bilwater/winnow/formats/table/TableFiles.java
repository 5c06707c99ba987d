package com.bilwater.winnow.formats.table;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.stores.listing.InputPattern;
import com.bilwater.winnow.stores.s3.S3Location;
import com.bilwater.winnow.stores.source.ByteRange;
import com.bilwater.winnow.stores.source.ByteSource;
import com.bilwater.winnow.stores.source.FileSignature;
import com.bilwater.winnow.stores.source.InputErrors;
import com.bilwater.winnow.stores.source.InputStore;
import com.bilwater.winnow.stores.source.OpenFile;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;

/**
 * Reads the metadata files of one table, and collects its data files within the limits of a
 * listing.
 */
final class TableFiles {
  private static final int BUFFER_BYTES = 32 << 10;
  private static final int GZIP_RATIO = 16;

  /** The heap that names of removed files may take, as the links of a directory scan may. */
  private static final int SCAN_BYTES_PER_LISTING_BYTE = 4;

  /** A small listing has no reservation, so it decodes at most this much metadata at once. */
  private static final long MAX_SMALL_METADATA_BYTES = 128 << 10;

  private static final Pattern S3_SCHEME = Pattern.compile("^s3[an]?://");
  private static final Pattern FILE_SCHEME = Pattern.compile("^file:/+");

  /** Reads a stream, and leaves it open. */
  @FunctionalInterface
  interface StreamParser<T> {
    T parseStream(InputStream input) throws IOException;
  }

  private final InputStore store;
  private final String location;
  private final long maxListingBytes;
  private final Map<String, InputFile> dataFiles = new TreeMap<>();
  private long listingBytes;
  private long scanBytes;

  TableFiles(InputStore store, String location, long maxListingBytes) {
    this.store = store;
    this.location = location;
    this.maxListingBytes =
        Math.min(
            maxListingBytes, InputPattern.getMaxListingBytes(Runtime.getRuntime().maxMemory()));
  }

  String getLocation() {
    return location;
  }

  /** Returns the input as a directory, with a trailing slash. */
  String getRoot() {
    return location.endsWith("/") ? location : location + "/";
  }

  /** Converts an absolute path or URI of the metadata to a location, or refuses its scheme. */
  String convertUri(String uri) {
    String converted =
        S3_SCHEME
            .matcher(FILE_SCHEME.matcher(uri).replaceFirst("/"))
            .replaceFirst(S3Location.SCHEME);
    if (!converted.startsWith("/") && !converted.startsWith(S3Location.SCHEME)) {
      throw createUnsupported(
          "the file " + InputErrors.quoteText(uri) + ", which is neither on disk nor on S3",
          "copy the table");
    }
    return converted;
  }

  WinnowException createUnsupported(String feature, String remedy) {
    return new WinnowException(
        ErrorCode.INPUT_MALFORMED,
        "Table %s cannot be read, because it has %s; %s".formatted(location, feature, remedy));
  }

  void visitNames(String directory, Consumer<String> visitor) {
    store.getMetadataStore(directory).visitNames(directory, visitor);
  }

  boolean hasFile(String fileLocation) {
    return store.getMetadataStore(fileLocation).findFile(fileLocation).isPresent();
  }

  private InputFile requireFile(String fileLocation) {
    return store
        .getMetadataStore(fileLocation)
        .findFile(fileLocation)
        .orElseThrow(
            () ->
                new WinnowException(
                    ErrorCode.INPUT_INCOMPLETE,
                    "Table %s lacks %s, so the snapshot has expired or the table was copied in part"
                        .formatted(location, fileLocation)));
  }

  <T> T accessFile(String fileLocation, Function<OpenFile, T> action) {
    InputFile file = requireFile(fileLocation);
    try (ByteSource source = store.openFile(file)) {
      return action.apply(new OpenFile(file, source, FileSignature.PLAIN));
    } catch (IOException e) {
      throw InputErrors.createUnreadable(fileLocation, e);
    }
  }

  /** Passes the content of a file to {@code parser}, decompressed if its name says gzip. */
  <T> T parseFile(String fileLocation, StreamParser<T> parser) {
    return accessFile(
        fileLocation,
        file -> {
          boolean compressed =
              fileLocation.endsWith(".gz") || fileLocation.endsWith(".gz.metadata.json");
          admitMetadata(file.getSizeBytes() * (compressed ? GZIP_RATIO : 1));
          file.source().announceRanges(List.of(new ByteRange(0, file.getSizeBytes())));
          InputStream input =
              new BufferedInputStream(file.openRange(0, file.getSizeBytes()), BUFFER_BYTES);
          try (InputStream content = compressed ? new GZIPInputStream(input) : input) {
            return parser.parseStream(content);
          } catch (IOException e) {
            throw InputErrors.createMalformed(
                fileLocation,
                "the metadata is corrupt or truncated (%s)"
                    .formatted(Objects.requireNonNullElse(e.getMessage(), "it ends early")));
          }
        });
  }

  /** Adds a live data file. An object is not looked up, because that would take a request each. */
  void addDataFile(String fileLocation, long sizeBytes) {
    InputFile file =
        fileLocation.startsWith(S3Location.SCHEME)
            ? new InputFile(fileLocation, sizeBytes, InputFile.IMMUTABLE_VERSION)
            : requireFile(fileLocation);
    if (file.sizeBytes() != sizeBytes) {
      throw InputErrors.createMalformed(
          fileLocation,
          "the file has %d bytes, but the table's metadata says %d; restore it"
              .formatted(file.sizeBytes(), sizeBytes));
    }
    if (dataFiles.put(file.location(), file) != null) {
      throw InputErrors.createMalformed(
          location, "the snapshot lists %s twice; repair the table".formatted(fileLocation));
    }
    listingBytes += file.getListingBytes();
    requireLimits();
  }

  /** Fails a small listing, which its caller then repeats with a reservation of heap. */
  void admitMetadata(long byteCount) {
    if (maxListingBytes <= InputPattern.SMALL_LISTING_BYTES
        && byteCount > MAX_SMALL_METADATA_BYTES) {
      throw InputErrors.createLimitExceeded(
          location,
          "%d bytes of metadata exceed the limit of a listing of %d bytes"
              .formatted(byteCount, maxListingBytes));
    }
  }

  /** Counts the heap of a name that is kept while the metadata is read. */
  void chargeBytes(long byteCount) {
    scanBytes += byteCount;
    requireLimits();
  }

  private void requireLimits() {
    if (dataFiles.size() > InputPattern.MAX_FILE_COUNT
        || listingBytes > maxListingBytes
        || scanBytes > SCAN_BYTES_PER_LISTING_BYTE * maxListingBytes) {
      throw new WinnowException(
          ErrorCode.INPUT_LIMIT_EXCEEDED,
          "Table %s exceeds the limit of %d files with %d bytes of names; select partitions with --where, compact the table, export fewer columns, write a checkpoint of a Delta log, or raise the workers' --memory"
              .formatted(location, InputPattern.MAX_FILE_COUNT, maxListingBytes));
    }
  }

  /** Returns the data files in name order. */
  List<InputFile> listDataFiles() {
    return List.copyOf(dataFiles.values());
  }
}
