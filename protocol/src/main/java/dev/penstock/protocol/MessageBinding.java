package dev.penstock.protocol;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.AbstractMap;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Maps a message to a record, a sealed interface, a map's entry or a collection. Immutable. */
public abstract class MessageBinding {
  private static final Map<Key, MessageBinding> BINDINGS = new ConcurrentHashMap<>();

  /** Stands for one entry of {@code mapType}. */
  record EntryType(Type mapType) implements Type {}

  private record Key(Descriptor message, Type type) {}

  final Descriptor message;
  final FieldBinding[] fields;
  private final int[] tags;

  private MessageBinding(Descriptor message, List<String> names, List<? extends Type> types) {
    this.message = message;
    fields = new FieldBinding[names.size()];
    for (int index = 0; index < fields.length; index++) {
      String name = Names.toFieldName(names.get(index));
      FieldDescriptor field = message.findFieldByName(name);
      if (field == null) {
        throw new IllegalArgumentException(
            "message=%s in %s lacks field=%s of type=%s"
                .formatted(
                    message.getFullName(),
                    message.getFile().getName(),
                    name,
                    types.get(index).getTypeName()));
      }
      fields[index] = FieldBinding.bind(field, types.get(index));
    }
    tags = Arrays.stream(fields).mapToInt(field -> field.element.tag).toArray();
    if (fields.length != message.getFields().size()) {
      throw new IllegalArgumentException(
          "message=%s has more fields than its Java type, which has %s"
              .formatted(message.getFullName(), names));
    }
  }

  /** Throws {@link IllegalArgumentException} if {@code message} does not describe {@code type}. */
  static MessageBinding bind(Descriptor message, Type type) {
    // Creating a binding adds those of its fields, which computeIfAbsent does not allow.
    Key key = new Key(message, type);
    MessageBinding binding = BINDINGS.get(key);
    if (binding == null) {
      binding = createBinding(message, type);
      BINDINGS.put(key, binding);
    }
    return binding;
  }

  private static MessageBinding createBinding(Descriptor message, Type type) {
    if (type instanceof EntryType(ParameterizedType mapType)) {
      return new EntryBinding(message, List.of(mapType.getActualTypeArguments()));
    }
    if (FieldBinding.isCollection(type)) {
      return new CollectionBinding(message, type);
    }
    Class<?> rawType =
        (Class<?>) (type instanceof ParameterizedType generic ? generic.getRawType() : type);
    if (rawType.isRecord()) {
      return new RecordBinding(message, rawType, List.of(rawType.getRecordComponents()));
    }
    if (rawType.isSealed() && rawType.isInterface()) {
      return new VariantBinding(message, streamVariants(rawType).toList());
    }
    throw new IllegalArgumentException(
        "message=%s cannot hold type=%s".formatted(message.getFullName(), type.getTypeName()));
  }

  private static Stream<Class<?>> streamVariants(Class<?> type) {
    return type.isRecord()
        ? Stream.of(type)
        : Arrays.stream(type.getPermittedSubclasses())
            .flatMap(MessageBinding::streamVariants)
            .distinct();
  }

  abstract void writeFields(MessageOutput output, Object value) throws IOException;

  /** Reads the fields up to and including {@code endTag}, which is 0 at the input's limit. */
  abstract Object readFields(CodedInputStream input, int endTag) throws IOException;

  /** Returns the value of each of {@link #fields}. */
  final @Nullable Object[] readValues(CodedInputStream input, int endTag) throws IOException {
    @Nullable Object[] values = new Object[fields.length];
    for (int tag = input.readTag(); tag != endTag; tag = input.readTag()) {
      int index = findOrSkipField(input, tag);
      if (index >= 0) {
        values[index] = fields[index].readOccurrence(input, tag, values[index]);
      }
    }
    for (int index = 0; index < values.length; index++) {
      values[index] = fields[index].finishValue(values[index]);
    }
    return values;
  }

