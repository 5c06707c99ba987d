package com.bilwater.winnow.core.names;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.Ipv4Addresses;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.StringColumn;
import com.bilwater.winnow.core.round.StackMemory;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VertexIdEncoderTest {
  private static final List<ColumnType> TYPES = List.of(ColumnType.STRING, ColumnType.STRING);
  private static final String ADDRESS = "0.0.1.2";
  private static final int BATCH_ROWS = 700;

  /** Encodes endpoints, checks that ids and bindings restore each, and counts the bindings. */
  private static int encodeAndRestore(List<String> endpoints, int hashBits) {
    NameHash hash = NameHash.createHash(1, hashBits);
    List<Long> ids = new ArrayList<>();
    Map<Long, String> namesByPosition = new HashMap<>();
    int cacheBytes = VertexIdEncoder.MIN_CACHE_BYTES;
    VertexIdEncoder encoder =
        new VertexIdEncoder(
            TYPES,
            hash,
            new StackMemory(MemorySegment.ofArray(new long[cacheBytes / Long.BYTES])),
            cacheBytes,
            edges -> {
              for (int index = 0; index < 2 * edges.getRowCount(); index++) {
                ids.add(edges.getLongs(index % 2)[index / 2]);
              }
            },
            bindings -> {
              StringColumn names = bindings.getStrings(0);
              for (int row = 0; row < bindings.getRowCount(); row++) {
                namesByPosition.put(
                    bindings.getLongs(1)[row],
                    new String(
                        names.getBytes(), names.getOffset(row), names.getLength(row), ISO_8859_1));
              }
            });
    RecordBatch batch = new RecordBatch(TYPES, BATCH_ROWS);
    List<Long> expectedIds = new ArrayList<>();
    for (int position = 0; position < endpoints.size(); position++) {
      byte[] name = endpoints.get(position).getBytes(ISO_8859_1);
      int row = position / 2 % BATCH_ROWS;
      StringColumn column = batch.getStrings(position % 2);
      column.setValue(row, name, 0, name.length);
      expectedIds.add(endpoints.get(position).equals(ADDRESS) ? 258 : hash.hashName(column, row));
      if ((position + 1) % (2 * BATCH_ROWS) == 0 || position + 1 == endpoints.size()) {
        batch.setRowCount(row + 1);
        encoder.writeBatch(batch);
      }
    }
    encoder.flushBindings();

    assertEquals(expectedIds, ids);
    Map<Long, String> namesById = new HashMap<>();
    for (int position = 0; position < endpoints.size(); position++) {
      long id = ids.get(position);
      if (namesByPosition.containsKey((long) position)) {
        namesById.put(id, namesByPosition.get((long) position));
      }
      assertEquals(
          endpoints.get(position), Ipv4Addresses.isAddress(id) ? ADDRESS : namesById.get(id));
    }
    return namesByPosition.size();
  }

  /** Names differ in one byte or in their length, may end with zero bytes, and grow longer. */
  @ParameterizedTest
  @CsvSource({"1,20", "8,9", "8,40", "12,70", "16,300", "63,15", "63,40", "63,1024"})
  void bindingsRestoreEveryEndpoint(int hashBits, int maxLength) {
    SplittableRandom random = new SplittableRandom(maxLength);
    List<String> endpoints = new ArrayList<>();
    for (int position = 0; position < 20_000; position++) {
      byte[] name = new byte[1 + random.nextInt(1 + (maxLength - 1) * position / 19_000)];
      name[random.nextInt(name.length)] = (byte) (random.nextInt(4) * 85);
      endpoints.add(
          switch (random.nextInt(10)) {
            case 0 -> ADDRESS;
            case 1, 2, 3 -> position < 9 ? "a" : endpoints.get(position - random.nextInt(1, 10));
            default -> new String(name, ISO_8859_1);
          });
    }
    encodeAndRestore(endpoints, hashBits);
  }

  @Test
  void stopsBindingARareLongName() {
    List<String> endpoints =
        IntStream.range(0, 100_000)
            .mapToObj(index -> index % 200 == 0 ? "long".repeat(25) : "s" + index % 10)
            .toList();

    assertThat(encodeAndRestore(endpoints, NameHash.BIT_COUNT)).isLessThan(100);
  }

  @Test
  void bindsEachNameOnceAfterTheSlotsHaveWidened() {
    List<String> endpoints =
        IntStream.range(0, 40_000)
            .mapToObj(
                index ->
                    index % 2 == 0 || index < 2000
                        ? "s" + index % 100
                        : "target.example.net/" + index % 100)
            .toList();

    assertThat(encodeAndRestore(endpoints, NameHash.BIT_COUNT)).isBetween(150, 600);
  }
}
