package dev.penstock.operator.step;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The end of a window's id suffix that names the partitions whose event time the window advances in
 * a window downstream. Without it, that is the partition that has emitted the window.
 */
final class SourceSuffix {
  private static final Pattern SOURCE = Pattern.compile("s[0-9a-z]+");
  private static final Pattern WINDOW = Pattern.compile("([wi]|late)[0-9]*");

  private SourceSuffix() {}

  static String formatSources(Collection<Long> partitionIds) {
    return partitionIds.stream()
        .map(id -> "/s" + Long.toString(id, Character.MAX_RADIX))
        .collect(Collectors.joining());
  }

  /** Returns the sources of the last window in {@code suffix}. */
  static List<Long> parseSources(String suffix, long emittingPartitionId) {
    List<Long> partitionIds = new ArrayList<>(0);
    if (suffix.contains("/s")) {
      String[] segments = suffix.split("/", -1);
      for (int i = segments.length - 1; i > 0 && !WINDOW.matcher(segments[i]).matches(); i--) {
        if (SOURCE.matcher(segments[i]).matches()) {
          partitionIds.add(Long.parseLong(segments[i].substring(1), Character.MAX_RADIX));
        }
      }
    }
    return partitionIds.isEmpty() ? List.of(emittingPartitionId) : partitionIds;
  }
}
