package dev.penstock.operator.step;

import dev.penstock.core.data.Schema;
import dev.penstock.operator.InvalidDefinitionException;
import dev.penstock.operator.Junction;
import dev.penstock.operator.StateLineage;
import dev.penstock.operator.TableResolver;
import dev.penstock.operator.WorkMeter;
import dev.penstock.operator.expression.ExpressionCompiler;
import dev.penstock.operator.expression.ExpressionVersion;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Turns the {@code steps} and {@code routes} of a definition into a junction. Thread-safe. */
public final class JunctionParser {
  private static final int MAX_STEP_COUNT = 100;
  private static final String STEP_NAMES =
      "filter, set, drop, state, deduplicate, window, sort, silence, resample, explode and lookup";

  private static final List<String> HOLDING_TYPES = List.of("window", "sort", "silence");

  private final ExpressionCompiler expressions = new ExpressionCompiler();

  /** Far above the time, because every server that runs a step keeps its schema in memory. */
  private static final int STEP_COST_PER_FIELD = 4000;

  private final LookupTables tables;

  JunctionParser(TableResolver resolver, TableCache cache) {
    tables = new LookupTables(resolver, cache);
  }

  /** {@code isPlanned} adds the checks that stored revisions need not pass. */
  public Junction parseJunction(
      JsonNode definition, Schema inputSchema, boolean isPlanned, String pipeline) {
    return parseSteps(
        definition, createCompilation(definition, inputSchema, pipeline), isPlanned, false);
  }

  /** See {@link JunctionCompiler#mapFailureCauses}. */
  Map<String, Set<String>> mapFailureCauses(JsonNode definition, Schema inputSchema) {
    Compilation compilation = createCompilation(definition, inputSchema, "");
    try {
      var _ = parseSteps(definition, compilation, false, false);
    } catch (InvalidDefinitionException _) {
      // A stored junction can lack its lookup table, and its other steps still count.
    }
    return compilation.getFailureCauses();
  }

  /** Compiles the steps of {@code logic} from its window or sort on, and its routes. */
  private StepHolder parseHolder(HolderLogic logic, String pipeline) {
    Compilation compilation = createCompilation(logic.definition(), logic.inputSchema(), pipeline);
    compilation.hideOtherFields(logic.visibleSchema());
    return Objects.requireNonNull(
        parseSteps(logic.definition(), compilation, false, true).getHolder());
  }

  private Compilation createCompilation(JsonNode definition, Schema inputSchema, String pipeline) {
    return new Compilation(
        expressions,
        inputSchema,
        StateLineage.readFromLogic(definition),
        ExpressionVersion.readFromLogic(definition),
        pipeline);
  }

  private StepJunction parseSteps(
      JsonNode definition, Compilation compilation, boolean isPlanned, boolean startsAtWindow) {
    Property root = new Property("", definition);
    List<Step> steps = new ArrayList<>();
    List<Property> stepProperties = new ArrayList<>();
    Set<String> stateNames = new HashSet<>();
    boolean hasWindow = false;
    boolean hasSilence = false;
    int holdingStepCount = 0;
    List<Property> properties =
        compilation.<List<Property>>collectProblems(() -> listSteps(root.getChild("steps")));
    for (Property property : properties == null ? List.<Property>of() : properties) {
      boolean holdsRecords =
          HOLDING_TYPES.stream().anyMatch(type -> property.getChild(type).isPresent());
      if (holdsRecords && ++holdingStepCount > 1) {
        compilation.addProblem(property, "A junction has at most one window, sort or silence");
      }
      if (startsAtWindow && holdingStepCount == 0) {
        continue;
      }
      hasWindow |= property.getChild("window").isPresent();
      WorkMeter.chargeCost((long) STEP_COST_PER_FIELD * compilation.getSchema().size());
      Step step =
          compilation.<Step>collectProblems(
              () -> parseStep(property, compilation, definition, isPlanned));
      if (hasSilence && step != null && !step.getStateDeclarations().isEmpty() && !holdsRecords) {
        compilation.addProblem(
            property,
            "A stateful step cannot follow silence in its junction; move it to the next junction");
      }
      hasSilence |= property.getChild("silence").isPresent();
      if (step != null) {
        steps.add(step);
        stepProperties.add(property);
        for (StateDeclaration declaration : step.getStateDeclarations()) {
          if (!stateNames.add(declaration.name()) && !(step instanceof WindowStep)) {
            compilation.addProblem(
                property,
                step instanceof ResampleStep
                    ? "A junction has at most one resample"
                    : "Another step has the state '" + declaration.name() + "': use another name");
          }
        }
      }
    }
    if (hasSilence && root.getChild("routes").isPresent()) {
      compilation.addProblem(
          root.getChild("routes"),
          "A junction with silence has only the routes silent and restored; route in the next junction");
    }
    List<String> stepRoutes =
        hasSilence
            ? SilenceBatch.ROUTE_NAMES
            : hasWindow ? List.of("default", "late") : List.of("default");
    Schema stepsSchema = compilation.getSchema();
    RouteStep routes =
        compilation.<RouteStep>collectProblems(
            () -> RouteStep.parseRoutes(root.getChild("routes"), compilation, stepRoutes));
    if (routes == null || !compilation.getProblems().isEmpty()) {
      throw new InvalidDefinitionException(compilation.getProblems());
    }
    ReadCheckStep.insertCheck(steps, stepProperties);
    if (routes.names().size() > 1) {
      steps.add(routes);
    }
    String pipeline = compilation.getPipeline();
    return new StepJunction(
        steps,
        routes.names(),
        compilation.isInterpreted(),
        DropStep.createProjection(stepsSchema, compilation.getVisibleSchema()),
        logic -> parseHolder(logic, pipeline));
  }

