package dev.penstock.cli.graph;

import dev.penstock.cli.api.ApiClient;
import dev.penstock.cli.api.ApiCommand;
import dev.penstock.cli.terminal.Terminal;
import dev.penstock.graph.ByteSizes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code penstock status}. */
@Command(description = "Show the servers, and each node's rates, backlog and errors.")
public final class StatusCommand extends ApiCommand {
  @Parameters(paramLabel = "PIPELINE", description = "Default: all pipelines.")
  private List<String> pipelines = new ArrayList<>();

  @Override
  protected int runCommand(ApiClient api, Terminal terminal) throws IOException {
    JsonNode status = api.get("/v1/status" + ApiClient.createQuery("pipeline", pipelines));
    if (isJson()) {
      terminal.printJson(status);
      return 0;
    }
    terminal.printLine(
        "Revision " + status.path("revision") + ", leader " + status.path("leader").asString());
    int featureLevel = status.path("featureLevel").asInt(0);
    if (status
        .path("servers")
        .valueStream()
        .anyMatch(server -> server.path("maxFeatureLevel").asInt(0) > featureLevel)) {
      terminal.printLine(
          "An upgrade is in progress. When all servers have the new version, run admin finalize-upgrade.");
    }
    terminal.printLine("");
    terminal.printTable(
        List.of("SERVER", "ROLES", "STATE", "VERSION", "ZONE", "PRIMARIES", "REPLICAS"),
        status.path("servers").valueStream().map(StatusCommand::formatServer).toList());
    terminal.printLine("");
    terminal.printTable(
        List.of(
            "NODE", "KIND", "PRIMARY", "IN/S", "OUT/S", "FAILED", "BACKLOG", "SIZE", "AGE",
            "FULL IN"),
        status.path("nodes").valueStream().map(StatusCommand::formatNode).toList());
    List<List<String>> retentions =
        status
            .path("nodes")
            .valueStream()
            .filter(node -> node.has("retention"))
            .map(StatusCommand::formatRetention)
            .toList();
    if (!retentions.isEmpty()) {
      terminal.printLine("");
      terminal.printTable(
          List.of("INGESTOR", "RETENTION", "REPLAYABLE", "ON DISK", "COPYING TO"), retentions);
    }
    if (!status.path("pipelines").isEmpty()) {
      terminal.printLine("");
      terminal.printTable(
          List.of(
              "PIPELINE", "SHARD CORES", "WORKER CORES", "THROTTLED", "WAITING", "STATE", "TABLES"),
          status.path("pipelines").valueStream().map(StatusCommand::formatPipeline).toList());
    }
    if (!status.path("shards").isEmpty()) {
      terminal.printLine("");
      terminal.printTable(
          List.of("SHARD", "UTILIZATION", "LONGEST CYCLE"),
          status.path("shards").valueStream().map(StatusCommand::formatShard).toList());
    }
    for (JsonNode server : status.path("servers")) {
      if (server.has("drain")) {
        terminal.printLine(
            "! Drain of "
                + server.path("name").asString()
                + ": "
                + server.at("/drain/detail").asString());
      }
      if (server.has("slow")) {
        terminal.printLine(
            "! %s is slow (%s): %s"
                .formatted(
                    server.path("name").asString(),
                    server.at("/slow/cause").asString(),
                    server.at("/slow/detail").asString()));
      }
    }
    for (JsonNode node : status.path("nodes")) {
      String id = node.path("id").asString();
      // A server of release 0.1.0 reports only errors.
      JsonNode problem =
          node.has("problem") ? node.path("problem").path("detail") : node.path("error");
      if (!problem.isMissingNode()) {
        terminal.printLine("! " + id + ": " + problem.asString());
      }
      if (node.path("reorderedCount").asLong(0) > 0) {
        terminal.printLine(
            "  " + id + ": released " + node.path("reorderedCount") + " record(s) out of order");
      }
      if (node.path("duplicateCount").asLong(0) > 0) {
        terminal.printLine(
            "  " + id + ": dropped " + node.path("duplicateCount") + " repetition(s)");
      }
    }
    if (!status.path("unreachableServers").isEmpty()) {
      terminal.printLine(
          "! No answer from " + ChangePrinter.joinStrings(status.path("unreachableServers")));
    }
    return 0;
  }

