package dev.penstock.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.ClusterView;
import dev.penstock.control.api.ServerInfo;
import dev.penstock.control.protocol.AgentMessage;
import dev.penstock.control.protocol.ControllerMessage;
import dev.penstock.control.protocol.ObservedState;
import dev.penstock.runtime.Network;
import dev.penstock.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class JoiningServerTest {
  private static final String SERVER = "joining";

  /** In a large cluster, a server can wait seconds for its first update. This one ignores it. */
  @Test
  void keepsAServerUpThatAnswersProbesWithHellos() {
    ControlCluster cluster = new ControlCluster(1, 3);
    List<AgentMessage> messages = new ArrayList<>();
    String leader = cluster.simulation.getLeaderName();
    cluster.simulation.addServer(
        SERVER,
        process -> {
          Network.Endpoint<ControllerMessage> endpoint = sendHello(process, leader);
          process
              .getNetwork()
              .openEndpoint(
                  AgentMessage.class,
                  (_, message) -> {
                    messages.add(message);
                    if (message instanceof AgentMessage.Probe) {
                      endpoint.send(leader, Network.Lane.CONTROL, createHello(SERVER));
                    }
                  });
        });
    cluster.simulation.startAll();
    cluster.simulation.runFor(Duration.ofSeconds(3));
    messages.clear();

    cluster.simulation.addServer(
        "reporter",
        process -> {
          Network.Endpoint<ControllerMessage> endpoint = sendHello(process, leader);
          process.schedule(
              TimeUnit.SECONDS.toNanos(1),
              () ->
                  endpoint.send(
                      leader,
                      Network.Lane.CONTROL,
                      new ControllerMessage.Status(
                          1, 1, List.of(), List.of(SERVER), 0, 0, List.of(), false, null)));
        });
    cluster.simulation.startAll();
    cluster.simulation.runFor(Duration.ofSeconds(3));

    assertThat(messages).contains(new AgentMessage.Probe());
    assertThat(cluster.getServer(SERVER).state()).isNotEqualTo(ClusterView.State.DOWN);
  }

  private static Network.Endpoint<ControllerMessage> sendHello(
      SimulatedProcess process, String leader) {
    Network.Endpoint<ControllerMessage> endpoint =
        process.getNetwork().openEndpoint(ControllerMessage.class, (_, _) -> {});
    endpoint.send(leader, Network.Lane.CONTROL, createHello(process.getName()));
    return endpoint;
  }

  private static ControllerMessage createHello(String name) {
    return new ControllerMessage.Hello(
        new ServerInfo(name, false, false, "", Map.of()),
        1,
        1,
        0,
        0,
        null,
        false,
        ObservedState.NONE,
        0,
        Map.of());
  }
}
