package com.bilwater.winnow.stores.s3;

import static com.bilwater.winnow.stores.listing.SuccessMarker.GLOB_CHARACTER;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.stores.listing.InputPattern;
import com.bilwater.winnow.stores.listing.InputTree;
import com.bilwater.winnow.stores.listing.MarkerFile;
import com.bilwater.winnow.stores.listing.SuccessMarker;
import com.bilwater.winnow.stores.listing.TableFormats;
import com.bilwater.winnow.stores.s3.S3Listing.ListedObject;
import com.bilwater.winnow.stores.source.ByteRange;
import com.bilwater.winnow.stores.source.ByteSource;
import com.bilwater.winnow.stores.source.InputErrors;
import com.bilwater.winnow.stores.source.InputStore;
import com.bilwater.winnow.stores.source.MetadataStore;
import com.bilwater.winnow.stores.source.SourceInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The objects at {@code s3://BUCKET/KEY} locations under the input roots. */
public final class S3InputStore implements InputStore, MetadataStore {
  private static final int MAX_EMPTY_PAGE_COUNT = 2000;
  private static final int MAX_PAGE_KEY_COUNT = 1000;
  private static final int MAX_CACHED_PAGE_COUNT = 8;

  private final List<String> roots;
  private final Map<String, String> environment;
  private final Map<String, String> regionsByBucket = new ConcurrentHashMap<>();
  private final S3Outages outages = new S3Outages();

  public S3InputStore(List<String> roots, Map<String, String> environment) {
    this.roots = roots;
    this.environment = environment;
  }

  /** As on a file system, names that exist are literal even if they have glob characters. */
  @Override
  public List<InputFile> listFiles(String location, long maxListingBytes) {
    S3Location name = parseAllowedLocation(location);
    S3Client client = createClient(name);
    Optional<S3Listing> page =
        name.key().isEmpty() || location.endsWith("/")
            ? Optional.empty()
            : ignoreDenial(() -> findFirstPage(client, location, 2, ""));
    Optional<InputFile> object =
        page.map(listing -> listing.objects().getFirst().file())
            .filter(file -> file.location().equals(location));
    // An empty object may be the marker of a directory with the same name.
    boolean nonEmptyObject = object.isPresent() && object.get().sizeBytes() > 0;
    boolean onlyKey = page.isPresent() && page.get().isLast() && page.get().objects().size() == 1;
    if (nonEmptyObject
        && (onlyKey || ignoreDenial(() -> findFirstObject(client, location + "/")).isEmpty())) {
      new TableFormats(location, new Tree(client, location, location)).checkFile(location);
      return List.of(object.get());
    }
    Tree tree = new Tree(client, location);
    try {
      List<InputFile> files =
          new InputPattern(tree.base, tree.glob, maxListingBytes).listFiles(tree);
      if (nonEmptyObject) {
        throw new WinnowException(
            ErrorCode.INPUT_AMBIGUOUS,
            "Input %s is both an object and the prefix of %s; pass %1$s/ to read the objects under it, or rename the object"
                .formatted(location, files.getFirst().location()));
      }
      return files;
    } catch (WinnowException e) {
      if (object.isEmpty() || e.getCode() != ErrorCode.INPUT_NOT_FOUND) {
        throw e;
      }
      return List.of(object.get());
    }
  }

  @Override
  public MarkerFile requireMarker(String location, boolean partsCompared) {
    S3Location name = parseAllowedLocation(location);
    S3Client client = createClient(name);
    Optional<ListedObject> singleObject =
        name.key().isEmpty() || location.endsWith("/")
            ? Optional.empty()
            : ignoreDenial(() -> findObject(client, location))
                .filter(object -> object.file().sizeBytes() > 0);
    int nameStart = location.lastIndexOf('/') + 1;
    Tree tree = singleObject.isPresent() ? null : new Tree(client, location);
    String markerLocation =
        (tree == null ? location.substring(0, nameStart) : tree.base) + SuccessMarker.NAME;
    parseAllowedLocation(markerLocation);
    ListedObject found =
        findObject(client, markerLocation)
            .orElseThrow(() -> SuccessMarker.createNotReady(markerLocation));
    if (partsCompared) {
      SuccessMarker marker = new SuccessMarker(markerLocation, found.modificationTime());
      if (tree == null) {
        marker.requireCurrent(location, singleObject.orElseThrow().modificationTime());
      } else {
        tree.scanEntries(new InputPattern(tree.base, tree.glob, 0).compareWithMarker(tree, marker));
      }
    }
    // All empty objects have the same entity tag.
    return new MarkerFile(
        found.file(),
        found.modificationTime() + found.file().version(),
        tree == null ? SuccessMarker.toFileGlob(location.substring(nameStart)) : tree.glob,
        markerLocation,
        found.modificationTime().toEpochMilli());
  }

  @Override
  public MetadataStore getMetadataStore(String location) {
    return this;
  }

  @Override
  public Optional<InputFile> findFile(String location) {
    return findObject(createClient(parseAllowedLocation(location)), location)
        .map(ListedObject::file);
  }

  @Override
  public void visitNames(String directory, Consumer<String> visitor) {
    S3Client client = createClient(parseAllowedLocation(directory));
    S3Listing.Query query = new S3Listing.Query(directory, MAX_PAGE_KEY_COUNT, "/", "", "");
    for (int pageCount = 0; pageCount < MAX_EMPTY_PAGE_COUNT; pageCount++) {
      S3Listing page = S3Listing.requestPage(client, query);
      page.streamLocations()
          .forEach(location -> visitor.accept(location.substring(directory.length())));
      if (page.isLast()) {
        return;
      }
      query = query.continueAfter(page);
    }
    throw InputErrors.createLimitExceeded(
        directory,
        "the listing has more than %d pages; expire the table's old snapshots"
            .formatted(MAX_EMPTY_PAGE_COUNT));
  }

  public List<InputFile> listSealedFiles(String directory) {
    return InputPattern.listSealedFiles(
        directory, new Tree(createClient(parseAllowedLocation(directory)), directory));
  }

  /** A location, as its longest literal directory and the glob that follows it. */
  private final class Tree implements InputTree {
    private final S3Client client;
    private final String base;
    private final String glob;

    /** By directory, the first page of its entries, which usually answers all lookups there. */
    private final Map<String, S3Listing> firstPages = new HashMap<>();

    Tree(S3Client client, String location) {
      this(client, findBaseDirectory(client, location), location);
    }

    Tree(S3Client client, String base, String location) {
      this.client = client;
      this.base = base;
      glob = location.substring(Math.min(base.length(), location.length()));
    }

    @Override
    public boolean scanEntries(InputPattern pattern) {
      return new S3Scanner(client, pattern, getScanPrefix()).scanObjects()
          && getScanPrefix().equals(base);
    }

    private String getScanPrefix() {
      return base + GLOB_CHARACTER.split(glob, 2)[0];
    }

    /** The scan needs access to all that is under its prefix, so a denial there is a failure. */
    private <T> Optional<T> runLookup(String location, Supplier<Optional<T>> lookup) {
      return location.startsWith(getScanPrefix()) ? lookup.get() : ignoreDenial(lookup);
    }

    @Override
    public boolean isDenied(String directory) {
      return ignoreDenial(() -> Optional.of(findFirstObject(client, directory))).isEmpty();
    }

    @Override
    public Optional<Instant> findFileTime(String location) {
      return findObject(client, location).map(ListedObject::modificationTime);
    }

    @Override
    public Optional<Instant> findSubdirectoryTime(String directory, String name) {
      Supplier<Optional<ListedObject>> lookup =
          () -> findFirstObject(client, directory + name + "/");
      return (directory.startsWith(base) ? lookup.get() : ignoreDenial(lookup))
          .map(ListedObject::modificationTime);
    }

    @Override
    public boolean isAccessible(String directory) {
      return isAllowed(directory);
    }

    @Override
    public List<String> listEnclosingDirectories(String location) {
      List<String> directories = new ArrayList<>();
      for (int end = location.lastIndexOf('/');
          end >= S3Location.SCHEME.length() && isAllowed(location.substring(0, end + 1));
          end = location.lastIndexOf('/', end - 1)) {
        directories.add(location.substring(0, end + 1));
      }
      return directories;
    }

    @Override
    public boolean hasEntry(String directory, String name) {
      return listNames(directory, name).contains(name);
    }

    /**
     * Takes a further request only if the first page of {@code directory} ends before the names.
     */
    @Override
    public List<String> listNames(String directory, String prefix) {
      if (firstPages.size() == MAX_CACHED_PAGE_COUNT) {
        firstPages.clear();
      }
      S3Listing page = firstPages.computeIfAbsent(directory, this::listEntries);
      String start = directory + prefix;
      if (!prefix.isEmpty()
          && !page.isLast()
          && page.streamLocations()
              .noneMatch(entry -> entry.compareTo(start) > 0 && !entry.startsWith(start))) {
        page = listEntries(start);
      }
      return page.streamLocations()
          .filter(entry -> entry.startsWith(start))
          .map(entry -> entry.substring(directory.length()).split("/", 2)[0])
          .distinct()
          .sorted()
          .toList();
    }

    /**
     * Returns the first page with entries that start with {@code prefix}, up to their next slash.
     */
    private S3Listing listEntries(String prefix) {
      return runLookup(prefix, () -> findFirstPage(client, prefix, MAX_NAME_COUNT, "/"))
          .orElse(new S3Listing(List.of(), List.of(), ""));
    }

    @Override
    public Optional<InputStream> openFile(String location) {
      return runLookup(location, () -> findObject(client, location))
          .map(ListedObject::file)
          .map(
              file -> {
                ByteSource source = S3InputStore.this.openFile(file);
                source.announceRanges(List.of(new ByteRange(0, file.sizeBytes())));
                return new FilterInputStream(
                    new SourceInputStream(file, source, 0, file.sizeBytes())) {
                  @Override
                  public void close() throws IOException {
                    source.close();
                  }
                };
              });
    }
  }

  /** Returns the longest directory of {@code location} that is literal, with a trailing slash. */
  private String findBaseDirectory(S3Client client, String location) {
    String directory = location.endsWith("/") ? location : location + "/";
    while (GLOB_CHARACTER.matcher(directory).find()) {
      String prefix = directory;
      String parent =
          directory.substring(0, directory.lastIndexOf('/', directory.length() - 2) + 1);
      if (!isAllowed(parent) || ignoreDenial(() -> findFirstObject(client, prefix)).isPresent()) {
        break;
      }
      directory = parent;
    }
    return directory;
  }

  /** An object sorts first among the keys that start with its key. */
  private static Optional<ListedObject> findObject(S3Client client, String location) {
    return findFirstObject(client, location)
        .filter(object -> object.file().location().equals(location));
  }

  private static Optional<ListedObject> findFirstObject(S3Client client, String prefix) {
    return findFirstPage(client, prefix, 1, "").map(page -> page.objects().getFirst());
  }

  /** Returns the first page that is not empty. */
  private static Optional<S3Listing> findFirstPage(
      S3Client client, String prefix, int keysPerPage, String delimiter) {
    S3Location name = S3Location.parseLocation(prefix);
    if (name.key().getBytes(StandardCharsets.UTF_8).length > S3Location.MAX_KEY_BYTES) {
      return Optional.empty();
    }
    S3Listing.Query query = new S3Listing.Query(prefix, keysPerPage, delimiter, "", "");
    for (int pageCount = 0; pageCount < MAX_EMPTY_PAGE_COUNT; pageCount++) {
      S3Listing page = S3Listing.requestPage(client, query);
      if (page.streamLocations().findAny().isPresent()) {
        return Optional.of(page);
      } else if (page.isLast()) {
        return Optional.empty();
      }
      query = query.continueAfter(page);
    }
    throw InputErrors.createLimitExceeded(
        prefix,
        "the listing starts with %d empty pages; remove the bucket's delete markers"
            .formatted(MAX_EMPTY_PAGE_COUNT));
  }

  /** For lookups outside the input's directory, because a policy may allow only that directory. */
  private static <T> Optional<T> ignoreDenial(Supplier<Optional<T>> lookup) {
    try {
      return lookup.get();
    } catch (WinnowException e) {
      if (e.getCode() == ErrorCode.INPUT_NOT_ALLOWED) {
        return Optional.empty();
      }
      throw e;
    }
  }

  @Override
  public ByteSource openFile(InputFile file) {
    S3Location name = parseAllowedLocation(file.location());
    outages.requireResponsive(name.bucket());
    S3Client client = createClient(name);
    return new S3ByteSource(
        file, client, name.key(), () -> outages.recordTimeout(name.bucket(), client));
  }

  private S3Client createClient(S3Location name) {
    return new S3Client(environment, name.bucket(), regionsByBucket);
  }

  private boolean isAllowed(String location) {
    return S3Location.isUnderRoots(location, roots);
  }

  private S3Location parseAllowedLocation(String location) {
    S3Location name = S3Location.parseLocation(location);
    if (!name.isWellFormed()) {
      throw InputErrors.createInvalidParameter(
          "Input %s must have the form s3://BUCKET/KEY, without \"..\" segments"
              .formatted(location));
    }
    if (!isAllowed(location)) {
      throw InputErrors.createNotAllowed(location, roots);
    }
    return name;
  }
}
