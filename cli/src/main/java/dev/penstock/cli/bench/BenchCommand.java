package dev.penstock.cli.bench;

import dev.penstock.bench.history.History;
import dev.penstock.bench.load.Coordinator;
import dev.penstock.bench.load.Shard;
import dev.penstock.bench.load.SinkProcess;
import dev.penstock.bench.load.SourceProcess;
import dev.penstock.bench.workload.Workload;
import dev.penstock.bench.workload.WorkloadFile;
import dev.penstock.cli.terminal.ClusterOption;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code bench} command. */
@Command(description = "Generate load, changes and faults, and check the promises.")
public final class BenchCommand implements Callable<Integer> {
  private enum Role {
    ALL,
    COORDINATOR,
    SOURCE,
    SINK
  }

  @Parameters(
      paramLabel = "WORKLOAD",
      description = "A workload file, or the name of a built-in workload.")
  private String location;

  @Option(
      names = "--set",
      paramLabel = "PROPERTY=VALUE",
      description = "Override a parameter, such as load.rate=50000.")
  private List<String> overrides = new ArrayList<>();

  @Option(
      names = "--dir",
      paramLabel = "DIRECTORY",
      description = "Keep the history files and logs here.")
  private @Nullable Path directory;

  @Option(names = "--role", description = "all (default), or one of coordinator, source and sink.")
  private Role role = Role.ALL;

  @Option(
      names = "--coordinator",
      paramLabel = "HOST:PORT",
      description = "With --role: where the coordinator listens.")
  private @Nullable String coordinatorAddress;

  @Option(
      names = "--shard",
      paramLabel = "INDEX/COUNT",
      description = "Which source or sink this is. Default: 0/1.")
  private String shard = "0/1";

  @Option(
      names = "--host",
      description = "The name or address on which a sink listens. Default: 127.0.0.1.")
  private String host = "127.0.0.1";

  @Option(
      names = "--start-time",
      paramLabel = "EPOCH_SECONDS",
      description = "The coordinator starts the load no earlier than this.")
  private long startSeconds;

  @Mixin private ClusterOption cluster;
  @Mixin private ReportOptions report;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (role != Role.ALL) {
      runRole();
      return 0;
    }
    History history;
    try (LocalRun run = new LocalRun(location, overrides, directory, report::printProgress)) {
      history = run.runWorkload(cluster.isPresent() ? cluster.getPath() : null);
    }
    return report.reportVerdict(history);
  }

  private void runRole() throws IOException, InterruptedException {
    if (coordinatorAddress == null
        || !coordinatorAddress.matches(".+:\\d{1,5}")
        || directory == null) {
      throw new IllegalArgumentException(
          "--role needs --coordinator HOST:PORT and --dir DIRECTORY");
    }
    Workload workload = WorkloadFile.readWorkload(location, overrides);
    if (role == Role.SINK) {
      SinkProcess.runSink(
          workload,
          cluster.readClusterFile().token(),
          coordinatorAddress,
          Shard.parseShard(shard),
          host,
          directory);
      return;
    }
    try (var access = new ApiClusterAccess(cluster.getPath())) {
      if (role == Role.SOURCE) {
        SourceProcess.runSource(
            workload, access, coordinatorAddress, Shard.parseShard(shard), directory);
        return;
      }
      URI uri = URI.create("http://" + coordinatorAddress);
      try (var coordinator =
          new Coordinator(
              workload,
              access,
              new InetSocketAddress(uri.getHost(), uri.getPort()),
              report::printProgress)) {
        try {
          coordinator.runWorkload(Instant.ofEpochSecond(startSeconds), directory, () -> {});
        } finally {
          coordinator.deleteGraph();
        }
      }
    }
  }
}
