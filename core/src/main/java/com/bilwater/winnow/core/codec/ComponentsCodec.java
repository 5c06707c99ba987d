package com.bilwater.winnow.core.codec;

import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.RecordComponent;
import org.jspecify.annotations.Nullable;

/** Encodes a record as its byte length followed by its components in declaration order. */
final class ComponentsCodec extends ValueCodec {
  private final Class<?> recordType;

  /** Derived on first use, which permits recursive types and skips unused ones. */
  private volatile @Nullable Layout cachedLayout;

  ComponentsCodec(Class<?> recordType) {
    this.recordType = recordType;
  }

  @Override
  void write(ByteWriter writer, @Nullable Object value) {
    if (value == null) {
      writer.writeNull();
      return;
    }
    int startOffset = writer.beginSection();
    try {
      Layout layout = getLayout();
      for (int index = 0; index < layout.fields.length; index++) {
        layout.codecs[index].write(writer, layout.fields[index].get(value));
      }
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("Cannot read the components of " + recordType, e);
    }
    writer.endSection(startOffset);
  }

  @Override
  @Nullable Object read(ByteReader reader) {
    int length = reader.readLength();
    if (length == ByteReader.NULL_LENGTH) {
      return null;
    }
    try {
      Layout layout = getLayout();
      int enclosingLimit = reader.beginSection(length);
      @Nullable Object[] arguments = new Object[layout.codecs.length];
      for (int index = 0; index < arguments.length; index++) {
        ValueCodec codec = layout.codecs[index];
        arguments[index] =
            reader.getRemainingBytes() > 0 ? codec.read(reader) : codec.getDefaultValue();
      }
      reader.endSection(enclosingLimit);
      return layout.constructor.newInstance(arguments);
    } catch (InvocationTargetException e) {
      String problem = recordType.getSimpleName() + " rejects its components: " + e.getCause();
      throw new MalformedRecordException(reader.describeProblem(problem), e);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("Cannot construct " + recordType, e);
    }
  }

  private Layout getLayout() throws ReflectiveOperationException {
    Layout layout = cachedLayout;
    if (layout == null) {
      layout = new Layout(recordType);
      cachedLayout = layout;
    }
    return layout;
  }

  private static final class Layout {
    private final Field[] fields;
    private final ValueCodec[] codecs;
    private final Constructor<?> constructor;

    Layout(Class<?> recordType) throws ReflectiveOperationException {
      RecordComponent[] components = recordType.getRecordComponents();
      fields = new Field[components.length];
      codecs = new ValueCodec[components.length];
      Class<?>[] parameterTypes = new Class<?>[components.length];
      for (int index = 0; index < components.length; index++) {
        fields[index] = recordType.getDeclaredField(components[index].getName());
        fields[index].setAccessible(true);
        codecs[index] = forType(components[index].getGenericType());
        parameterTypes[index] = components[index].getType();
      }
      constructor = recordType.getDeclaredConstructor(parameterTypes);
      constructor.setAccessible(true);
    }
  }
}
