package dev.penstock.testing.simulator;

import dev.penstock.simulation.SimulatedServer;
import dev.penstock.simulation.Simulation;
import java.time.Duration;
import java.util.random.RandomGenerator;

/** A way in which a running server can be slow. */
enum SlowResource {
  CPU,
  DISK,
  NETWORK;

  static SlowResource pickResource(RandomGenerator random) {
    return values()[random.nextInt(values().length)];
  }

  void setSlow(Simulation simulation, String name, boolean isSlow) {
    RandomGenerator random = simulation.getRandom();
    SimulatedServer server = simulation.getServer(name);
    switch (this) {
      case CPU -> server.setCpuShare(isSlow ? random.nextDouble(0.05, 0.3) : 1);
      case DISK ->
          server.getDisk().setSyncDelay(Duration.ofMillis(isSlow ? random.nextInt(150, 3000) : 0));
      case NETWORK ->
          simulation.getTopology().setLossRate(name, isSlow ? random.nextDouble(0.12, 0.25) : 0);
    }
  }
}
