package dev.penstock.connectors;

import dev.penstock.core.Problem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Reads a connector's properties. An invalid one adds a problem and yields the default. */
public final class PropertyReader {
  private static final Pattern QUANTITY = Pattern.compile("([0-9]{1,9}) ?([A-Za-z]*)");
  private static final Map<String, Long> MILLISECONDS_BY_UNIT =
      Map.of("ms", 1L, "s", 1000L, "m", 60_000L, "h", 3_600_000L);
  private static final Map<String, Long> BYTES_BY_UNIT =
      Map.of("", 1L, "B", 1L, "KiB", 1L << 10, "MiB", 1L << 20);

  private record SecretCheck(String property, Consumer<SecretResolver> action) {}

  private final JsonNode object;
  private final String path;
  private final List<Problem> problems;
  private final List<SecretCheck> secretChecks;
  private final Set<String> readNames = new TreeSet<>();

  public PropertyReader(JsonNode object, String path, List<Problem> problems) {
    this(object, path, problems, new ArrayList<>());
  }

  private PropertyReader(
      JsonNode object, String path, List<Problem> problems, List<SecretCheck> secretChecks) {
    this.object = object;
    this.path = path;
    this.problems = problems;
    this.secretChecks = secretChecks;
  }

  /** Returns a reader for an object that has already been validated. */
  public static PropertyReader of(JsonNode object) {
    return new PropertyReader(object, "", new ArrayList<>());
  }

  public void addProblem(String name, String message) {
    problems.add(new Problem(path + name, message));
  }

  public Collection<String> getNames() {
    return object.propertyNames();
  }

  /** Returns the property as it is written, or a missing node. */
  public JsonNode readValue(String name) {
    readNames.add(name);
    return object.path(name);
  }

  public PropertyReader readObject(String name) {
    JsonNode value = readValue(name);
    if (!value.isMissingNode() && !value.isObject()) {
      addProblem(name, "Expected an object");
    }
    return new PropertyReader(value, path + name + ".", problems, secretChecks);
  }

  public @Nullable String readString(String name) {
    JsonNode value = readValue(name);
    if (!value.isMissingNode() && !value.isString()) {
      addProblem(name, "Expected a string");
    }
    return value.isString() ? value.asString() : null;
  }

  /** Converts a required string with {@code parser}, which throws IllegalArgumentException. */
  public <T> @Nullable T readRequired(String name, Function<String, T> parser) {
    if (!object.has(name)) {
      addProblem(name, "Required property '%s' is missing".formatted(name));
    }
    String text = readString(name);
    try {
      return text == null ? null : parser.apply(text);
    } catch (IllegalArgumentException e) {
      addProblem(name, String.valueOf(e.getMessage()));
      return null;
    }
  }

  /** Converts each element of a required list of strings, like {@link #readRequired}. */
  public <T> List<T> readList(String name, Function<String, T> parser) {
    JsonNode value = readValue(name);
    if (!value.isArray() || value.isEmpty() || !value.valueStream().allMatch(JsonNode::isString)) {
      addProblem(name, "Expected a list of one or more strings");
      return List.of();
    }
    try {
      return value.valueStream().map(JsonNode::asString).distinct().map(parser).toList();
    } catch (IllegalArgumentException e) {
      addProblem(name, String.valueOf(e.getMessage()));
      return List.of();
    }
  }

  /** Reads text of 1 to 255 characters without control characters; required without a default. */
  public String readName(String name, @Nullable String defaultValue) {
    if (defaultValue != null && readValue(name).isMissingNode()) {
      return defaultValue;
    }
    String text = readRequired(name, Function.identity());
    if (text != null && !text.matches("\\P{Cc}{1,255}")) {
      addProblem(name, "Expected 1 to 255 characters, and no control character");
    }
    return text == null ? "" : text;
  }