  /** Returns the index of the field with {@code tag}. Skips an unknown field and returns -1. */
  final int findOrSkipField(CodedInputStream input, int tag) throws IOException {
    for (int index = 0; index < tags.length; index++) {
      if (tags[index] == tag) {
        return index;
      }
    }
    for (int index = 0; index < fields.length; index++) {
      if (fields[index].listTags().contains(tag)) {
        return index;
      }
    }
    skipField(input, tag);
    return -1;
  }

  /** Skips a field that a later release has added. */
  public final void skipField(CodedInputStream input, int tag) throws IOException {
    if (tag == 0
        || message.findFieldByNumber(WireFormat.getTagFieldNumber(tag)) != null
        || !input.skipField(tag)) {
      throw new IOException("Unexpected tag=" + tag + " in message=" + message.getFullName());
    }
  }

  private static final class RecordBinding extends MessageBinding {
    private final RecordAccess access;

    RecordBinding(Descriptor message, Class<?> type, List<RecordComponent> components) {
      super(
          message,
          components.stream().map(RecordComponent::getName).toList(),
          components.stream().map(RecordComponent::getGenericType).toList());
      access = RecordAccessGenerator.generateAccess(type, fields);
    }

    @Override
    void writeFields(MessageOutput output, Object value) throws IOException {
      access.writeFields(output, output.stream, value);
    }

    @Override
    Object readFields(CodedInputStream input, int endTag) throws IOException {
      return access.readFields(this, input, endTag);
    }
  }

  /** A {@code oneof} with one field for each record that implements a sealed interface. */
  private static final class VariantBinding extends MessageBinding {
    private final Class<?>[] variants;

    VariantBinding(Descriptor message, List<Class<?>> variants) {
      super(message, variants.stream().map(Class::getSimpleName).toList(), variants);
      this.variants = variants.toArray(Class<?>[]::new);
    }

    @Override
    void writeFields(MessageOutput output, Object value) throws IOException {
      int index = 0;
      while (variants[index] != value.getClass()) {
        index++;
      }
      fields[index].element.writeValue(output, value);
    }

    @Override
    Object readFields(CodedInputStream input, int endTag) throws IOException {
      Object value = null;
      int number = 0;
      for (int tag = input.readTag(); tag != endTag; tag = input.readTag()) {
        number = WireFormat.getTagFieldNumber(tag);
        int index = findOrSkipField(input, tag);
        if (index >= 0) {
          value = fields[index].readOccurrence(input, tag, null);
        }
      }
      if (value == null) {
        throw new IOException("Unknown variant=" + number + " of " + message.getFullName());
      }
      return value;
    }
  }

  private static final class EntryBinding extends MessageBinding {
    EntryBinding(Descriptor message, List<Type> types) {
      super(message, List.of("key", "value"), types);
    }

    @Override
    void writeFields(MessageOutput output, Object value) throws IOException {
      Map.Entry<?, ?> entry = (Map.Entry<?, ?>) value;
      fields[0].writeField(output, entry.getKey());
      fields[1].writeField(output, entry.getValue());
    }

    @Override
    Object readFields(CodedInputStream input, int endTag) throws IOException {
      @Nullable Object[] values = readValues(input, endTag);
      return new AbstractMap.SimpleImmutableEntry<@Nullable Object, @Nullable Object>(
          values[0], values[1]);
    }
  }

  /** A collection that is nullable or inside another one, as a message with only {@code values}. */
  private static final class CollectionBinding extends MessageBinding {
    CollectionBinding(Descriptor message, Type type) {
      super(message, List.of("values"), List.of(type));
    }

    @Override
    void writeFields(MessageOutput output, Object value) throws IOException {
      fields[0].writeField(output, value);
    }

    @Override
    Object readFields(CodedInputStream input, int endTag) throws IOException {
      return Objects.requireNonNull(readValues(input, endTag)[0]);
    }
  }
}
