package dev.penstock.cli.repair;

import dev.penstock.cli.api.ApiClient;
import dev.penstock.cli.terminal.Terminal;
import dev.penstock.graph.GraphJson;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code penstock tap}. */
@Command(
    description = "Print a sample of a node's outputs as JSON lines, beginning with its latest.")
public final class TapCommand extends NodeCommand {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "The most records per second, up to 1000. Default: 10.")
  private int recordsPerSecond = 10;

  @Option(
      names = "--count",
      paramLabel = "N",
      description = "Stop after this many records. Default: never.")
  private long maxCount = Long.MAX_VALUE;

  @Option(
      names = "--key",
      paramLabel = "VALUE",
      description = "Follow only the records of this key.")
  private @Nullable String key;

  @Override
  protected int runCommand(ApiClient api, Terminal terminal) throws IOException {
    String after = "0";
    String filter = key == null ? "" : "&key=" + ApiClient.encode(key);
    for (long remainingCount = maxCount; remainingCount > 0 && !terminal.hasOutputFailed(); ) {
      JsonNode sample =
          api.get(
              getPath(
                  "tap?after="
                      + after
                      + filter
                      + "&limit="
                      + Math.min(recordsPerSecond, remainingCount)));
      for (JsonNode record : sample.path("records")) {
        ObjectNode line =
            GraphJson.MAPPER
                .createObjectNode()
                .set("_id", record.path("id"))
                .set("_revision", record.path("revision"));
        terminal.printLine(line.setAll(record.path("data").asObject()).toString());
        remainingCount--;
      }
      after = sample.path("next").asString();
      LockSupport.parkNanos(remainingCount > 0 ? POLL_INTERVAL_NANOS : 0);
    }
    return 0;
  }
}
