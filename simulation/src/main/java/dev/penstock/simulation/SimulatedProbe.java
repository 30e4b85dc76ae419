package dev.penstock.simulation;

import dev.penstock.runtime.MachineProbe;

/** Measures one process of a simulated server. */
final class SimulatedProbe implements MachineProbe {
  private final SimulatedServer server;
  private long sampleNanos;
  private long sampleBusyNanos;

  SimulatedProbe(SimulatedServer server) {
    this.server = server;
    sampleNanos = server.getProcess().getMonotonicNanos();
  }

  @Override
  public CpuUsage takeCpuUsage() {
    long nowNanos = server.getProcess().getMonotonicNanos();
    long busyNanos = server.getProcess().getBusyNanos() + server.getShard().getBusyNanos();
    double busyShare = (double) (busyNanos - sampleBusyNanos) / (nowNanos - sampleNanos);
    sampleNanos = nowNanos;
    sampleBusyNanos = busyNanos;
    return new CpuUsage(
        Math.min(1, busyShare + 1 - server.getCpuShare()), server.getCpuShare(), true);
  }

  @Override public double takeStolenShare() { return server.getStolenShare(); }

@Override public void syncDisk() {
    server.getDisk().chargeSync();
  }
}