  private static List<String> formatServer(JsonNode server) {
    return List.of(
        server.path("name").asString(),
        ChangePrinter.joinStrings(server.path("roles")),
        server.path("state").asString()
            + (server.has("slow") ? ",slow" : "")
            + (server.path("draining").asBoolean() ? ",draining" : "")
            + (server.path("lost").asBoolean() ? ",lost" : ""),
        server.path("version").asString(),
        server.path("zone").asString(),
        server.path("primaryCount").asString(),
        server.path("replicaCount").asString());
  }

  private static List<String> formatNode(JsonNode node) {
    List<String> primaries =
        node.path("instances")
            .valueStream()
            .map(instance -> instance.path("primary").asString())
            .distinct()
            .toList();
    double ageSeconds = node.path("backlogAgeSeconds").asDouble();
    // A consumer that keeps up frees space as fast as it is used.
    boolean isLagging = ageSeconds >= 1 && node.has("secondsUntilFull");
    return List.of(
        node.path("id").asString() + (node.path("removed").asBoolean() ? " (removed)" : ""),
        node.path("kind").asString(),
        primaries.size() > 3 ? primaries.size() + " servers" : String.join(",", primaries),
        node.path("inputRecordsPerSecond").asString(),
        node.path("outputRecordsPerSecond").asString(),
        node.path("deadLetterCount").asString("unknown"),
        node.path("backlogComplete").asBoolean()
            ? node.path("backlogRecords").asString()
            : "unknown",
        ByteSizes.formatSize(node.path("backlogBytes").asLong()),
        formatSeconds(ageSeconds),
        isLagging ? formatSeconds(node.path("secondsUntilFull").asDouble()) : "-");
  }

  private static List<String> formatRetention(JsonNode node) {
    JsonNode retention = node.path("retention");
    JsonNode servers = retention.path("backfillingServers");
    return List.of(
        node.path("id").asString(),
        retention.has("seconds")
            ? formatSeconds(retention.path("seconds").asDouble())
            : "free space",
        formatSeconds(retention.path("reachSeconds").asDouble())
            + (retention.path("complete").asBoolean() ? " (all)" : ""),
        ByteSizes.formatSize(retention.path("sizeBytes").asLong()),
        servers.isEmpty() ? "-" : ChangePrinter.joinStrings(servers));
  }

  private static List<String> formatPipeline(JsonNode pipeline) {
    return List.of(
        pipeline.path("name").asString(),
        pipeline.path("shardCores").asString(),
        pipeline.path("workerCores").asString(),
        formatRatio(pipeline.path("throttledRatio")),
        pipeline.path("waitingRequests").asString(),
        ByteSizes.formatSize(pipeline.path("stateBytes").asLong()),
        ByteSizes.formatSize(pipeline.path("tableBytes").asLong()));
  }

  private static List<String> formatShard(JsonNode shard) {
    return List.of(
        shard.path("server").asString(),
        formatRatio(shard.path("utilization")),
        Math.round(shard.path("longestCycleSeconds").asDouble() * 1000) + "ms");
  }

  private static String formatRatio(JsonNode ratio) {
    return Math.round(ratio.asDouble() * 100) + "%";
  }

  private static String formatSeconds(double seconds) {
    if (seconds < 120) {
      return String.format(Locale.ROOT, "%.1fs", seconds);
    }
    return seconds < 7200 ? Math.round(seconds / 60) + "m" : Math.round(seconds / 3600) + "h";
  }
}
