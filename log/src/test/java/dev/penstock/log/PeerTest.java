package dev.penstock.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.runtime.ShardAddresses;
import dev.penstock.simulation.SimulatedServer;
import dev.penstock.simulation.SimulatedShard;
import dev.penstock.simulation.Simulation;
import org.junit.jupiter.api.Test;

final class PeerTest {
  private static final LogConfig CONFIG = LogConfig.createSmall();

  @Test
  void sharesOneWindowAmongAllShardsOfTwoServers() {
    SimulatedServer server = new Simulation(1).addServer("primary", _ -> {});
    server.start();
    server.createShards(2);
    Transport first = createTransport(server.getShards().getFirst());
    Transport second = createTransport(server.getShards().getLast());
    Peer.Channel full = first.getPeer("follower").getLiveChannel();
    Peer.Channel sibling =
        second.getPeer(ShardAddresses.formatAddress("follower", 1)).getLiveChannel();
    Peer.Channel unrelated = second.getPeer("other").getLiveChannel();

    full.acquireWindow(CONFIG.windowBytes());
    assertThat(sibling.isWindowOpen()).isTrue();
    sibling.acquireWindow(1);
    unrelated.acquireWindow(1);
    assertThat(sibling.isWindowOpen()).isFalse();
    assertThat(unrelated.isWindowOpen()).isTrue();

    full.releaseWindow(CONFIG.windowBytes());
    assertThat(sibling.isWindowOpen()).isTrue();
  }

  private static Transport createTransport(SimulatedShard shard) {
    return new Transport(shard, shard.getNetwork(), 1, CONFIG, () -> {}, (_, _, _) -> {});
  }
}
