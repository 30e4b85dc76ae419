package dev.penstock.ingest;

import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A complete HTTP response; an error's body is {@code application/problem+json}. */
public record IngestResponse(int status, String contentType, byte[] body) {
  static IngestResponse createSuccess(HttpSubmission.Appended appended, boolean includeReceipts) {
    return new IngestResponse(
        200, "application/json", new AcceptedDocument(appended).encode(includeReceipts));
  }

  static IngestResponse createProblem(HttpFailure failure) {
    JsonNode problem =
        JsonMapper.shared()
            .createObjectNode()
            .put("title", "The records were not acknowledged")
            .put("status", failure.getStatus())
            .put("detail", failure.getMessage());
    return new IngestResponse(
        failure.getStatus(),
        "application/problem+json",
        JsonMapper.shared().writeValueAsBytes(problem));
  }
}
