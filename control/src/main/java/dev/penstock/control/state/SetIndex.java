package dev.penstock.control.state;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * A map from keys to sorted sets. Sorting makes iteration independent of whether the index was
 * built by commands or from a snapshot.
 */
public final class SetIndex<K, V extends Comparable<V>> {
  private final Map<K, Set<V>> sets = new HashMap<>();

  /** Returns a read-only view, which is valid until the next update. */
  public Set<V> get(K key) {
    Set<V> values = sets.get(key);
    return values == null ? Set.of() : Collections.unmodifiableSet(values);
  }

  /** Adds {@code value} under {@code key} if {@code present}, and otherwise removes it. */
  public void update(K key, V value, boolean present) {
    Set<V> values = sets.get(key);
    if (values == null) {
      // Many keys have one value, for which a tree takes four times the memory.
      if (present) {
        sets.put(key, Set.of(value));
      }
    } else if (values instanceof TreeSet || present != values.contains(value)) {
      if (!(values instanceof TreeSet)) {
        values = new TreeSet<>(values);
        sets.put(key, values);
      }
      if (present) {
        values.add(value);
      } else if (values.remove(value) && values.isEmpty()) {
        sets.remove(key);
      }
    }
  }
}
