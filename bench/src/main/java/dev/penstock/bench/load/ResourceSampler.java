package dev.penstock.bench.load;

import dev.penstock.bench.history.ControlHistory.ResourceSample;
import dev.penstock.bench.history.Resource;
import dev.penstock.client.cluster.ClusterFile;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Collects the garbage of each server of a local cluster, and measures what it still holds. Not
 * thread-safe.
 */
final class ResourceSampler {
  private static final double MEBIBYTE = 1 << 20;

  private final ClusterAccess cluster;
  private final ControlApi api;
  private final RunClock clock;
  private final List<ResourceSample> samples = new ArrayList<>();

  ResourceSampler(ClusterAccess cluster, ControlApi api, RunClock clock) {
    this.cluster = cluster;
    this.api = api;
    this.clock = clock;
  }

  List<ResourceSample> listSamples() {
    return List.copyOf(samples);
  }

  void sampleCluster() throws IOException, InterruptedException {
    long retainedCount =
        api.getDocument("/v1/changes?limit=1000")
            .path("changes")
            .valueStream()
            .filter(change ->
                List.of("committed", "active").contains(change.path("state").asString("")))
            .count();
    addSample("", Resource.RETAINED_REVISIONS, (double) retainedCount);
    for (ClusterFile.Server server : cluster.readClusterFile().servers()) {
      sampleServer(
          server,
          cluster
              .findProcess(server)
              .orElseThrow(
                  () -> new IOException("The server is not running: name=" + server.name())));
    }
  }

  private void sampleServer(ClusterFile.Server server, ProcessHandle process)
      throws IOException, InterruptedException {
    String name = server.name();
    String pid = Long.toString(process.pid());
    addSample(name, Resource.HEAP, measureLiveHeapBytes(pid) / MEBIBYTE);
    addSample(
        name,
        Resource.DIRECT_MEMORY,
        ServerProcesses.findNumber(
                cluster.readText(server, "/metrics"), "penstock_direct_memory_bytes")
            / MEBIBYTE);
    String status = ServerProcesses.readProcessFile(process, "status");
    addSample(name, Resource.RESIDENT_MEMORY, ServerProcesses.findNumber(status, "VmRSS:") / 1024);
    addSample(name, Resource.THREADS, ServerProcesses.findNumber(status, "Threads:"));
    addSample(
        name,
        Resource.FILE_DESCRIPTORS,
        Objects.requireNonNullElse(Path.of("/proc", pid, "fd").toFile().list(), new String[0])
            .length);
    addSample(
        name,
        Resource.DISK,
        measureTreeBytes(new File(Objects.requireNonNull(server.dataDirectory(), "dataDirectory")))
            / MEBIBYTE);
  }

  /** A class histogram collects the garbage and counts the rest in one pause. */
  private static double measureLiveHeapBytes(String pid) throws IOException, InterruptedException {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    Process process =
        new ProcessBuilder(jcmd, pid, "GC.class_histogram").redirectErrorStream(true).start();
    String histogram = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException("jcmd failed: pid=%s, output=%s".formatted(pid, histogram.strip()));
    }
    return ServerProcesses.findNumber(histogram, "Total\\s+\\d+");
  }

  /** Unlike a file tree walk, this tolerates the files that a running server deletes. */
  private static long measureTreeBytes(File file) {
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Arrays.stream(children).mapToLong(ResourceSampler::measureTreeBytes).sum();
  }

  private void addSample(String server, Resource resource, double value) {
    samples.add(new ResourceSample(clock.getNanos(), server, resource, value));
  }
}
