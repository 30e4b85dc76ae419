package dev.penstock.server.api;

import static dev.penstock.server.response.Futures.awaitResult;

import dev.penstock.control.api.CandidateFlows;
import dev.penstock.graph.NodeIds;
import dev.penstock.graph.Operation;
import dev.penstock.server.inspection.ClusterServices;
import dev.penstock.server.preview.Preview;
import dev.penstock.server.response.HttpProblem;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import tools.jackson.databind.node.ObjectNode;

/** Previews a change on recent records. It commits and delivers nothing. */
final class PreviewEndpoint {
  private static final int THREAD_COUNT = 2;
  private static final long DEFAULT_TIMEOUT_MILLIS = 10_000;
  private static final long MAX_TIMEOUT_MILLIS = 60_000;

  private final ClusterServices services;
  private final EvaluationPool pool = new EvaluationPool("preview", THREAD_COUNT);

  PreviewEndpoint(ClusterServices services) {
    this.services = services;
  }

  void postPreview(Call call) throws IOException {
    call.allowParameters("timeoutMillis");
    long timeoutMillis =
        Objects.requireNonNullElse(call.findNumber("timeoutMillis"), DEFAULT_TIMEOUT_MILLIS);
    if (timeoutMillis > MAX_TIMEOUT_MILLIS) {
      throw new HttpProblem(
          400,
          "Expected timeoutMillis from 0 to "
              + MAX_TIMEOUT_MILLIS
              + ", but found "
              + timeoutMillis);
    }
    List<Operation> operations = ChangeEndpoints.readRequest(call, true).operations();
    // Evaluation stops early enough to report the ingestors that are finished.
    long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis) * 4 / 5;
    List<String> scopes = call.token().scopes();
    Predicate<String> isVisible =
        nodeId -> scopes.isEmpty() || scopes.contains(NodeIds.getPipeline(nodeId));
    CompletableFuture<ObjectNode> preview =
        pool.submit(() -> {
          CandidateFlows candidate = awaitResult(services.control().planFlows(operations));
          if (!candidate.problems().isEmpty()) {
            throw HttpProblem.of(400, "The change is invalid", candidate.problems());
          }
          return new Preview(services, candidate, deadlineNanos, isVisible)
              .runPreview(operations.contains(new Operation.RedirectBacklog()));
        });
    try {
      call.sendJson(
          awaitResult(
              preview.completeOnTimeout(
                  Preview.renderUnavailable("no result within " + timeoutMillis + " ms"),
                  timeoutMillis,
                  TimeUnit.MILLISECONDS)));
    } catch (HttpProblem problem) {
      if (problem.getStatus() == 400) {
        throw problem;
      }
      call.sendJson(Preview.renderUnavailable(String.valueOf(problem.getMessage())));
    }
  }
}
