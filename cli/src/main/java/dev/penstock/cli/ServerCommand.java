package dev.penstock.cli;

import dev.penstock.control.leader.ColdBackup;
import dev.penstock.server.Server;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code penstock server}. */
@Command(name = "server", description = "Run one server until it is terminated.")
final class ServerCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "Its server.yaml.")
  private Path configFile;

  @Option(
      names = "--bootstrap",
      description =
          "Create a new cluster if no control server has state. For the first start only.")
  private boolean bootstrap;

  @Option(
      names = "--restored-from",
      paramLabel = "TIME",
      description =
          "All servers start from a cold backup, for which they were stopped at TIME, such as 2027-01-10T05:00:00Z. Every control server needs it once.")
  private @Nullable Instant coldBackupTime;

  @Option(
      names = "--restored-tokens",
      paramLabel = "keep|revoke",
      description =
          "With --restored-from, required if the backup has tokens besides the administrator's. 'keep' makes them all valid, also those that were revoked after the backup.")
  private ColdBackup.@Nullable TokenPolicy tokenPolicy;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Server server = Server.start(configFile, bootstrap, coldBackupTime, tokenPolicy);
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  server.handOver();
                  Runtime.getRuntime().halt(0);
                },
                "hand-over"));
    new CountDownLatch(1).await();
    return 0;
  }
}
