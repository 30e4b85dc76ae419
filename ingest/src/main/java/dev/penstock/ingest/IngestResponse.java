package dev.penstock.ingest;

import dev.penstock.client.Receipts;
import java.io.ByteArrayOutputStream;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A complete HTTP response; an error's body is {@code application/problem+json}. */
public record IngestResponse(int status, String contentType, byte[] body) {
  static IngestResponse createSuccess(HttpSubmission.Result result, boolean includeReceipts) {
    Receipts receipts = result.receipts();
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (JsonGenerator json = JsonMapper.shared().createGenerator(output)) {
      json.writeStartObject().writeNumberProperty("accepted", receipts.getRowCount());
      if (includeReceipts) {
        json.writeArrayPropertyStart("receipts");
        for (int row = 0; row < receipts.getRowCount(); row++) {
          json.writeStartObject()
              .writeStringProperty("id", receipts.getId(row))
              .writeNumberProperty("revision", receipts.getRevision(row))
              .writeEndObject();
        }
        json.writeEndArray();
      }
      if (!result.deadLetters().isEmpty()) {
        json.writeArrayPropertyStart("deadLetters");
        for (HttpSubmission.DeadLetter letter : result.deadLetters()) {
          json.writeStartObject()
              .writeNumberProperty("index", letter.row())
              .writeStringProperty("id", receipts.getId(letter.row()))
              .writeStringProperty("error", letter.error())
              .writeEndObject();
        }
        json.writeEndArray();
      }
      json.writeEndObject();
    }
    return new IngestResponse(200, "application/json", output.toByteArray());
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
