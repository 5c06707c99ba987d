package com.bilwater.winnow.server.coordinator.catalog;

import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.InputReport;
import com.bilwater.winnow.protocol.api.JobEvent;
import com.bilwater.winnow.protocol.api.UploadOffer;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The form and the size that the catalog's values have on the heap. */
public final class CatalogHeap {
  private static final int OBJECT_HEADER_BYTES = 8;
  private static final int ARRAY_HEADER_BYTES = 12;
  private static final int REFERENCE_BYTES = 4;
  private static final int STRING_BYTES = 24;
  private static final int COLLECTION_BYTES = 56;
  private static final int MAP_BYTES = 152;
  private static final int MAP_ENTRY_BYTES = 40;

  /** An event without its strings. */
  private static final int EVENT_BYTES = 24;

  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          return Arrays.stream(type.getRecordComponents()).map(CatalogHeap::getField).toList();
        }
      };

  private CatalogHeap() {}

  static JobSpec packSpec(JobSpec spec) {
    List<String> columns = spec.inputOptions().columns();
    return columns == null
        ? spec
        : spec.toBuilder()
            .inputOptions(
                spec.inputOptions().toBuilder()
                    .columns(PackedList.packElements(String.class, columns))
                    .build())
            .build();
  }

  static InputReport packReport(InputReport report) {
    return new InputReport(
        PackedList.packElements(String.class, report.columns()),
        report.fileCount(),
        report.byteCount(),
        report.recordCount(),
        report.metric(),
        report.notes(),
        report.snapshotId(),
        report.sideSnapshotIds());
  }

  /** Returns an equal offer whose file lists are compressed. */
  public static UploadOffer packOffer(UploadOffer offer) {
    return new UploadOffer(
            PackedList.packElements(InputFile.class, offer.files()),
            PackedList.packElements(InputFile.class, offer.sideFiles()),
            offer.forced(),
            offer.failure(),
            offer.changeTimeSum(),
            offer.sideChangeTimeSum(),
            offer.marker())
        .withSideRanges(offer.sideRanges())
        .withSelection(offer.selection());
  }

  /**
   * Returns the heap that {@code value} takes in the catalog, with compact object headers. It
   * visits every component, so one that is added to a record is counted.
   */
  public static long estimateBytes(@Nullable Object value) {
    return switch (value) {
      case null -> 0;
      case Enum<?> _, Boolean _ -> 0;
      case Number _ -> OBJECT_HEADER_BYTES + Long.BYTES;
      case String text ->
          STRING_BYTES
              + getArrayBytes(text.length() * (text.chars().allMatch(unit -> unit < 256) ? 1L : 2));
      case byte[] bytes -> getArrayBytes(bytes.length);
      case PackedList<?> list -> COLLECTION_BYTES + list.getCompressedBytes();
      case Collection<?> elements ->
          COLLECTION_BYTES + (long) REFERENCE_BYTES * elements.size() + sumBytes(elements);
      case Map<?, ?> map ->
          map.isEmpty()
              ? COLLECTION_BYTES
              : MAP_BYTES
                  + (long) MAP_ENTRY_BYTES * map.size()
                  + sumBytes(map.keySet())
                  + sumBytes(map.values());
      // Event types, the messages of health changes and the ids of holders are interned.
      case JobEvent event -> EVENT_BYTES + (isShared(event) ? 0 : estimateBytes(event.message()));
      case StoredResult result -> estimateRecordBytes(result) - sumBytes(result.holderIds());
      case InputReport report -> estimateRecordBytes(packReport(report));
      case JobSpec spec -> estimateRecordBytes(packSpec(spec));
      // The leader encodes an offer for its driver, and may do so for many drivers at once.
      case UploadOffer offer ->
          estimateRecordBytes(offer)
              + getEncodedBytes(offer.files())
              + getEncodedBytes(offer.sideFiles());
      case Record record -> estimateRecordBytes(record);
      default -> getArrayBytes((long) Long.BYTES * Array.getLength(value));
    };
  }

  /** Returns an equal event that shares its strings with the events of other jobs. */
  static JobEvent internEvent(JobEvent event) {
    return new JobEvent(
        event.timeMillis(),
        event.type().intern(),
        isShared(event) ? event.message().intern() : event.message());
  }

  private static boolean isShared(JobEvent event) {
    return event.type().equals("HEALTH_CHANGED");
  }

  private static long getEncodedBytes(List<InputFile> files) {
    return files instanceof PackedList<?> list ? list.getEncodedBytes() : 0;
  }

  private static long sumBytes(Collection<?> values) {
    return values.stream().mapToLong(CatalogHeap::estimateBytes).sum();
  }

  private static long estimateRecordBytes(Record record) {
    long shallowBytes = OBJECT_HEADER_BYTES;
    long referencedBytes = 0;
    for (Field field : FIELDS.get(record.getClass())) {
      Class<?> type = field.getType();
      shallowBytes += type == long.class || type == double.class ? Long.BYTES : REFERENCE_BYTES;
      try {
        referencedBytes += type.isPrimitive() ? 0 : estimateBytes(field.get(record));
      } catch (IllegalAccessException exception) {
        throw new IllegalStateException(exception);
      }
    }
    return alignBytes(shallowBytes) + referencedBytes;
  }

  private static Field getField(RecordComponent component) {
    try {
      Field field = component.getDeclaringRecord().getDeclaredField(component.getName());
      field.setAccessible(true);
      return field;
    } catch (NoSuchFieldException exception) {
      throw new IllegalStateException(exception);
    }
  }

  private static long getArrayBytes(long contentBytes) {
    return alignBytes(ARRAY_HEADER_BYTES + contentBytes);
  }

  private static long alignBytes(long byteCount) {
    return (byteCount + 7) & ~7L;
  }
}
