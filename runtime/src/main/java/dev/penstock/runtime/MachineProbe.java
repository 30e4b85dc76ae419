package dev.penstock.runtime;

import java.io.IOException;

/** Measures what the machine gives to a data server, whether or not the server is busy. */
public interface MachineProbe {
  /**
   * The processor's use over one interval.
   *
   * @param load the share of the interval in which the server worked or waited for a processor
   * @param share the processor time that the process got, divided by what its shard asked for, from
   *     0 to 1
   * @param isConclusive false if the shard asked for too little time for {@code share} to show a
   *     shortage
   */
  record CpuUsage(double load, double share, boolean isConclusive) {}

  /** Returns the use since the previous call. Called on the supervisor's loop. */
  CpuUsage takeCpuUsage();

  /**
 * Returns the share of the virtual machine's demand for processor time, since the previous call, that its host gave to others. Called on the supervisor's loop.
 */
double takeStolenShare();

/** Writes one block to the logs' disk and syncs it. It blocks, so it belongs on a worker. */
  void syncDisk() throws IOException;
}
