package dev.penstock.server.response;

import dev.penstock.control.api.ControlException;
import dev.penstock.graph.GraphJson;
import dev.penstock.graph.NodeProblem;
import io.javalin.http.HttpStatus;
import java.util.List;
import java.util.stream.Collectors;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** An error that becomes an {@code application/problem+json} response. */
public final class HttpProblem extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final int MAX_DETAIL_PROBLEM_COUNT = 200;

  private final int status;
  private final transient ObjectNode body;

  public HttpProblem(int status, String detail) {
    super(detail, null, false, false);
    this.status = status;
    body =
        GraphJson.MAPPER
            .createObjectNode()
            .put("title", HttpStatus.forStatus(status).getMessage())
            .put("status", status)
            .put("detail", detail);
  }

  /** Creates an error whose detail and {@code problems} property list {@code problems}. */
  public static HttpProblem of(int status, String summary, List<NodeProblem> problems) {
    if (problems.isEmpty()) {
      return new HttpProblem(status, summary);
    }
    String detail =
        problems.stream()
            .limit(MAX_DETAIL_PROBLEM_COUNT)
            .map(NodeProblem::formatLine)
            .collect(
                Collectors.joining(
                    "\n", "The change has " + problems.size() + " problem(s):\n", ""));
    HttpProblem problem = new HttpProblem(status, detail);
    addProblems(problem.body, problems);
    return problem;
  }

  public static void addProblems(ObjectNode document, List<NodeProblem> problems) {
    ArrayNode array = document.putArray("problems");
    for (NodeProblem problem : problems) {
      array
          .addObject()
          .put("node", problem.node())
          .put("property", problem.property())
          .put("message", problem.message());
    }
  }

  public static int getStatus(ControlException.Code code) {
    return switch (code) {
      case INVALID -> 400;
      case FORBIDDEN -> 403;
      case NOT_FOUND -> 404;
      case CONFLICT -> 409;
      case EXPIRED -> 410;
      case UNAVAILABLE -> 503;
    };
  }

  public int getStatus() {
    return status;
  }

  public ObjectNode getBody() {
    return body;
  }
}
