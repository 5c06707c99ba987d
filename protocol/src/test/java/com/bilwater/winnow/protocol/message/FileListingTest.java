package com.bilwater.winnow.protocol.message;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.input.InputFile;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FileListingTest {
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
