package dev.penstock.graph;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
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

/** A YAML or JSON document with the lines of its values, by a path such as {@code a.b[1]}. */
public final class LocatedDocument {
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

  /** The depth of {@code pipelines.NAME.nodes.NAME}. */
  private static final int DEFINITION_DEPTH = 4;

  /** Beyond this many lines, only those of pipelines and nodes are kept. */
  private static final int MAX_PROPERTY_LINE_COUNT = 100_000;

  private static final int MAX_LINE_COUNT =
      MAX_PROPERTY_LINE_COUNT + 3 * GraphLimits.MAX_NODE_COUNT;
  static final int MAX_PROBLEM_COUNT = 1000;
  private static final int MAX_PATH_LENGTH = 256;
  private static final String NODE_PATH = "pipelines\\.[^.]*\\.nodes\\.[^.]*\\.";
  private static final Pattern EXPRESSION_PATH = Pattern.compile(NODE_PATH + "(steps|routes)\\[");
  private static final Pattern OPTION_PATH =
      Pattern.compile(
          NODE_PATH + "(source\\.|steps\\[\\d+]\\.lookup\\.)?options\\.(?<name>[^\\[]*)");

  private final String content;
  private final boolean isGraphFile;
  private final DefinitionCompactor compactor = new DefinitionCompactor();
  private final Map<String, Integer> lines = new HashMap<>();
  private final List<GraphFile.FileProblem> problems = new ArrayList<>();
  private @Nullable JsonNode root;

  /** One position in {@code content}. The YAML parser counts code points. */
  private int codePointIndex;

  private int charIndex;

  private LocatedDocument(String content, boolean isGraphFile) {
    this.content = content;
    this.isGraphFile = isGraphFile;
  }

  /** Parses a file of test cases. */
  public static LocatedDocument parseTestFile(String text) {
    return parse(text, false);
  }

  /** Parses a graph file, whose definitions are {@linkplain DefinitionCompactor compacted}. */
  static LocatedDocument parseGraphFile(String text) {
    return parse(text, true);
  }

  private static LocatedDocument parse(String text, boolean isGraphFile) {
    String content = text.startsWith("\uFEFF") ? text.substring(1) : text;
    LocatedDocument document = new LocatedDocument(content, isGraphFile);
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
  public @Nullable JsonNode getRoot() {
    return root;
  }

  Map<String, Integer> getLines() {
    return lines;
  }

  public List<GraphFile.FileProblem> getProblems() {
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
    if (!isGraphFile) {
      return readTree(parser, path, depth);
    }
    if (depth == DEFINITION_DEPTH) {
      return compactor.compactDefinition(() -> readTree(parser, path, depth));
    }
    compactor.countValue(parser);
    int line = getLine(parser);
    JsonNode value = readTree(parser, path, depth);
    if (path.contains(".options.")) {
      Matcher option = OPTION_PATH.matcher(path);
      if (option.lookingAt()) {
        return convertOption(
            parser, value, option.group("name"), message -> addProblem(line, path, message));
      }
    }
    if (parser instanceof YAMLParser
        && value.isString()
        && value.stringValue().contains("//")
        && EXPRESSION_PATH.matcher(path).lookingAt()
        && FoldedComments.hasFoldedComment(value.stringValue(), getSource(parser))) {
      addProblem(
          line,
          path,
          "YAML joins these lines, so the // comment hides the next one; start the expression with '|'");
    }
    return value;
  }

  /** Returns the value of a format option. Options are text, so {@code 1.10} keeps its digits. */
  private static JsonNode convertOption(
      JsonParser parser, JsonNode value, String name, Consumer<String> problems) {
    if (value.isArray() && Set.of("nullValues", "series", "ignoreElements").contains(name)) {
      if (value
          .valueStream()
          .anyMatch(element -> element.isContainer() || element.asString().contains(","))) {
        problems.accept("Expected a list of values without a comma");
      }
      return value;
    }
    String text = parser.getString();
    if (value.isContainer() || (value.isNull() && !name.equals("nullValues"))) {
      problems.accept("Expected a string, a number or a boolean");
      return value;
    }
    return GraphJson.keepOptionText(text, value);
  }

  /** Returns the current YAML scalar as it is written. */
  private String getSource(JsonParser parser) {
    int start = seekCodePoint((int) parser.currentTokenLocation().getCharOffset());
    return content.substring(start, seekCodePoint((int) parser.currentLocation().getCharOffset()));
  }

  private int seekCodePoint(int index) {
    charIndex = content.offsetByCodePoints(charIndex, index - codePointIndex);
    codePointIndex = index;
    return charIndex;
  }

  /** The parser resolves only {@code null}, and not YAML's other spellings. */
  private boolean isYamlNull(JsonParser parser) {
    String text = parser.getString();
    return parser instanceof YAMLParser
        && (text.equals("~") || (text.isEmpty() && !isGraphFile))
        && getSource(parser).equals(text);
  }

  private JsonNode readTree(JsonParser parser, String path, int depth) {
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
          String elementPath = recordLine(parser, path + "[" + array.size() + "]", depth);
          array.add(readValue(parser, elementPath, depth + 1));
        }
        yield array;
      }
      case VALUE_TRUE, VALUE_FALSE -> array.booleanNode(parser.getBooleanValue());
      case VALUE_NULL -> array.nullNode();
      case VALUE_NUMBER_INT -> array.numberNode(parser.getBigIntegerValue());
      case VALUE_NUMBER_FLOAT -> array.numberNode(parser.getDoubleValue());
      default -> isYamlNull(parser) ? array.nullNode() : array.stringNode(parser.getString());
    };
  }

  private JsonNode readObject(JsonParser parser, String path, int depth) {
    ObjectNode object = GraphJson.MAPPER.createObjectNode();
    Map<String, Integer> linesByName = new HashMap<>();
    while (parser.nextToken() != JsonToken.END_OBJECT) {
      String name = parser.currentName();
      String propertyPath = recordLine(parser, path.isEmpty() ? name : path + "." + name, depth);
      Integer earlierLine = linesByName.put(name, getLine(parser));
      if (earlierLine != null) {
        addProblem(
            getLine(parser),
            propertyPath,
            "Duplicate key '" + name + "', also on line " + earlierLine);
      }
      parser.nextToken();
      object.set(name, readValue(parser, propertyPath, depth + 1));
    }
    return object;
  }

  /**
   * Records the current line for {@code path}, and returns the path, truncated if it is too long.
   */
  private String recordLine(JsonParser parser, String path, int parentDepth) {
    if (path.length() > MAX_PATH_LENGTH) {
      return path.substring(0, MAX_PATH_LENGTH);
    }
    if (lines.size()
        < (parentDepth < DEFINITION_DEPTH ? MAX_LINE_COUNT : MAX_PROPERTY_LINE_COUNT)) {
      lines.put(path, getLine(parser));
    }
    return path;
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
    if (problems.size() < MAX_PROBLEM_COUNT) {
      problems.add(new GraphFile.FileProblem(line, new NodeProblem("", path, message)));
    }
  }
}
