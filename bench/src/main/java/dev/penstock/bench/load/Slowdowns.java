package dev.penstock.bench.load;

import dev.penstock.bench.workload.Workload;
import java.io.IOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Makes one server of a local cluster slow. Each method returns when its fault has ended. */
final class Slowdowns {
  private static final int THROTTLE_PERIOD_MILLIS = 100;

  private Slowdowns() {}

  /** Lets the process run for a part of every 100 ms. */
  static void throttleProcess(ProcessHandle process, Workload.Fault fault)
      throws IOException, InterruptedException {
    // The shell resumes the server when its input ends, even if the benchmark is killed.
    Process shell =
        new ProcessBuilder(
                "sh",
                "-c",
                "trap '' INT TERM; while read -r name; do kill -s \"$name\" \"$0\"; done; kill -s CONT \"$0\"",
                Long.toString(process.pid()))
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    long endNanos = System.nanoTime() + fault.duration().toNanos();
    try (Writer signals = shell.outputWriter(StandardCharsets.UTF_8)) {
      while (System.nanoTime() - endNanos < 0) {
        signals.append("STOP\n").flush();
        Thread.sleep(THROTTLE_PERIOD_MILLIS - fault.getPercent());
        signals.append("CONT\n").flush();
        Thread.sleep(fault.getPercent());
      }
    }
    if (shell.waitFor() != 0) {
      throw new IOException("Cannot send signal=CONT to pid=" + process.pid());
    }
  }

  /** Uses the file that the servers of a local cluster read before each sync of their logs. */
  static void delaySyncs(Path dataDirectory, Workload.Fault fault)
      throws IOException, InterruptedException {
    Path file = dataDirectory.resolve("sync-delay");
    long endMillis = System.currentTimeMillis() + fault.duration().toMillis();
    Files.writeString(file, fault.getDelay().toMillis() + " " + endMillis);
    try {
      Thread.sleep(fault.duration());
    } finally {
      Files.delete(file);
    }
  }

  /** {@code servers} is that property of the cluster's document. */
  static void dropPackets(
      ProcessHandle process, String name, JsonNode servers, Workload.Fault fault)
      throws IOException, InterruptedException {
    PacketLoss.dropPackets(
        process.pid(),
        listPorts(servers.valueStream().filter(s -> s.path("name").asString().equals(name))),
        listPorts(servers.valueStream()),
        fault.getPercent(),
        fault.duration());
  }

  private static Set<Integer> listPorts(Stream<JsonNode> servers) {
    return servers
        .flatMap(server -> server.path("addresses").valueStream())
        .map(JsonNode::asString)
        .map(address -> Integer.valueOf(address.substring(address.lastIndexOf(':') + 1)))
        .collect(Collectors.toSet());
  }
}
