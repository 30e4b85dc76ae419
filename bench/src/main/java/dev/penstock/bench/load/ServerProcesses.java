package dev.penstock.bench.load;

import dev.penstock.bench.history.ControlHistory;
import dev.penstock.bench.workload.LoadPlan;
import dev.penstock.client.cluster.ClusterFile;
import dev.penstock.runtime.system.ResidentMemory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Measures the servers' CPU time and RSS: from the kernel if they are local, else from metrics. */
final class ServerProcesses {
  private static final Duration LOCAL_INTERVAL = Duration.ofMillis(250);
  private static final Duration REMOTE_INTERVAL = Duration.ofSeconds(10);

  private record Sample(double cpuSeconds, long residentBytes) {}

  private final ClusterAccess cluster;
  private final Map<String, Sample> lastSamples = new HashMap<>();
  private double cpuSeconds;
  private long maxResidentBytes;
  private volatile ControlHistory.@Nullable Usage usage;

  ServerProcesses(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  /** Returns the usage once {@link #measureUsage} has finished, if the servers reported any. */
  ControlHistory.@Nullable Usage getUsage() {
    return usage;
  }

  /** Samples the servers from the end of the warm-up to the end of the load. */
  void measureUsage(LoadPlan plan, RunClock clock, long startNanos)
      throws IOException, InterruptedException {
    long warmupNanos = plan.getWorkload().warmup().toNanos();
    long endNanos = startNanos + plan.getWorkload().getTotalNanos();
    boolean isLocal = cluster.readClusterFile().servers().getFirst().pid() != null;
    clock.sleepUntil(startNanos + warmupNanos);
    sampleServers();
    while (clock.getNanos() < endNanos) {
      clock.sleepUntil(
          Math.min(
              endNanos, clock.getNanos() + (isLocal ? LOCAL_INTERVAL : REMOTE_INTERVAL).toNanos()));
      sampleServers();
    }
    // An overload's sites discard an unknown part of their due readings.
    if (cpuSeconds > 0) {
      long readingCount =
          !plan.getWorkload().load().overloads().isEmpty()
              ? 0
              : plan.countDueReadings(Long.MAX_VALUE) - plan.countDueReadings(warmupNanos);
      usage = new ControlHistory.Usage(readingCount, cpuSeconds, maxResidentBytes);
    }
  }

  private void sampleServers() throws IOException {
    Map<String, CompletableFuture<Optional<Sample>>> samples = new HashMap<>();
    for (ClusterFile.Server server : cluster.readClusterFile().servers()) {
      samples.put(
          server.name(),
          CompletableFuture.supplyAsync(
              () ->
                  server.pid() == null
                      ? scrapeServer(server)
                      : cluster.findProcess(server).map(ServerProcesses::readProcess),
              Thread::startVirtualThread));
    }
    samples.forEach((name, sample) -> sample.join().ifPresent(value -> addSample(name, value)));
  }

  private void addSample(String name, Sample sample) {
    Sample previous = lastSamples.put(name, sample);
    if (previous != null) {
      boolean isRestarted = sample.cpuSeconds < previous.cpuSeconds;
      cpuSeconds += sample.cpuSeconds - (isRestarted ? 0 : previous.cpuSeconds);
    }
    maxResidentBytes = Math.max(maxResidentBytes, sample.residentBytes);
  }

  private static Sample readProcess(ProcessHandle process) {
    
    return new Sample(
        process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos() / 1e9,
        ResidentMemory.readBytes(process).orElse(0));
  }

  private Optional<Sample> scrapeServer(ClusterFile.Server server) {
    try {
      String metrics = cluster.readText(server, "/metrics");
      return Optional.of(
          new Sample(
              findNumber(metrics, "process_cpu_seconds_total"),
              (long) findNumber(metrics, "process_resident_memory_bytes")));
    } catch (IOException _) {
      // A server that is down uses nothing.
      return Optional.empty();
    }
  }

  static String readProcessFile(ProcessHandle process, String name) {
    try {
      return Files.readString(Path.of("/proc", Long.toString(process.pid()), name));
    } catch (IOException _) {
      return "";
    }
  }

  static double findNumber(String text, String label) {
    Matcher matcher =
        Pattern.compile("(?m)^" + label + "(?:\\{.*})?\\s+([\\d.eE+]+)").matcher(text);
    return matcher.find() ? Double.parseDouble(matcher.group(1)) : 0;
  }
}
