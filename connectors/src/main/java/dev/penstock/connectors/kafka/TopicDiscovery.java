package dev.penstock.connectors.kafka;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Describes topics, of which some may have been deleted. */
final class TopicDiscovery {
  private TopicDiscovery() {}

  static Set<TopicPartition> findLeaderlessPartitions(Map<String, TopicDescription> topics) {
    Set<TopicPartition> found = new HashSet<>();
    for (TopicDescription topic : topics.values()) {
      for (var partition : topic.partitions()) {
        if (partition.leader() == null || partition.leader().isEmpty()) {
          found.add(new TopicPartition(topic.name(), partition.partition()));
        }
      }
    }
    return found;
  }

  /** Completes with those of {@code names} that exist. */
  static CompletableFuture<Map<String, TopicDescription>> describeTopics(
      Admin admin, List<String> names) {
    CompletableFuture<Map<String, TopicDescription>> topics =
        CompletableFuture.completedFuture(new HashMap<>());
    for (var description : admin.describeTopics(names).topicNameValues().values()) {
      CompletableFuture<List<TopicDescription>> answer = new CompletableFuture<>();
      var _ =
          description.whenComplete((topic, failure) -> {
            if (failure == null) {
              answer.complete(List.of(topic));
            } else if (failure instanceof UnknownTopicOrPartitionException) {
              answer.complete(List.of());
            } else {
              answer.completeExceptionally(failure);
            }
          });
      topics =
          topics.thenCombine(
              answer,
              (all, found) -> {
                found.forEach(topic -> all.put(topic.name(), topic));
                return all;
              });
    }
    return topics;
  }
}
