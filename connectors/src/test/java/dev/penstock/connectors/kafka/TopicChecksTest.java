package dev.penstock.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartitionInfo;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TopicChecksTest {
  @ParameterizedTest
  @CsvSource({
    "3,2,false,",
    "1,1,true,",
    "3,1,false,min.insync.replicas=1",
    "3,2,true,unclean.leader.election.enable=true"
  })
  void findsTheSettingThatDefeatsReplication(
      int replicaCount, String minInSync, String isUnclean, String expected) {
    Config config =
        new Config(
            List.of(
                new ConfigEntry("min.insync.replicas", minInSync),
                new ConfigEntry("unclean.leader.election.enable", isUnclean)));
    assertThat(TopicChecks.findUnsafeSetting(replicaCount, config)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"1,1,true", "3,2,true", "3,1,false"})
  void requiresTwoReplicasInSyncOfAReplicatedPartition(
      int replicaCount, int inSyncCount, boolean isSafe) {
    List<Node> brokers =
        IntStream.range(0, replicaCount).mapToObj(id -> new Node(id, "broker", 9092)).toList();
    var partition =
        new TopicPartitionInfo(0, brokers.getFirst(), brokers, brokers.subList(0, inSyncCount));

    Throwable error =
        catchThrowable(() -> TopicChecks.requireInSyncReplicas("t", List.of(partition)));

    assertThat(error == null).isEqualTo(isSafe);
  }
}
