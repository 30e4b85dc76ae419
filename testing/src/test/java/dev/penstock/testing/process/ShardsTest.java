package dev.penstock.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Data servers restart with other numbers of shards, while records flow and with a backlog. */
final class ShardsTest extends ClusterFixture {
  ShardsTest() {
    super(3, 1);
  }

  @Test
  void deliversEveryRecordAcrossRestartsWithOtherShardCounts() throws IOException {
    CheckedPipeline stalled = startPipeline();
    sink.setMode(stalled.getId("out"), RecordingSink.Mode.STALL);
    stalled.waitForReceipts();

    restartAllWithShards(3, 2, 4);
    CheckedPipeline later = startPipeline();
    later.editTag(stalled.editTag(createChange())).commit();
    cluster.killServer("data-1");
    later.waitForDelivery();
    stalled.waitForReceipts();
    cluster.restartServer("data-1");

    restartAllWithShards(1, 3, 2);
    later.waitForDelivery();
    sink.acceptAll();
    stalled.waitForDelivery();
    Waits.waitUntil(
        "a status from all shards",
        () -> cluster.getNode(later.getId("in")).path("backlogComplete").asBoolean());
  }

  /** No replica survives in memory, so the backlog and the state come from the converted files. */
  private void restartAllWithShards(int... shardCounts) throws IOException {
    List<String> servers = cluster.listServers("data");
    for (int index = 0; index < servers.size(); index++) {
      cluster.killServer(servers.get(index));
      Path file = cluster.getConfigFile(servers.get(index));
      Files.writeString(
          file,
          Files.readString(file).replaceAll("(?m)^shards:.*\n", "")
              + "shards: "
              + shardCounts[index]
              + "\n");
    }
    cluster.startAll();
    for (int index = 0; index < servers.size(); index++) {
      int count = shardCounts[index];
      cluster.waitUntilUp(servers.get(index));
      try (Stream<Path> files =
          Files.list(cluster.getDataDirectory(servers.get(index)).resolve("log"))) {
        assertThat(
                files
                    .map(file -> file.getFileName().toString())
                    .filter(name -> name.startsWith("shard-"))
                    .toList())
            .allMatch(name -> name.contains("-of-" + count + "."))
            .matches(names -> names.isEmpty() == (count == 1));
      }
    }
  }
}
