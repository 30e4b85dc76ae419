package dev.penstock.ingest;

import dev.penstock.core.format.IngestorOptions;
import java.util.Collections;
import java.util.Iterator;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * An HTTP response; an error's body is {@code application/problem+json}.
 *
 * @param body the body, or the first piece of a long one
 * @param remainingPieces encodes the rest of the body on demand
 */
public record IngestResponse(
    int status, String contentType, byte[] body, Iterator<byte[]> remainingPieces) {
  public IngestResponse(int status, String contentType, byte[] body) {
    this(status, contentType, body, Collections.emptyIterator());
  }

  static IngestResponse createSuccess(AcceptedDocument document) {
    return new IngestResponse(200, "application/json", document.next(), document);
  }

  static IngestResponse createProblem(HttpFailure failure) {
    return createProblem("The records were not acknowledged", failure);
  }

  static IngestResponse createProblem(String title, HttpFailure failure) {
    ObjectNode problem =
        JsonMapper.shared()
            .createObjectNode()
            .put("title", title)
            .put("status", failure.getStatus())
            .put("detail", failure.getMessage());
    IngestorRoute route = failure.getRoute();
    if (route != null) {
      route.options().forEach(problem.putObject("options")::put);
      problem.put("optionsHash", IngestorOptions.hashOptions(route.options()));
      ArrayNode fields = problem.putArray("schema");
      route
          .schema()
          .fields()
          .forEach(field ->
              fields
                  .addObject()
                  .put("name", field.name())
                  .put("type", field.type().getName())
                  .put("optional", field.optional()));
    }
    return new IngestResponse(
        failure.getStatus(),
        "application/problem+json",
        JsonMapper.shared().writeValueAsBytes(problem));
  }
}