  public String readChoice(String name, List<String> choices, String defaultValue) {
    String text = readString(name);
    if (text != null && !choices.contains(text)) {
      addProblem(name, "Unknown %s '%s': expected one of %s".formatted(name, text, choices));
      return defaultValue;
    }
    return text == null ? defaultValue : text;
  }

  public boolean readBoolean(String name) {
    JsonNode value = readValue(name);
    if (!value.isMissingNode() && !value.isBoolean()) {
      addProblem(name, "Expected true or false");
    }
    return value.isBoolean() && value.asBoolean();
  }

  public int readInteger(String name, int minimum, int maximum, int defaultValue) {
    return (int)
        readQuantity(
            name, Map.of("", 1L), minimum, maximum, defaultValue, "an integer from %d to %d");
  }

  public int readBytes(String name, int minimum, int maximum, int defaultValue) {
    return (int)
        readQuantity(
            name,
            BYTES_BY_UNIT,
            minimum,
            maximum,
            defaultValue,
            "a size such as 256KiB, from %d to %d bytes");
  }

  public Duration readDuration(
      String name, Duration minimum, Duration maximum, Duration defaultValue) {
    return Duration.ofMillis(
        readQuantity(
            name,
            MILLISECONDS_BY_UNIT,
            minimum.toMillis(),
            maximum.toMillis(),
            defaultValue.toMillis(),
            "a duration such as 30s, from %d to %d ms"));
  }

  /** Reads a reference. A literal is refused without being quoted, since it may be the secret. */
  public @Nullable Secret readSecret(String name) {
    JsonNode value = readValue(name);
    if (value.isMissingNode()) {
      return null;
    }
    boolean file = value.has("file");
    JsonNode reference = value.path(file ? "file" : "env");
    if (value.size() != 1
        || !reference.isString()
        || !reference.asString().matches("\\w[\\w.-]*(/\\w[\\w.-]*)*")) {
      addProblem(
          name,
          "Expected a reference to a secret, {env: NAME} or {file: NAME}, with a file name relative to the secrets directory");
      return null;
    }
    Secret secret =
        new Secret(file ? Secret.Store.FILE : Secret.Store.ENVIRONMENT, reference.asString());
    addSecretCheck(name, secrets -> secrets.resolveSecret(secret));
    return secret;
  }

  /** Adds a step to {@link #checkSecrets}, which fails with IllegalArgumentException. */
  public void addSecretCheck(String name, Consumer<SecretResolver> action) {
    secretChecks.add(new SecretCheck(path + name, action));
  }

  /** Returns the problems of the secrets that have been read, each once. May block on the disk. */
  public List<Problem> checkSecrets(SecretResolver secrets) {
    Map<String, Problem> problemsByCause = new LinkedHashMap<>();
    for (SecretCheck check : secretChecks) {
      try {
        check.action.accept(secrets);
      } catch (IllegalArgumentException e) {
        String cause = String.valueOf(e.getMessage());
        problemsByCause.putIfAbsent(cause, new Problem(check.property, cause));
      }
    }
    return List.copyOf(problemsByCause.values());
  }

  public void refuseUnreadProperties() {
    for (String name : getNames()) {
      if (!readNames.contains(name)) {
        addProblem(name, "Unknown property '%s': expected one of %s".formatted(name, readNames));
      }
    }
  }

  private long readQuantity(
      String name,
      Map<String, Long> units,
      long minimum,
      long maximum,
      long defaultValue,
      String expected) {
    JsonNode value = readValue(name);
    if (value.isMissingNode()) {
      return defaultValue;
    }
    Matcher matcher = QUANTITY.matcher(value.isString() ? value.asString() : value.toString());
    Long unit = matcher.matches() ? units.get(matcher.group(2)) : null;
    long quantity = unit == null ? -1 : Long.parseLong(matcher.group(1)) * unit;
    if (quantity < minimum || quantity > maximum) {
      addProblem(name, "Expected " + expected.formatted(minimum, maximum) + ", found " + value);
      return defaultValue;
    }
    return quantity;
  }
}
