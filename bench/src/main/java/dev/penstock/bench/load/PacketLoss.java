package dev.penstock.bench.load;

import java.io.IOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Drops packets of one local server with nftables. It affects only loopback connections that have a
 * port of the cluster at one end. The rules belong to an {@code nft} process, so the kernel removes
 * them even if the benchmark is killed.
 */
final class PacketLoss {
  private static final Duration REFRESH_INTERVAL = Duration.ofMillis(200);
  private static final Pattern CONNECTION = Pattern.compile(":(\\d+)\\s+\\S+:(\\d+)\\s+users:");
  private static final String TABLE_COMMAND = "add table inet %s { flags owner; }";

  private PacketLoss() {}

  /** Throws if this process cannot add rules. */
  static void checkSupport() {
    try {
      runCommand("nft", "--check", TABLE_COMMAND.formatted("penstock_bench"));
      runCommand("ss", "--version");
    } catch (IOException e) {
      throw new IllegalArgumentException(
          "faults.action=packetLoss needs Linux, root, nft and ss: " + e.getMessage(), e);
    }
  }

  /**
   * Returns after {@code duration}.
   *
   * @param ownPorts the ports on which the server listens
   * @param clusterPorts the ports of all servers, to which it connects
   */
  static void dropPackets(
      long pid, Set<Integer> ownPorts, Set<Integer> clusterPorts, int percent, Duration duration)
      throws IOException, InterruptedException {
    String table = "penstock_bench_" + pid;
    String ports =
        ownPorts.stream().map(String::valueOf).collect(Collectors.joining(",", "{", "}"));
    Process nft =
        new ProcessBuilder("nft", "--interactive")
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    try (Writer commands = nft.outputWriter(StandardCharsets.UTF_8)) {
      commands.write(TABLE_COMMAND.formatted(table) + "\n");
      commands.write(
          """
          add chain inet %1$s input { type filter hook input priority 0; }
          add set inet %1$s connections { type inet_service . inet_service; }
          """
              .formatted(table));
      for (String match :
          List.of(
              "tcp sport " + ports,
              "tcp dport " + ports,
              "tcp sport . tcp dport @connections",
              "tcp dport . tcp sport @connections")) {
        commands.write(
            "add rule inet %s input iif lo %s numgen random mod 100 < %d drop\n"
                .formatted(table, match, percent));
      }
      long endNanos = System.nanoTime() + duration.toNanos();
      do {
        for (String connection : listConnections(pid, clusterPorts)) {
          commands.write("add element inet %s connections { %s }\n".formatted(table, connection));
        }
        commands.flush();
        Thread.sleep(REFRESH_INTERVAL);
      } while (System.nanoTime() - endNanos < 0);
      if (!runCommand("nft", "list table inet " + table).contains("numgen")) {
        throw new IOException("nft has refused the rules of table=" + table);
      }
    }
    nft.waitFor();
  }

  /** Returns the local and the remote port of each connection from the process to the cluster. */
  private static List<String> listConnections(long pid, Set<Integer> clusterPorts)
      throws IOException {
    return runCommand("ss", "--no-header", "--tcp", "--numeric", "--processes")
        .lines()
        .filter(line -> line.contains("pid=" + pid + ","))
        .map(CONNECTION::matcher)
        .filter(Matcher::find)
        .filter(match -> clusterPorts.contains(Integer.valueOf(match.group(2))))
        .map(match -> match.group(1) + " . " + match.group(2))
        .toList();
  }

  private static String runCommand(String... command) throws IOException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(command[0] + " has failed: " + output.strip());
    }
    return output;
  }
}
