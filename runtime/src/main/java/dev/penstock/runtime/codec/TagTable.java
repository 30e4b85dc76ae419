package dev.penstock.runtime.codec;

import java.util.List;

/** The tags of an enum's constants or of a sealed interface's members, by index. */
final class TagTable {
  private final Class<?> type;
  private final short[] tags;

  TagTable(Class<?> type, List<String> names) {
    this.type = type;
    tags = new short[names.size()];
    for (int index = 0; index < tags.length; index++) {
      tags[index] = (short) names.get(index).hashCode();
      if (findIndex(tags[index]) < index) {
        throw new IllegalArgumentException("Tag collision: rename " + names.get(index));
      }
    }
  }

  short getTag(int index) {
    return tags[index];
  }

  int findIndex(short tag) {
    for (int index = 0; index < tags.length; index++) {
      if (tags[index] == tag) {
        return index;
      }
    }
    throw new IllegalArgumentException("Unknown tag=" + tag + " of " + type.getSimpleName());
  }
}
