package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.SimulatedCluster.CONTROL_SERVERS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.Token;
import dev.penstock.control.protocol.Hashes;
import dev.penstock.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A revocation outlasts a restart without a leader. */
final class RevokedTokenTest {
  private final Simulation simulation = new Simulation(1);
  private final ScriptedCluster cluster =
      new ScriptedCluster(SimulatedCluster.createWithDefaultExecution(simulation, 3));

  @Test
  void takesNoRevokedTokenFromAPeerThatWasCutOff() {
    for (String name : List.of("site", "other")) {
      AdminCommand command =
          new AdminCommand.CreateToken(
              new Token(name, Token.Role.VIEWER, List.of()),
              Hashes.computeSha256(name + "-secret"));
      cluster.members.await(member -> member.control().runCommand("operator", command));
    }
    simulation.runFor(Duration.ofSeconds(1));
    simulation.getTopology().partition(List.of("data-3"), CONTROL_SERVERS);
    cluster.members.runOn(
        "data-1",
        member -> {
          var _ = member.control().runCommand("operator", new AdminCommand.RevokeToken("site"));
        });
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(acceptsSecret("data-1", "site-secret")).isFalse();

    CONTROL_SERVERS.forEach(name -> simulation.getServer(name).kill());
    simulation.getServer("data-2").kill();
    simulation.getServer("data-1").restart();
    simulation.runFor(Duration.ofSeconds(15));

    assertThat(acceptsSecret("data-1", "site-secret")).isFalse();
    assertThat(acceptsSecret("data-1", "other-secret")).isTrue();
  }

  private boolean acceptsSecret(String server, String secret) {
    List<Boolean> results = new ArrayList<>();
    cluster.members.runOn(
        server, member -> results.add(member.control().authenticate(secret) != null));
    simulation.runUntil(() -> !results.isEmpty(), Duration.ofSeconds(1));
    return results.getFirst();
  }
}
