package com.bilwater.winnow.server.driver.input;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.job.WorkerPartMode;
import java.util.List;
import org.junit.jupiter.api.Test;

class PartHashTest {
  private static List<Long> hashPart(long sizeBytes, WorkerPartMode mode) {
    return WorkerPartListing.hashPart(new InputFile("/input/part.csv", sizeBytes, "1"), mode);
  }

  @Test
  void identifiesADistinctPartByItsNameAndByItsSize() {
    List<Long> nameHashes = hashPart(1, WorkerPartMode.VERIFY);

    assertThat(hashPart(2, WorkerPartMode.VERIFY)).isEqualTo(nameHashes);
    assertThat(hashPart(2, WorkerPartMode.DISTINCT))
        .containsAll(nameHashes)
        .isNotEqualTo(hashPart(1, WorkerPartMode.DISTINCT));
  }

  @Test
  void identifiesADistinctPartByItsModificationTimeButNotByItsInode() {
    List<Long> hashes = hashPart(1, WorkerPartMode.DISTINCT);

    assertThat(hashDistinctPart("1@ab#cd")).isEqualTo(hashes);
    assertThat(hashDistinctPart("2")).startsWith(hashes.getFirst()).isNotEqualTo(hashes);
  }

  @Test
  void omitsAnEmptyFile() {
    assertThat(hashPart(0, WorkerPartMode.VERIFY)).isEmpty();
  }

  private static List<Long> hashDistinctPart(String version) {
    return WorkerPartListing.hashPart(
        new InputFile("/input/part.csv", 1, version), WorkerPartMode.DISTINCT);
  }
}
