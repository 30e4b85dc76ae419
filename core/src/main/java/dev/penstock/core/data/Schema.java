package dev.penstock.core.data;

import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * An ordered list of fields with distinct names. Equal schemas share one list, so that comparing
 * them, which every batch causes several times, takes constant time.
 */
public record Schema(List<Field> fields) {
  private static final Map<List<Field>, WeakReference<List<Field>>> INTERNED_FIELDS =
      new WeakHashMap<>();

  public Schema {
    fields = internFields(fields);
  }

  private static synchronized List<Field> internFields(List<Field> fields) {
    WeakReference<List<Field>> reference = INTERNED_FIELDS.get(fields);
    List<Field> interned = reference == null ? null : reference.get();
    if (interned == null) {
      interned = List.copyOf(fields);
      INTERNED_FIELDS.put(interned, new WeakReference<>(interned));
    }
    return interned;
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // The lists are interned.
  public boolean equals(@Nullable Object other) {
    return other instanceof Schema schema && fields == schema.fields;
  }

  @Override
  public int hashCode() {
    return System.identityHashCode(fields);
  }

  public static Schema of(Field... fields) {
    return new Schema(List.of(fields));
  }

  /** Returns the index of the field {@code name}, or -1. */
  public int indexOf(String name) {
    for (int i = 0; i < fields.size(); i++) {
      if (fields.get(i).name().equals(name)) {
        return i;
      }
    }
    return -1;
  }

  public Field getField(int index) {
    return fields.get(index);
  }

  public int size() {
    return fields.size();
  }

  /**
   * Returns why a record of this schema may be invalid once projected onto {@code target}, or null.
   */
  public @Nullable String findMismatch(Schema target) {
    for (Field field : target.fields()) {
      int index = indexOf(field.name());
      if (index >= 0 && getField(index).type() != field.type()) {
        return "field " + field.name() + " has another type";
      }
      if (!field.optional() && (index < 0 || getField(index).optional())) {
        return "field " + field.name() + " has become required";
      }
    }
    return null;
  }

  /**
   * Describes the loss of values if {@code target} both lacks and adds a field, or returns null.
   */
  public @Nullable String findPossibleRename(Schema target) {
    List<String> removed = listNamesAbsentFrom(target);
    List<String> added = target.listNamesAbsentFrom(this);
    return removed.isEmpty() || added.isEmpty()
        ? null
        : "the values of the removed fields %s would be dropped, and the added fields %s would be null"
            .formatted(removed, added);
  }

  private List<String> listNamesAbsentFrom(Schema other) {
    return fields.stream().map(Field::name).filter(name -> other.indexOf(name) < 0).toList();
  }
}
