package com.bilwater.winnow.core.names;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class NameWordsTest {
  @Test
  void copiesAndComparesEveryByteOfEveryLength() {
    MemorySegment text = MemorySegment.ofArray(new byte[64]);
    for (int length = 1; length <= 40; length++) {
      byte[] name = new byte[length];
      new SplittableRandom(length).nextBytes(name);
      byte[] copy = new byte[length];
      NameWords.writeName(text, 3, name, 0, length);
      NameWords.readName(text, 3, copy, length);
      assertThat(copy).isEqualTo(name);
      for (int index = 0; index < length; index++) {
        copy[index]++;
        assertThat(NameWords.isEqual(text, 3, copy, 0, length)).isFalse();
        copy[index]--;
        assertThat(NameWords.isEqual(text, 3, copy, 0, length)).isTrue();
      }
    }
  }
}
