package dev.penstock.graph;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLFactory;
import tools.jackson.dataformat.yaml.YAMLMapper;
import tools.jackson.dataformat.yaml.YAMLParser;

/** A YAML or JSON document with the line of every value, by a path such as {@code a.b[1]}. */
final class LocatedDocument {
  /** Passes duplicate keys on, so that they are reported together with the other problems. */
  private static final YAMLMapper YAML =
      new YAMLMapper(
          YAMLFactory.builder()
              .loadSettings(
                  LoadSettings.builder()
                      .setAllowDuplicateKeys(true)
                      .setCodePointLimit(GraphLimits.MAX_FILE_BYTES)
                      .build())
              .build());

  /** The standard tags, such as {@code !!str}. Any other may be the start of a negation. */
  private static final Pattern TYPE_TAG =
      Pattern.compile("tag:yaml\\.org,2002:(str|int|float|bool|null|map|seq)");

  private final Map<String, Integer> lines = new HashMap<>();
  private final List<GraphFile.FileProblem> problems = new ArrayList<>();
  private @Nullable JsonNode root;

  private LocatedDocument() {}

  static LocatedDocument parse(String text) {
    LocatedDocument document = new LocatedDocument();
    String content = text.startsWith("\uFEFF") ? text.substring(1) : text;
    // JSON is not quite a subset of YAML: it permits tabs as indentation.
    boolean isJson =
        content.stripLeading().startsWith("{")
            && content.stripLeading().substring(1).stripLeading().startsWith("\"");
    try (JsonParser parser = (isJson ? JsonMapper.shared() : YAML).createParser(content)) {
      document.readDocument(parser);
    } catch (JacksonException e) {
      document.root = null;
      document.addSyntaxError(e);
    }
    return document;
  }

  /** Returns the document, or null after a syntax error. */
  @Nullable JsonNode getRoot() {
    return root;
  }

  Map<String, Integer> getLines() {
    return lines;
  }

  List<GraphFile.FileProblem> getProblems() {
    return problems;
  }

  private void readDocument(JsonParser parser) {
    if (parser.nextToken() == null) {
      addProblem(1, "", "The file is empty");
      return;
    }
    root = readValue(parser, "", 0);
    if (parser.nextToken() != null) {
      addProblem(getLine(parser), "", "The file has a second document");
    }
  }

  private JsonNode readValue(JsonParser parser, String path, int depth) {
    if (depth > GraphLimits.MAX_NESTING_DEPTH) {
      throw new StreamReadException(
          parser, "Nesting exceeds the limit of " + GraphLimits.MAX_NESTING_DEPTH);
    }
    if (parser instanceof YAMLParser yaml && yaml.isCurrentAlias()) {
      throw new StreamReadException(
          parser, "YAML aliases are not supported: *" + parser.getString());
    }
    if (parser instanceof YAMLParser yaml
        && yaml.getRawTag() != null
        && !TYPE_TAG.matcher(yaml.getRawTag()).matches()) {
      throw new StreamReadException(
          parser, "YAML reads a leading '!' as a tag and drops it; put the whole value in quotes");
    }
    if (parser.currentToken() == JsonToken.START_OBJECT) {
      return readObject(parser, path, depth);
    }
    ArrayNode array = GraphJson.MAPPER.createArrayNode();
    return switch (parser.currentToken()) {
      case START_ARRAY -> {
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          String elementPath = path + "[" + array.size() + "]";
          lines.put(elementPath, getLine(parser));
          array.add(readValue(parser, elementPath, depth + 1));
        }
        yield array;
      }
      case VALUE_TRUE, VALUE_FALSE -> array.booleanNode(parser.getBooleanValue());
      case VALUE_NULL -> array.nullNode();
      case VALUE_NUMBER_INT -> array.numberNode(parser.getBigIntegerValue());
      case VALUE_NUMBER_FLOAT -> array.numberNode(parser.getDoubleValue());
      default -> array.stringNode(parser.getString());
    };
  }

  private JsonNode readObject(JsonParser parser, String path, int depth) {
    ObjectNode object = GraphJson.MAPPER.createObjectNode();
    while (parser.nextToken() != JsonToken.END_OBJECT) {
      String name = parser.currentName();
      String propertyPath = path.isEmpty() ? name : path + "." + name;
      if (object.has(name)) {
        addProblem(
            getLine(parser),
            propertyPath,
            "Duplicate key '" + name + "', also on line " + lines.get(propertyPath));
      }
      lines.put(propertyPath, getLine(parser));
      parser.nextToken();
      object.set(name, readValue(parser, propertyPath, depth + 1));
    }
    return object;
  }

  private static int getLine(JsonParser parser) {
    return parser.currentTokenLocation().getLineNr();
  }

  private void addSyntaxError(JacksonException error) {
    if (error.getCause() instanceof MarkedYamlEngineException marked) {
      int line = marked.getProblemMark().map(Mark::getLine).orElse(0) + 1;
      addProblem(line, "", "Syntax error: " + marked.getProblem());
    } else {
      int line = error.getLocation() == null ? 1 : Math.max(1, error.getLocation().getLineNr());
      addProblem(line, "", "Syntax error: " + error.getOriginalMessage());
    }
  }

  private void addProblem(int line, String path, String message) {
    problems.add(new GraphFile.FileProblem(line, new NodeProblem("", path, message)));
  }
}
