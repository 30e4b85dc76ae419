package dev.penstock.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What {@code /readyz} answers. */
final class ReadinessTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster members =
      new ScriptedCluster(new SimulatedCluster(simulation, 3)).members;
  private final List<String> servers =
      Stream.concat(SimulatedCluster.CONTROL_SERVERS.stream(), members.dataServers.stream())
          .toList();

  @ParameterizedTest
  @CsvSource({
    "data-1, true, true",
    "data-1, false, true",
    "data-1, true, false",
    "data-1, false, false",
    "control-1, true, true",
    "control-1, false, true"
  })
  void failsOnlyOnAServerThatIsCutOffInOneDirection(
      String server, boolean isOutbound, boolean includesControlServers) {
    List<String> others = new ArrayList<>(includesControlServers ? servers : members.dataServers);
    others.remove(server);
    simulation
        .getTopology()
        .partitionOneWay(
            isOutbound ? List.of(server) : others, isOutbound ? others : List.of(server));
    assertThat(listUnreadyServers(servers)).containsExactly(server);
    simulation.getTopology().heal();
    assertThat(listUnreadyServers(servers)).isEmpty();
  }

  @Test
  void succeedsWithoutControlServersWhileRecordsCanFlow() {
    SimulatedCluster.CONTROL_SERVERS.forEach(name -> simulation.getServer(name).kill());
    simulation.getServer("data-3").kill();
    assertThat(listUnreadyServers(List.of("data-1", "data-2"))).isEmpty();
    simulation.getServer("data-2").kill();
    assertThat(listUnreadyServers(List.of("data-1"))).containsExactly("data-1");
  }

  /** An orchestrator may start the next server only when the previous one is ready. */
  @Test
  void succeedsOnTheFirstDataServerThatReturns() {
    members.dataServers.forEach(name -> simulation.getServer(name).cutPower());
    simulation.runFor(Duration.ofSeconds(60));
    simulation.getServer("data-1").start();
    assertThat(listUnreadyServers(List.of("data-1"))).isEmpty();
  }

  @Test
  void failsOnAServerThatIsStopping() {
    members.runOn(
        "data-2",
        member -> {
          var _ = member.control().handOver();
        });
    assertThat(listUnreadyServers(servers)).containsExactly("data-2");
  }

  private List<String> listUnreadyServers(List<String> candidates) {
    simulation.runFor(Duration.ofSeconds(5));
    return candidates.stream().filter(server -> checkReadiness(server).isPresent()).toList();
  }

  private Optional<String> checkReadiness(String server) {
    List<Optional<String>> outcomes = new ArrayList<>();
    members.runOn(
        server,
        member -> {
          var _ = member.control().checkReadiness().thenAccept(outcomes::add);
        });
    simulation.runUntil(() -> !outcomes.isEmpty(), Duration.ofSeconds(1));
    return outcomes.getFirst();
  }
}
