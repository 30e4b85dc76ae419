package dev.penstock.connectors.kafka;

import dev.penstock.connectors.ExternalChecker;
import dev.penstock.connectors.session.AccessSettings.Credentials;
import dev.penstock.connectors.session.SessionThread;
import dev.penstock.connectors.session.SessionThread.Session;
import dev.penstock.core.Problem;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;

/** Checks topics with an admin client. Every method blocks. */
final class TopicChecks {
  /** An idle sink does not check its topic, so a warning lasts. */
  private static final Duration WARNING_DURATION = ChronoUnit.FOREVER.getDuration();

  private TopicChecks() {}

  /** Returns the topics that are missing, or why access to them is denied. */
  static List<Problem> checkSource(KafkaSource settings, Credentials credentials) throws Exception {
    Properties config = settings.cluster().createClientConfig(credentials, _ -> {});
    config.put("request.timeout.ms", (int) ExternalChecker.MAX_DURATION.toMillis());
    config.put("default.api.timeout.ms", (int) ExternalChecker.MAX_DURATION.toMillis());
    List<Problem> problems = new ArrayList<>();
    Admin admin = Admin.create(config);
    try {
      var descriptions = admin.describeTopics(settings.topics()).topicNameValues();
      for (var topic : new TreeMap<>(descriptions).entrySet()) {
        try {
          topic.getValue().get();
        } catch (ExecutionException e) {
          String cause = SessionThread.describeFailure(e, credentials.password());
          if (e.getCause() instanceof AuthenticationException) {
            return List.of(new Problem("source", cause));
          } else if (e.getCause() instanceof UnknownTopicOrPartitionException) {
            problems.add(
                new Problem("source.topics", "Topic '" + topic.getKey() + "' does not exist"));
          } else if (e.getCause() instanceof AuthorizationException) {
            problems.add(new Problem("source.topics", "Topic '" + topic.getKey() + "': " + cause));
          }
        }
      }
    } finally {
      admin.close(Duration.ZERO);
    }
    return problems;
  }

  /**
   * Throws if the failure of one of the sink's brokers can lose what its replicas should keep.
   *
   * @return whether the topic has several replicas
   */
  static boolean requireDurableTopic(KafkaSinkType.Settings settings, Session session)
      throws Exception {
    Admin admin = Admin.create(settings.cluster().createClientConfig(session));
    try {
      boolean isReplicated =
          listPartitions(admin, settings.topic(), session).stream()
              .anyMatch(partition -> partition.replicas().size() > 1);
      requireDurableWrites(admin, settings.topic(), isReplicated, session);
      return isReplicated;
    } finally {
      admin.close(Duration.ZERO);
    }
  }

  /** Throws if {@code topic} can acknowledge a message that only one of several replicas has. */
  static void requireDurableWrites(Admin admin, String topic, boolean isReplicated, Session session)
      throws Exception {
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    Config config;
    try {
      config =
          session
              .waitFor(admin.describeConfigs(List.of(resource)).all())
              .values()
              .iterator()
              .next();
    } catch (ExecutionException e) {
      if (!(e.getCause() instanceof AuthorizationException)) {
        throw e;
      }
      // Writing needs no DescribeConfigs, but implies the permission to see the replicas.
      session.reportWarning(
          "Cannot check whether topic '%s' keeps acknowledged messages; grant DescribeConfigs, or set allowUnsafeTopic"
              .formatted(topic),
          WARNING_DURATION);
      requireInSyncReplicas(topic, listPartitions(admin, topic, session));
      return;
    }
    if (isCompacted(config)) {
      session.reportWarning(
          "Topic '%s' is compacted, so only the last record of each key is certain to remain; change cleanup.policy, or set allowUnsafeTopic"
              .formatted(topic),
          WARNING_DURATION);
    }
    String setting = findUnsafeSetting(isReplicated ? 2 : 1, config);
    if (setting != null) {
      throw createUnsafeError(topic, setting);
    }
  }

  /** Each replica that is in sync has every message that was acknowledged before. */
  static void requireInSyncReplicas(String topic, List<TopicPartitionInfo> partitions) {
    for (TopicPartitionInfo partition : partitions) {
      if (partition.replicas().size() > 1 && partition.isr().size() < 2) {
        throw createUnsafeError(
            topic,
            "fewer than 2 replicas of partition %d in sync".formatted(partition.partition()));
      }
    }
  }

  private static IllegalStateException createUnsafeError(String topic, String cause) {
    return new IllegalStateException(
        "Topic '%s' has %s, so one broker's failure can lose acknowledged messages; change it, or set allowUnsafeTopic"
            .formatted(topic, cause));
  }

  private static List<TopicPartitionInfo> listPartitions(Admin admin, String topic, Session session)
      throws Exception {
    return session
        .waitFor(admin.describeTopics(List.of(topic)).allTopicNames())
        .values()
        .iterator()
        .next()
        .partitions();
  }

  static boolean isCompacted(Config config) {
    ConfigEntry policy = config.get("cleanup.policy");
    return policy != null && String.valueOf(policy.value()).contains("compact");
  }

  /** Neither setting has an effect on a topic with one replica. */
  static @Nullable String findUnsafeSetting(int replicaCount, Config config) {
    for (ConfigEntry entry : config.entries()) {
      String setting = entry.name() + "=" + entry.value();
      if (replicaCount > 1
          && (setting.equals("min.insync.replicas=1")
              || setting.equals("unclean.leader.election.enable=true"))) {
        return setting;
      }
    }
    return null;
  }
}
