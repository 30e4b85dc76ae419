package dev.penstock.server.api;

import dev.penstock.control.api.Token;
import dev.penstock.graph.GraphJson;
import dev.penstock.graph.Suggestions;
import dev.penstock.server.response.Documents;
import dev.penstock.server.response.HttpProblem;
import io.javalin.http.Context;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** One request whose token has the endpoint's permission. */
record Call(Context context, Token token) {
  /** Refuses the call unless the token is unrestricted or lists {@code scope}. */
  void requireScope(String scope) {
    requireScope(token, scope);
  }

  boolean isInScope(String scope) {
    return isInScope(token, scope);
  }

  private static boolean isInScope(Token token, String scope) {
    return token.scopes().isEmpty() || token.scopes().contains(scope);
  }

  static void requireScope(Token token, String scope) {
    if (!isInScope(token, scope)) {
      throw new HttpProblem(
          403,
          "Token '%s' is limited to %s, which excludes '%s'"
              .formatted(token.name(), token.scopes(), scope));
    }
  }

  /** Refuses a query parameter outside {@code names}, so that a mistyped dry run never commits. */
  void allowParameters(String... names) {
    List<String> allowed = List.of(names);
    for (String name : context.queryParamMap().keySet()) {
      if (!allowed.contains(name)) {
        throw new HttpProblem(
            400,
            "Unknown query parameter '" + name + "'" + Suggestions.formatChoices(name, allowed));
      }
    }
  }

  /** Returns a query parameter that must be a non-negative integer, or null if it is absent. */
  @Nullable Long findNumber(String name) {
    String text = context.queryParam(name);
    return text == null ? null : parseNumber(name, text);
  }

  long getPathNumber(String name) {
    return parseNumber(name, context.pathParam(name));
  }

  /** Returns the query parameter {@code limit}. */
  int getLimit(int defaultLimit, int maxLimit) {
    long limit = Objects.requireNonNullElse(findNumber("limit"), (long) defaultLimit);
    if (limit < 1 || limit > maxLimit) {
      throw new HttpProblem(400, "Expected limit from 1 to " + maxLimit + ", but found " + limit);
    }
    return (int) limit;
  }

  boolean getFlag(String name) {
    String text = context.queryParam(name);
    if (text != null && !text.equals("true") && !text.equals("false")) {
      throw new HttpProblem(400, "Expected " + name + "=true or false, but found '" + text + "'");
    }
    return "true".equals(text);
  }

  /** Reads a body of at most {@code maxBytes}. */
  byte[] readBytes(int maxBytes) throws IOException {
    byte[] bytes =
        context.req().getContentLengthLong() > maxBytes
            ? null
            : context.req().getInputStream().readNBytes(maxBytes + 1);
    if (bytes == null || bytes.length > maxBytes) {
      throw new HttpProblem(413, "The body exceeds the limit of " + maxBytes + " bytes");
    }
    return bytes;
  }

  /** Reads a JSON object of at most {@code maxBytes} that has only the given properties. */
  RequestObject readBody(int maxBytes, String... propertyNames) throws IOException {
    return new RequestObject("", readJson(maxBytes), List.of(propertyNames));
  }

  /** Reads the body of a call that needs none, and whose only property is {@code id}. */
  RequestObject readOptionalBody(int maxBytes) throws IOException {
    JsonNode json = readJson(maxBytes);
    return new RequestObject(
        "", json.isMissingNode() || json.isNull() ? Documents.createObject() : json, List.of("id"));
  }

  private JsonNode readJson(int maxBytes) throws IOException {
    byte[] bytes = readBytes(maxBytes);
    try {
      return GraphJson.readRequest(bytes);
    } catch (JacksonException e) {
      String line = e.getLocation() == null ? "" : " at line " + e.getLocation().getLineNr();
      throw new HttpProblem(
          400, "The body is not valid JSON" + line + ": " + e.getOriginalMessage());
    }
  }

  void sendJson(JsonNode body) {
    sendJson(200, body);
  }

  void sendJson(int status, JsonNode body) {
    context
        .status(status)
        .contentType("application/json")
        .result(body.toString().getBytes(StandardCharsets.UTF_8));
  }

  private static long parseNumber(String name, String text) {
    if (!text.matches("\\d{1,18}")) {
      throw new HttpProblem(
          400, "Expected a non-negative integer for " + name + ", but found '" + text + "'");
    }
    return Long.parseLong(text);
  }
}
