package dev.penstock.connectors.kafka;

import dev.penstock.connectors.PropertyReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Stores among a source's positions its last settings for each list of brokers from which it has
 * read, so that its removal can reach them all. The settings have only a secret's reference.
 */
final class FormerClusters {
  private static final String PREFIX = "kafka-settings\n";

  private static final long IN_USE = 0;

  /** Kafka's default for {@code offsets.retention.minutes}. */
  private static final Duration OFFSET_RETENTION = Duration.ofDays(7);

  /** Former settings, and whether their cluster may still have the group's offsets. */
  record Former(KafkaSource source, boolean mayHaveOffsets) {}

  private FormerClusters() {}

  /**
   * Returns the positions that store {@code json} in place of earlier settings of its brokers. The
   * value of other settings is the time in epoch milliseconds at which the source has left them. It
   * deletes the settings of other groups, whose removals have their own copy of the positions.
   */
  static Map<String, Long> createUpdate(
      KafkaSource source, JsonNode json, Map<String, Long> stored) {
    String prefix = formatPrefix(source);
    Map<String, Long> update = new HashMap<>();
    stored.forEach((name, value) -> {
      if (name.startsWith(prefix) || (name.startsWith(PREFIX) && !hasGroup(name, source.group()))) {
        update.put(name, -1L);
      } else if (name.startsWith(PREFIX) && value == IN_USE) {
        update.put(name, System.currentTimeMillis());
      }
    });
    update.put(prefix + json.asObject().deepCopy().put("group", source.group()), IN_USE);
    return update;
  }

  /**
   * Returns the stored settings with the group of {@code current} and other brokers. Any other
   * group has had a removal of its own, and may since have another reader.
   */
  static List<Former> listSources(KafkaSource current, Map<String, Long> stored) {
    List<Former> sources = new ArrayList<>();
    long expiredMillis = System.currentTimeMillis() - OFFSET_RETENTION.toMillis();
    stored.forEach((name, value) -> {
      if (name.startsWith(PREFIX)
          && !name.startsWith(formatPrefix(current))
          && hasGroup(name, current.group())) {
        KafkaSource source = KafkaSource.read(PropertyReader.of(parseSettings(name)), "");
        sources.add(new Former(source, value == IN_USE || value > expiredMillis));
      }
    });
    return sources;
  }

  private static boolean hasGroup(String name, String group) {
    return parseSettings(name).path("group").asString("").equals(group);
  }

  private static JsonNode parseSettings(String name) {
    return JsonMapper.shared().readTree(name.substring(name.lastIndexOf('\n') + 1));
  }

  private static String formatPrefix(KafkaSource source) {
    return PREFIX + new TreeSet<>(source.cluster().brokers()) + source.group() + "\n";
  }
}