  /** Returns the {@code window} or {@code sort} step in a junction's logic, if it has one. */
  public static List<JsonNode> findWindowSteps(String logicJson) {
    return JsonMapper.shared()
        .readTree(logicJson)
        .path("steps")
        .valueStream()
        .filter(step -> HOLDING_TYPES.stream().anyMatch(step::has))
        .toList();
  }

  private static List<Property> listSteps(Property property) {
    List<Property> steps = property.isPresent() ? property.getElements() : List.of();
    if (steps.size() > MAX_STEP_COUNT) {
      throw property.createError(
          "Too many steps: count=" + steps.size() + ", limit=" + MAX_STEP_COUNT);
    }
    return steps;
  }

  private @Nullable Step parseStep(
      Property property, Compilation compilation, JsonNode definition, boolean isPlanned) {
    List<String> names = property.getNames();
    if (names.size() > 1) {
      throw property.createError("A step has exactly one of " + STEP_NAMES + ", found " + names);
    }
    Property body = property.getChild(names.getFirst());
    return switch (names.getFirst()) {
      case "filter" -> FilterStep.parseStep(body, compilation);
      case "set" -> SetStep.parseStep(body, compilation);
      case "drop" -> DropStep.parseStep(body, compilation);
      case "state" -> StateStep.parseStep(body, compilation);
      case "deduplicate" -> DeduplicateStep.parseStep(body, compilation);
      case "window" -> WindowStep.parseWindow(body, compilation, definition);
      case "sort" -> WindowStep.parseSort(body, compilation, definition);
      case "silence" -> WindowStep.parseSilence(body, compilation, definition);
      case "resample" -> ResampleStep.parseStep(body, compilation);
      case "explode" -> ExplodeStep.parseStep(body, compilation);
      case "lookup" -> LookupStep.parseStep(body, compilation, tables, isPlanned);
      default ->
          throw body.createError(
              "Unknown step '" + names.getFirst() + "': the steps are " + STEP_NAMES);
    };
  }

  /** Returns a canonical form of all the junction's steps and routes. */
  static String formatLogic(JsonNode definition) {
    return formatCanonically(definition.path("steps"))
        + formatCanonically(definition.path("routes"));
  }

  /** Returns text that the order of properties and whitespace do not affect. */
  private static String formatCanonically(JsonNode node) {
    if (node.isObject()) {
      return node.propertyNames().stream()
          .sorted()
          .map(name -> name + ":" + formatCanonically(node.get(name)))
          .collect(Collectors.joining(",", "{", "}"));
    }
    return node.isValueNode()
        ? node.asString("").replaceAll("\\s", "")
        : node.valueStream()
            .map(JunctionParser::formatCanonically)
            .collect(Collectors.joining(",", "[", "]"));
  }
}
