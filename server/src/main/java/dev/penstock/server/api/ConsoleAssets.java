package dev.penstock.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.penstock.control.protocol.Hashes;
import io.javalin.config.JavalinConfig;
import io.javalin.http.Context;
import io.javalin.http.NotFoundResponse;
import java.io.IOException;
import java.io.InputStream;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Map;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Serves the web console's files from the class path. They hold no data and need no token. */
final class ConsoleAssets {
  private static final String SECURITY_POLICY =
      "default-src 'none'; style-src 'self'; img-src 'self' data:;"
          + " connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'; script-src 'self'";
  private static final Pattern FILE_NAME = Pattern.compile("[a-z-]+(\\.[a-z]+)+");
  private static final Pattern LIBRARY_PATH =
      Pattern.compile("[\\w-]+/([\\w-]+/)?[\\w-]+(\\.iife)?(\\.min)?\\.(js|css)");
  private static final Pattern IMPORT_MAP =
      Pattern.compile("(?s)<script type=\"importmap\">(.*?)</script>");
  private static final Map<String, String> CONTENT_TYPES =
      Map.of(
          "html",
          "text/html",
          "js",
          "text/javascript",
          "css",
          "text/css",
          "svg",
          "image/svg+xml",
          "json",
          "application/json");

  private ConsoleAssets() {}

  static void addRoutes(JavalinConfig config) {
    config.routes.get("/", context -> sendFile(context, "/console/index.html"));
    config.routes.get("/console", context -> context.redirect("/"));
    config.routes.get(
        "/console/{file}",
        context ->
            sendFile(context, "/console/" + requireMatch(FILE_NAME, context.pathParam("file"))));
    config.routes.get("/console/lib/<path>", ConsoleAssets::sendLibraryFile);
  }

  /** Serves {@code ARTIFACT/PATH} from the webjar of that name. */
  private static void sendLibraryFile(Context context) throws IOException {
    String[] parts = requireMatch(LIBRARY_PATH, context.pathParam("path")).split("/", 2);
    Properties webjar = new Properties();
    try (InputStream input =
        openResource("/META-INF/maven/org.webjars.npm/" + parts[0] + "/pom.properties")) {
      webjar.load(input);
    }
    sendFile(
        context,
        String.join(
            "/", "/META-INF/resources/webjars", parts[0], webjar.getProperty("version"), parts[1]));
  }

  private static void sendFile(Context context, String resource) throws IOException {
    String extension = resource.substring(resource.lastIndexOf('.') + 1);
    byte[] content;
    try (InputStream input = openResource(resource)) {
      content = input.readAllBytes();
    }
    String inlineSource = extension.equals("html") ? hashImportMap(new String(content, UTF_8)) : "";
    context
        .contentType(CONTENT_TYPES.getOrDefault(extension, "text/plain") + "; charset=utf-8")
        .header("Content-Security-Policy", SECURITY_POLICY + inlineSource)
        .header("X-Content-Type-Options", "nosniff")
        .header("Referrer-Policy", "no-referrer")
        .header("Cache-Control", "no-cache")
        .result(content);
  }

  /** Returns the policy's source for the page's import map, which browsers accept only inline. */
  private static String hashImportMap(String page) {
    Matcher matcher = IMPORT_MAP.matcher(page);
    if (!matcher.find()) {
      return "";
    }
    byte[] hash = HexFormat.of().parseHex(Hashes.computeSha256(matcher.group(1)));
    return " 'sha256-" + Base64.getEncoder().encodeToString(hash) + "'";
  }

  private static String requireMatch(Pattern pattern, String text) {
    if (!pattern.matcher(text).matches()) {
      throw new NotFoundResponse();
    }
    return text;
  }

  private static InputStream openResource(String resource) {
    InputStream input = ConsoleAssets.class.getResourceAsStream(resource);
    if (input == null) {
      throw new NotFoundResponse();
    }
    return input;
  }
}
