package dev.penstock.connectors.kafka;

import dev.penstock.connectors.PropertyReader;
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

  private FormerClusters() {}

  /** Returns the positions that store {@code json} in place of earlier settings of its brokers. */
  static Map<String, Long> createUpdate(
      KafkaSource source, JsonNode json, Map<String, Long> stored) {
    String prefix = formatPrefix(source);
    Map<String, Long> update = new HashMap<>();
    stored.keySet().stream()
        .filter(name -> name.startsWith(prefix))
        .forEach(name -> update.put(name, -1L));
    update.put(prefix + json.asObject().deepCopy().put("group", source.group()), 0L);
    return update;
  }

  /** Returns the stored settings whose brokers or group differ from those of {@code current}. */
  static List<KafkaSource> listSources(KafkaSource current, Map<String, Long> stored) {
    return stored.keySet().stream()
        .filter(name -> name.startsWith(PREFIX) && !name.startsWith(formatPrefix(current)))
        .map(name -> JsonMapper.shared().readTree(name.substring(name.lastIndexOf('\n') + 1)))
        .map(json -> KafkaSource.read(PropertyReader.of(json), ""))
        .toList();
  }

  private static String formatPrefix(KafkaSource source) {
    return PREFIX + new TreeSet<>(source.cluster().brokers()) + source.group() + "\n";
  }
}
