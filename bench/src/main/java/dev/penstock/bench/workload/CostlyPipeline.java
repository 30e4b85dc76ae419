package dev.penstock.bench.workload;

import java.io.IOException;
import java.util.Map;
import java.util.function.LongFunction;
import tools.jackson.databind.JsonNode;

/**
 * A pipeline that is valid or nearly so, and as expensive as the documented limits allow.
 *
 * @param parameters the random sizes, for the report
 * @param partitionCount of its ingestor
 * @param versionCount how many changes make it costly, one after the other
 */
public record CostlyPipeline(
    String parameters, int partitionCount, int versionCount, Versions versions, Feed feed) {
  /** The name of the first junction, the only one whose dead letters are purged. */
  public static final String FIRST_JUNCTION = "j0-0";

  /** Stores a lookup table and returns its name. */
  @FunctionalInterface
  public interface TableUploader {
    String uploadTable(String text) throws IOException;
  }

  /** Returns the definitions, by node name, that the change with index {@code version} puts. */
  @FunctionalInterface
  public interface Versions {
    Map<String, JsonNode> buildNodes(int version, TableUploader tables) throws IOException;
  }

  /**
   * The requests of the pipeline's sources, each of which sends its next one after the answer.
   *
   * @param requestCount the limit over all sources
   * @param usesNewProducers whether each request has a producer id of its own
   * @param bodies the CSV text of the request with a given index
   */
  public record Feed(
      int sourceCount, long requestCount, boolean usesNewProducers, LongFunction<String> bodies) {}

  /**
   * The URLs of the pipeline's sinks.
   *
   * @param healthy acknowledges every request
   * @param hanging reads requests and never answers
   * @param dead refuses connections
   */
  public record SinkUrls(String healthy, String hanging, String dead) {}

  /** Returns the harmless pipeline that the first version edits. */
  public Map<String, JsonNode> buildInitialNodes(SinkUrls sinks) {
    return Map.of(
        LoadPlan.INGESTOR,
        GraphBuilder.parseNode(
            "kind: ingestor, key: k, schema: {k: string, v: int, s: string}, partitions: "
                + partitionCount),
        GraphBuilder.OUTPUT_NODE,
        CostlyPipelineGenerator.createEmitter(LoadPlan.INGESTOR, sinks.healthy()));
  }
}
