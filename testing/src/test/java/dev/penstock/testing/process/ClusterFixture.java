package dev.penstock.testing.process;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** One cluster and sink for all tests of a class. Each test's pipelines are verified after it. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class ClusterFixture {
  TestCluster cluster;
  RecordingSink sink;
  private final int dataCount;
  private final int controlCount;
  private final List<CheckedPipeline> pipelines = new ArrayList<>();
  private int pipelineCount;

  ClusterFixture(int dataCount, int controlCount) {
    this.dataCount = dataCount;
    this.controlCount = controlCount;
  }

  @BeforeAll
  void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
    cluster = TestCluster.start(directory, dataCount, controlCount);
    sink = new RecordingSink();
  }

  @AfterEach
  void verifyPipelines() throws IOException {
    try {
      sink.acceptAll();
      cluster.startAll();
      pipelines.forEach(CheckedPipeline::verifyDeliveries);
    } finally {
      pipelines.forEach(pipeline -> pipeline.getSource().cancel());
      pipelines.clear();
    }
  }

  @AfterAll
  void stopCluster() throws IOException {
    try (var _ = sink) {
      cluster.close();
    }
  }

  CheckedPipeline startPipeline() {
    return startPipeline("", 0);
  }

  /** Starts a pipeline in which the given nodes are pinned, and waits until they are in place. */
  CheckedPipeline startPipeline(Map<String, String> serverByNode) {
    CheckedPipeline pipeline = startPipeline(serverByNode, "", 0);
    serverByNode.forEach((node, server) -> {
      String nodeId = pipeline.getId(node);
      Waits.waitUntil(nodeId + " is on " + server, () -> cluster.getPrimary(nodeId).equals(server));
    });
    return pipeline;
  }

  CheckedPipeline startPipeline(String logProperties, int paddingLength) {
    return startPipeline(Map.of(), logProperties, paddingLength);
  }

  private CheckedPipeline startPipeline(
      Map<String, String> serverByNode, String logProperties, int paddingLength) {
    CheckedPipeline pipeline =
        new CheckedPipeline(cluster, sink, allocatePipelineName(), serverByNode);
    pipeline.start(logProperties, paddingLength);
    pipelines.add(pipeline);
    pipeline.waitForDelivery();
    return pipeline;
  }

  String allocatePipelineName() {
    return "p" + ++pipelineCount;
  }

  Change createChange() {
    return new Change(cluster);
  }

  /** Returns the definition of an emitter whose sink is {@code path}. */
  String formatEmitter(String inputs, String path, String format) {
    return "kind: emitter, inputs: [%s], format: %s, sink: {type: http, url: '%s'}"
        .formatted(inputs, format, sink.getUrl(path));
  }

  HttpResponse<String> postRecords(String ingestorId, long sequence, String lines)
      throws IOException {
    return cluster.sendWithRetries(
        cluster.createIngestRequest("data-1", ingestorId, sequence, lines));
  }

  static List<String> listGatedNodes(JsonNode change) {
    return change
        .at("/scope/gates")
        .valueStream()
        .map(gate -> gate.path("node").asString())
        .toList();
  }
}
