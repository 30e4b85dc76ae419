package dev.penstock.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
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
}
