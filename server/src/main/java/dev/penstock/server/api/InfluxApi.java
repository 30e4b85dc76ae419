package dev.penstock.server.api;

import dev.penstock.core.data.FieldBinding;
import dev.penstock.ingest.IngestRequest;
import dev.penstock.ingest.IngestResponse;
import dev.penstock.server.response.HttpProblem;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Translates the write calls of InfluxDB 1 and 2 to requests for records, and their responses. */
final class InfluxApi {
  /** Clients show this header of {@code /ping}, and some choose their calls by it. */
  static final String VERSION_HEADER = "X-Influxdb-Version";

  static final String VERSION = "1.8-penstock";

  private static final List<String> IGNORED_PARAMETERS =
      List.of("db", "bucket", "rp", "consistency", "org", "orgID", "u", "p");

  private InfluxApi() {}

  static boolean isWritePath(@Nullable String path) {
    return "/write".equals(path) || "/api/v2/write".equals(path);
  }

  /** Returns a Bearer header for the token, which InfluxDB 1 clients send as their password. */
  static String convertAuthorization(@Nullable String header, Map<String, String> parameters) {
    String[] words = (header == null ? "" : header).strip().split(" +", 2);
    String token = words.length == 2 ? words[1] : parameters.get("p");
    if (token == null) {
      throw new HttpProblem(
          401,
          "The request needs a token: as the password, or in the header 'Authorization: Token TOKEN'");
    }
    if (words.length == 2 && words[0].equalsIgnoreCase("Basic")) {
      try {
        token = new String(Base64.getDecoder().decode(token), StandardCharsets.UTF_8);
      } catch (IllegalArgumentException _) {
        throw new HttpProblem(401, "The Basic credentials are not valid base64");
      }
    }
    return "Bearer " + token.substring(token.indexOf(':') + 1);
  }

  /** The body is line protocol, whatever content type the client names. */
  static IngestRequest createRequest(
      Function<String, @Nullable String> headers,
      Map<String, String> parameters,
      @Nullable FieldBinding binding) {
    String database = parameters.getOrDefault("bucket", parameters.getOrDefault("db", ""));
    // InfluxDB 2 clients may append a retention policy.
    String ingestorId = database.replaceFirst("/(autogen)?$", "");
    if (!ingestorId.contains(".")) {
      throw new HttpProblem(
          400,
          "The database or bucket must be an ingestor's id, such as north.meters: found '%s'"
              .formatted(database));
    }
    Map<String, String> options = new HashMap<>(parameters);
    IGNORED_PARAMETERS.forEach(options::remove);
    options.remove("precision", "");
    Map<String, String> impliedHeaders = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    impliedHeaders.put("Content-Type", "text/plain");
    impliedHeaders.put(IngestRequest.DEFAULT_NANOS_HEADER, "true");
    return new IngestRequest(
        ingestorId,
        name -> impliedHeaders.getOrDefault(name, headers.apply(name)),
        options,
        true,
        binding);
  }

  /** Clients expect 204, and read the cause of an error from {@code error} or {@code message}. */
  static IngestResponse convertResponse(IngestResponse response) {
    if (response.status() == 200) {
      return new IngestResponse(204, response.contentType(), new byte[0]);
    }
    ObjectNode problem = JsonMapper.shared().readTree(response.body()).asObject();
    String detail = problem.path("detail").asString("");
    problem.put("error", detail).put("message", detail);
    return new IngestResponse(
        response.status(), "application/json", JsonMapper.shared().writeValueAsBytes(problem));
  }
}
