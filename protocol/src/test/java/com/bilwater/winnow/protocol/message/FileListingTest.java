package com.bilwater.winnow.protocol.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.input.InputFile;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FileListingTest {
  /** Returns objects whose entity tags are random, and whose names have one or many UUIDs. */
  private static List<InputFile> createObjects(int objectCount, boolean sharedUuid) {
    Random random = new Random(1);
    return IntStream.range(0, objectCount)
        .mapToObj(
            index ->
                new InputFile(
                    "s3://exports/flows/day=2027-01-08/part-%06d-%s-c000.snappy.parquet"
                        .formatted(
                            index,
                            sharedUuid
                                ? new UUID(1, 2)
                                : new UUID(random.nextLong(), random.nextLong())),
                    random.nextInt(1 << 24),
                    "\"%016x%016x\"".formatted(random.nextLong(), random.nextLong())))
        .toList();
  }

  @Test
  void holdsLargeSparkExportButRefusesListingBeyondOneMessage() {
    assertThat(FileListing.compressFiles(createObjects(200_000, true), null).decompressFiles())
        .hasSize(200_000);
    assertThatThrownBy(() -> FileListing.compressFiles(createObjects(140_000, false), null))
        .hasMessageContainingAll("140000 input files", "limit is 6291456");
  }

  @Test
  void storesNumberedPartsInUnderAFifthOfTheirListingBytes() {
    List<InputFile> files =
        IntStream.range(0, 15_000)
            .mapToObj(
                index ->
                    new InputFile(
                        "/data/exports/flows/2027-01-08/part-%06d.csv".formatted(index),
                        300 + index % 50,
                        Long.toString(1_800_000_000_000_000_000L + 1_234_567L * index, 36)))
            .toList();

    FileListing listing = FileListing.compressFiles(files, null);

    assertThat(listing.decompressFiles()).isEqualTo(files);
    assertThat(5L * listing.compressedBytes().length).isLessThan(InputFile.getListingBytes(files));
  }
}
