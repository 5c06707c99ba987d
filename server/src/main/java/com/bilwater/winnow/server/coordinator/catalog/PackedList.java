package com.bilwater.winnow.server.coordinator.catalog;

import com.bilwater.winnow.core.codec.RecordCodec;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.AbstractSequentialList;
import java.util.Iterator;
import java.util.List;
import java.util.ListIterator;
import java.util.NoSuchElementException;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * An immutable list that is compressed on the heap. Iteration decodes one element at a time, and
 * access by index decodes all of them. It is stored and sent like any other list.
 */
final class PackedList<T> extends AbstractSequentialList<T> {
  private static final int MIN_ENCODED_BYTES = 256;

  private final Class<T> elementType;
  private final int elementCount;
  private final int encodedBytes;
  private final byte[] compressed;

  private PackedList(Class<T> elementType, int elementCount, int encodedBytes, byte[] compressed) {
    this.elementType = elementType;
    this.elementCount = elementCount;
    this.encodedBytes = encodedBytes;
    this.compressed = compressed;
  }

  /** Returns a packed copy of {@code elements}, or the list itself if it is packed or small. */
  static <T> List<T> packElements(Class<T> elementType, List<T> elements) {
    if (elements instanceof PackedList || isSmall(elementType, elements)) {
      return elements;
    }
    var bytes = new ByteArrayOutputStream();
    var output = new DataOutputStream(new BufferedOutputStream(new DeflaterOutputStream(bytes)));
    try (output) {
      for (T element : elements) {
        byte[] encoded = RecordCodec.encode(elementType, element);
        output.writeInt(encoded.length);
        output.write(encoded);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return new PackedList<>(elementType, elements.size(), output.size(), bytes.toByteArray());
  }

  private static <T> boolean isSmall(Class<T> elementType, List<T> elements) {
    return elements.size() < MIN_ENCODED_BYTES / Long.BYTES
        && elements.stream().mapToLong(item -> RecordCodec.encode(elementType, item).length).sum()
            < MIN_ENCODED_BYTES;
  }

  int getCompressedBytes() {
    return compressed.length;
  }

  /** Returns an upper bound on the size of the list in a message. */
  int getEncodedBytes() {
    return encodedBytes;
  }

  @Override
  public int size() {
    return elementCount;
  }

  @Override
  public ListIterator<T> listIterator(int index) {
    return stream().toList().listIterator(index);
  }

  @Override
  public Iterator<T> iterator() {
    var input =
        new DataInputStream(
            new BufferedInputStream(new InflaterInputStream(new ByteArrayInputStream(compressed))));
    return new Iterator<>() {
      private int remainingCount = elementCount;

      @Override
      public boolean hasNext() {
        return remainingCount > 0;
      }

      @Override
      public T next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        try {
          T element = RecordCodec.decode(elementType, input.readNBytes(input.readInt()));
          if (--remainingCount == 0) {
            input.close();
          }
          return element;
        } catch (IOException exception) {
          throw new UncheckedIOException(exception);
        }
      }
    };
  }
}
