package dev.penstock.connectors.schemaregistry;

import dev.penstock.client.protocol.Transport;
import dev.penstock.connectors.SecretResolver;
import dev.penstock.connectors.http.FailoverHttpClient;
import dev.penstock.core.Problem;
import dev.penstock.core.format.FormatException;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Calls the registry's REST API for one lookup, with the current values of its secrets. */
public final class RegistryClient implements AutoCloseable {
  private static final int TIMEOUT_SECONDS = 10;
  private static final int MAX_RESPONSE_BYTES = 4 << 20;
  private static final int MAX_REFERENCE_COUNT = 256;

  /** Unlike a bare 404, which a proxy or a wrong path gives too, this is about the id. */
  private static final int SCHEMA_NOT_FOUND = 40403;

  private static final Pattern CONTEXT_PREFIX = Pattern.compile(":\\.[^:]+:");

  private record Response(int status, JsonNode body) {}

  private final String url;
  private final @Nullable String authorization;
  private final FailoverHttpClient client;

  /** Throws {@link IllegalArgumentException} if a secret is unreadable or invalid. */
  RegistryClient(RegistrySettings settings, SecretResolver secrets) {
    url = settings.url();
    authorization = createAuthorization(settings, secrets);
    client =
        new FailoverHttpClient(
            HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .sslContext(settings.tls().resolveCredentials(secrets).createSslContext()));
  }

  /** Returns a problem if the registry refuses the credentials, or the TLS handshake fails. */
  public static List<Problem> checkAccess(RegistrySettings settings, SecretResolver secrets) {
    String property = "source.schemaRegistry";
    try (RegistryClient registry = new RegistryClient(settings, secrets)) {
      return registry.sendRequest("/schemas/types").status == 401
          ? List.of(new Problem(property, "The registry refuses the credentials: status=401"))
          : List.of();
    } catch (IOException e) {
      return e.getCause() instanceof SSLHandshakeException
          ? List.of(new Problem(property, Transport.describeCauses(e)))
          : List.of();
    }
  }

  /**
   * Returns null if the registry states that it has no such schema. Ids are unique only within a
   * context of the registry, which {@code subject} selects.
   */
  @Nullable RegisteredSchema fetchSchema(int schemaId, String subject) throws IOException {
    String path = "/schemas/ids/" + schemaId;
    Response response = sendRequest(path + "?subject=" + encodeSubject(subject));
    if (response.status == 404 || response.status == 403) {
      // The producer may name its subjects by another strategy.
      response = sendRequest(path);
    }
    if (response.status == 404 && response.body.path("error_code").asInt(0) == SCHEMA_NOT_FOUND) {
      return null;
    }
    String text = requireSchema(response, path);
    for (JsonNode rule : response.body.at("/ruleSet/encodingRules")) {
      if (!rule.path("disabled").asBoolean(false)) {
        throw new FormatException(
            "its messages are encoded by a rule of type=" + rule.path("type").asString(""));
      }
    }
    SequencedMap<String, String> references = new LinkedHashMap<>();
    fetchReferences(response.body, new HashSet<>(), references);
    JsonNode type = response.body.path("schemaType");
    return new RegisteredSchema(
        type.isString() ? type.asString().toLowerCase(Locale.ROOT) : "avro", text, references);
  }

  @Override
  public void close() {
    client.close();
  }

  private void fetchReferences(
      JsonNode schema, Set<String> visitedNames, SequencedMap<String, String> texts)
      throws IOException {
    for (JsonNode reference : schema.path("references")) {
      String name = reference.path("name").asString("");
      if (visitedNames.add(name)) {
        if (visitedNames.size() > MAX_REFERENCE_COUNT) {
          throw new FormatException(
              "it has more than %d references".formatted(MAX_REFERENCE_COUNT));
        }
        String subject =
            qualifySubject(
                reference.path("subject").asString(""), schema.path("subject").asString(""));
        String path =
            "/subjects/%s/versions/%d?deleted=true"
                .formatted(encodeSubject(subject), reference.path("version").asInt(-1));
        Response response = sendRequest(path);
        String text = requireSchema(response, path);
        fetchReferences(response.body, visitedNames, texts);
        texts.put(name, text);
      }
    }
  }

  /** A reference without a context is in that of the schema that has it. */
  private static String qualifySubject(String subject, String parentSubject) {
    Matcher context = CONTEXT_PREFIX.matcher(parentSubject);
    return context.lookingAt() && !CONTEXT_PREFIX.matcher(subject).lookingAt()
        ? context.group() + subject
        : subject;
  }

  private static String encodeSubject(String subject) {
    return URLEncoder.encode(subject, StandardCharsets.UTF_8).replace("+", "%20");
  }

  private String requireSchema(Response response, String path) throws IOException {
    if (response.status != 200 || !response.body.path("schema").isString()) {
      throw new IOException(
          "GET %s%s returned no schema: status=%d".formatted(url, path, response.status));
    }
    return response.body.path("schema").asString();
  }

  private Response sendRequest(String path) throws IOException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(url + path))
            .header("Accept", "application/vnd.schemaregistry.v1+json, application/json");
    if (authorization != null) {
      request.header("Authorization", authorization);
    }
    try {
      HttpResponse<byte[]> response =
          client.sendRequest(
              request.build(),
              BodyHandlers.limiting(BodyHandlers.ofByteArray(), MAX_RESPONSE_BYTES),
              TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS));
      return new Response(response.statusCode(), parseBody(response.body()));
    } catch (ExecutionException e) {
      throw new IOException("GET " + url + path + " failed", e.getCause());
    } catch (TimeoutException _) {
      throw new IOException("No answer from %s within %d s".formatted(url, TIMEOUT_SECONDS));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException(e);
    }
  }

  private static JsonNode parseBody(byte[] body) {
    try {
      return JsonMapper.shared().readTree(body);
    } catch (JacksonException _) {
      return JsonMapper.shared().missingNode();
    }
  }

  private static @Nullable String createAuthorization(
      RegistrySettings settings, SecretResolver secrets) {
    if (settings.password() != null) {
      String pair = settings.username() + ":" + secrets.resolveSecret(settings.password());
      return "Basic " + Base64.getEncoder().encodeToString(pair.getBytes(StandardCharsets.UTF_8));
    }
    return settings.token() == null
        ? null
        : "Bearer " + secrets.resolveSingleLine(settings.token());
  }
}
