package dev.penstock.runtime.codec;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The codec of each supported reference type. Thread-safe. */
public final class ValueCodecs {
  private static final ClassValue<ValueCodec> CODECS =
      new ClassValue<>() {
        @Override
        protected ValueCodec computeValue(Class<?> type) {
          return createCodec(type);
        }
      };

  private ValueCodecs() {}

  /** Throws {@link IllegalArgumentException} if {@code type} is not supported. */
  public static ValueCodec getCodec(Type type) {
    if (!(type instanceof ParameterizedType generic)) {
      return CODECS.get((Class<?>) type);
    }
    Class<?> rawType = (Class<?>) generic.getRawType();
    Type[] arguments = generic.getActualTypeArguments();
    if (rawType == List.class) {
      return createListCodec(getCodec(arguments[0]));
    }
    return rawType == Map.class
        ? createMapCodec(getCodec(arguments[0]), getCodec(arguments[1]))
        : CODECS.get(rawType);
  }

  private static ValueCodec createCodec(Class<?> type) {
    if (type == Long.class) {
      return createScalarCodec(Long.class, ValueOutput::writeLong, ValueInput::readLong);
    } else if (type == Integer.class) {
      return createScalarCodec(Integer.class, ValueOutput::writeInt, ValueInput::readInt);
    } else if (type == Boolean.class) {
      return createScalarCodec(Boolean.class, ValueOutput::writeBoolean, ValueInput::readBoolean);
    } else if (type == Double.class) {
      return createScalarCodec(Double.class, ValueOutput::writeDouble, ValueInput::readDouble);
    } else if (type == byte[].class) {
      return createScalarCodec(byte[].class, ValueOutput::writeBytes, ValueInput::readBytes);
    } else if (type == String.class) {
      return createScalarCodec(String.class, ValueOutput::writeString, ValueInput::readString);
    } else if (type == long[].class) {
      return createScalarCodec(long[].class, ValueOutput::writeLongs, ValueInput::readLongs);
    } else if (type.isEnum()) {
      return createEnumCodec(type);
    } else if (type.isRecord()) {
      return CodecGenerator.generateCodec(type, ValueCodecs::getCodec);
    } else if (type.isSealed()) {
      return createSealedCodec(type);
    }
    throw new IllegalArgumentException("RecordCodec does not support type=" + type);
  }

  private static <V> ValueCodec createScalarCodec(
      Class<V> type, BiConsumer<ValueOutput, V> writer, Function<ValueInput, V> reader) {
    return new ValueCodec() {
      @Override
      public void writeValue(ValueOutput output, Object value) {
        writer.accept(output, type.cast(value));
      }

      @Override
      public Object readValue(ValueInput input) {
        return reader.apply(input);
      }
    };
  }

  private static ValueCodec createListCodec(ValueCodec elementCodec) {
    return new ValueCodec() {
      @Override
      public void writeValue(ValueOutput output, Object value) {
        List<?> list = (List<?>) value;
        output.writeInt(list.size());
        for (Object element : list) {
          writeNullable(output, elementCodec, element);
        }
      }

      @Override
      public Object readValue(ValueInput input) {
        int count = input.readCount();
        List<@Nullable Object> list = new ArrayList<>(count);
        for (int i = 0; i < count; i++) {
          list.add(readNullable(input, elementCodec));
        }
        return list;
      }
    };
  }

  private static ValueCodec createMapCodec(ValueCodec keyCodec, ValueCodec valueCodec) {
    return new ValueCodec() {
      @Override
      public void writeValue(ValueOutput output, Object value) {
        Map<?, ?> map = (Map<?, ?>) value;
        output.writeInt(map.size());
        for (Map.Entry<?, ?> entry : map.entrySet()) {
          writeNullable(output, keyCodec, entry.getKey());
          writeNullable(output, valueCodec, entry.getValue());
        }
      }

      @Override
      public Object readValue(ValueInput input) {
        Map<@Nullable Object, @Nullable Object> map = new LinkedHashMap<>();
        for (int remaining = input.readCount(); remaining > 0; remaining--) {
          map.put(readNullable(input, keyCodec), readNullable(input, valueCodec));
        }
        return map;
      }
    };
  }

  private static ValueCodec createEnumCodec(Class<?> type) {
    List<Object> constants = List.of((Object[]) type.getEnumConstants());
    TagTable tags =
        new TagTable(
            type, constants.stream().map(constant -> ((Enum<?>) constant).name()).toList());
    return new ValueCodec() {
      @Override
      public void writeValue(ValueOutput output, Object value) {
        output.writeTag(tags.getTag(constants.indexOf(value)));
      }

      @Override
      public Object readValue(ValueInput input) {
        return constants.get(tags.findIndex(input.readTag()));
      }
    };
  }

  private static ValueCodec createSealedCodec(Class<?> type) {
    Class<?>[] members = streamMembers(type).toArray(Class<?>[]::new);
    ValueCodec[] codecs = Arrays.stream(members).map(CODECS::get).toArray(ValueCodec[]::new);
    TagTable tags = new TagTable(type, Arrays.stream(members).map(Class::getSimpleName).toList());
    return new ValueCodec() {
      @Override
      public void writeValue(ValueOutput output, Object value) {
        int index = 0;
        while (members[index] != value.getClass()) {
          index++;
        }
        output.writeTag(tags.getTag(index));
        codecs[index].writeValue(output, value);
      }

      @Override
      public Object readValue(ValueInput input) {
        return codecs[tags.findIndex(input.readTag())].readValue(input);
      }
    };
  }

  private static Stream<Class<?>> streamMembers(Class<?> type) {
    return type.isRecord()
        ? Stream.of(type)
        : Arrays.stream(type.getPermittedSubclasses())
            .flatMap(ValueCodecs::streamMembers)
            .distinct();
  }

  /** Writes whether {@code value} is present, and then the value. */
  public static void writeNullable(ValueOutput output, ValueCodec codec, @Nullable Object value) {
    output.writeBoolean(value != null);
    if (value != null) {
      codec.writeValue(output, value);
    }
  }

  /** Reads what {@link #writeNullable} writes. */
  public static @Nullable Object readNullable(ValueInput input, ValueCodec codec) {
    return input.readBoolean() ? codec.readValue(input) : null;
  }
}
