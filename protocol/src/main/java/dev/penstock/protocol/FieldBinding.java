package dev.penstock.protocol;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Maps all occurrences of a field to one Java value. Immutable. */
public class FieldBinding {
  final ValueBinding element;

  private FieldBinding(ValueBinding element) {
    this.element = element;
  }

  static FieldBinding bind(FieldDescriptor field, Type type) {
    if (!field.isRepeated()) {
      return new FieldBinding(ValueBinding.bind(field, type));
    }
    if (type == long[].class) {
      return new LongArrayField(ValueBinding.bind(field, long.class));
    }
    if (type instanceof ParameterizedType generic && generic.getRawType() == List.class) {
      return new ListField(ValueBinding.bind(field, generic.getActualTypeArguments()[0]));
    }
    if (isCollection(type) && field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
      return new MapField(ValueBinding.bind(field, new MessageBinding.EntryType(type)));
    }
    throw ValueBinding.createMismatch(field, type);
  }

  static boolean isCollection(Type type) {
    return type == long[].class
        || (type instanceof ParameterizedType generic
            && (generic.getRawType() == List.class || generic.getRawType() == Map.class));
  }

  public void writeField(MessageOutput output, @Nullable Object value) throws IOException {
    if (value != null) {
      element.writeValue(output, value);
    }
  }

  /** Reads the occurrence after {@code tag}, and combines it with the earlier ones. */
  public Object readOccurrence(CodedInputStream input, int tag, @Nullable Object earlier)
      throws IOException {
    return element.readValue(input);
  }

  /** Converts the last result of {@link #readOccurrence}, or null, to the Java value. */
  public @Nullable Object finishValue(@Nullable Object value) {
    return value;
  }

  /** Returns the tags that an occurrence may have. */
  final List<Integer> listTags() {
    return element.field.isPackable() ? List.of(element.tag, getPackedTag()) : List.of(element.tag);
  }

  private int getPackedTag() {
    return (element.number << 3) | WireFormat.WIRETYPE_LENGTH_DELIMITED;
  }

  private static final class ListField extends FieldBinding {
    ListField(ValueBinding element) {
      super(element);
    }

    @Override
    public void writeField(MessageOutput output, @Nullable Object value) throws IOException {
      if (value != null) {
        for (Object item : (List<?>) value) {
          element.writeValue(output, item);
        }
      }
    }

    @Override
    @SuppressWarnings("unchecked") // earlier is a result of this method.
    public Object readOccurrence(CodedInputStream input, int tag, @Nullable Object earlier)
        throws IOException {
      List<Object> list = earlier == null ? new ArrayList<>() : (List<Object>) earlier;
      if (tag != element.tag) {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        while (!input.isAtEnd()) {
          list.add(element.readValue(input));
        }
        input.popLimit(outerLimit);
      } else {
        list.add(element.readValue(input));
      }
      return list;
    }

    @Override
    public Object finishValue(@Nullable Object value) {
      return value == null ? new ArrayList<>() : value;
    }
  }

  private static final class MapField extends FieldBinding {
    MapField(ValueBinding element) {
      super(element);
    }

    @Override
    public void writeField(MessageOutput output, @Nullable Object value) throws IOException {
      if (value != null) {
        for (Map.Entry<?, ?> entry : ((Map<?, ?>) value).entrySet()) {
          element.writeValue(output, entry);
        }
      }
    }

    @Override
    @SuppressWarnings("unchecked") // earlier is a result of this method.
    public Object readOccurrence(CodedInputStream input, int tag, @Nullable Object earlier)
        throws IOException {
      Map<Object, Object> map =
          earlier == null ? new LinkedHashMap<>() : (Map<Object, Object>) earlier;
      Map.Entry<?, ?> entry = (Map.Entry<?, ?>) element.readValue(input);
      map.put(entry.getKey(), entry.getValue());
      return map;
    }

    @Override
    public Object finishValue(@Nullable Object value) {
      return value == null ? new LinkedHashMap<>() : value;
    }
  }

  private static final class LongArrayField extends FieldBinding {
    private final ValueBinding.Scalar scalar;

    LongArrayField(ValueBinding element) {
      super(element);
      scalar = (ValueBinding.Scalar) element;
    }

    @Override
    public void writeField(MessageOutput output, @Nullable Object value) throws IOException {
      if (value instanceof long[] values && values.length > 0) {
        MessageOutput packed = output.startMessage(element.number, false);
        for (long item : values) {
          scalar.writeInteger(packed.stream, item);
        }
        output.endMessage(element.number, packed);
      }
    }

    @Override
    public Object readOccurrence(CodedInputStream input, int tag, @Nullable Object earlier)
        throws IOException {
      LongStream.Builder values =
          earlier == null ? LongStream.builder() : (LongStream.Builder) earlier;
      if (tag != element.tag) {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        while (!input.isAtEnd()) {
          values.add(scalar.readInteger(input));
        }
        input.popLimit(outerLimit);
      } else {
        values.add(scalar.readInteger(input));
      }
      return values;
    }

    @Override
    public Object finishValue(@Nullable Object value) {
      return value == null ? new long[0] : ((LongStream.Builder) value).build().toArray();
    }
  }
}
