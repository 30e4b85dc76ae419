package dev.penstock.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.simulation.SimulatedServer;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class FaultScheduleTest {
  @Test
  void restartsAServerWhoseCrashIsDelayedByAThrottledCpu() {
    ScriptedCluster cluster = new ScriptedCluster(1);
    FaultSchedule faults = new FaultSchedule(cluster.members);
    SimulatedServer server = cluster.simulation.getServer("data-1");
    server.setCpuShare(0.05);
    cluster.simulation.runFor(Duration.ofMillis(10));
    server.cutPowerDuringDiskWrite();

    faults.heal();
    cluster.simulation.runFor(Duration.ofSeconds(1));

    assertThat(server.isRunning()).isTrue();
  }
}
