package dev.penstock.graph;

import dev.penstock.graph.InputMatcher.Match;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Gives current node versions the id suffixes of an earlier revision. An input gets the suffix that
 * the repair states, else the stored one, else its current one. The last is ambiguous if the input
 * may replace one with other ids.
 */
public final class SuffixRestorer {
  /**
   * The result for one node.
   *
   * @param node has another signature if it or a node upstream has another suffix
   * @param newInputs the inputs of the node and upstream that the earlier revision did not have
   * @param conflict why the repair must state suffixes of the node's inputs, or null
   */
  public record Restored(FlowNode node, Set<String> newInputs, @Nullable String conflict) {}

  /** An input or one of its routes, with its stated or stored suffix if it has one. */
  private record Path(FlowNode.Input input, @Nullable String route, @Nullable String suffix) {
    /** Inputs with equal current suffixes never carry the same record, nor do two routes. */
    boolean overlaps(Path other) {
      boolean isOtherRoute =
          input.signature().equals(other.input.signature())
              && route != null
              && other.route != null
              && !route.equals(other.route);
      return !isOtherRoute && !input.idSuffix().equals(other.input.idSuffix());
    }
  }

  private final InputMatcher matcher;
  private final Map<String, String> statedSuffixes;
  private final BiFunction<FlowNode, Set<String>, String> emitterSuffixes;
  private final Map<String, Restored> restoredBySignature = new HashMap<>();
  private final Map<String, Set<String>> endingsBySignature = new HashMap<>();
  private final Map<String, Set<String>> pathSuffixesBySignature = new HashMap<>();

  /**
   * Creates a restorer for one flow and revision.
   *
   * @param statedSuffixes by {@link #formatInputName}
   * @param emitterSuffixes returns a node's own suffix, given its {@link Restored#newInputs}
   */
  public SuffixRestorer(
      InputMatcher matcher,
      Map<String, String> statedSuffixes,
      BiFunction<FlowNode, Set<String>, String> emitterSuffixes) {
    this.matcher = matcher;
    this.statedSuffixes = statedSuffixes;
    this.emitterSuffixes = emitterSuffixes;
  }

  /** Returns the name of an input in a repair, such as {@code north.out/north.clean:sag}. */
  public static String formatInputName(String nodeId, String sourceId, @Nullable String route) {
    return nodeId + "/" + new GraphNode.Edge(sourceId, route).formatReference();
  }

  public Restored restoreNode(String signature) {
    Restored restored = restoredBySignature.get(signature);
    if (restored == null) {
      restored = restoreInputs(matcher.getNode(signature));
      restoredBySignature.put(signature, restored);
    }
    return restored;
  }

  private Restored restoreInputs(FlowNode node) {
    Set<String> newInputs = new TreeSet<>();
    List<Match> matches = new ArrayList<>();
    List<Path> paths = new ArrayList<>();
    for (FlowNode.Input input : node.inputs()) {
      newInputs.addAll(restoreNode(input.signature()).newInputs);
      List<Match> routes = matcher.matchRoutes(node, input);
      matches.addAll(routes);
      paths.addAll(createPaths(node, input, routes));
      routes.stream()
          .filter(match -> match.earlierInput() == null)
          .forEach(match -> newInputs.add(formatName(node, input, match.route())));
    }
    String emitterSuffix = emitterSuffixes.apply(node, newInputs);
    Map<Path, String> suffixes = allocateSuffixes(node, paths);
    pathSuffixesBySignature.put(node.signature(), collectSuffixes(paths, suffixes));
    Hasher hasher = new Hasher().add(node.signature());
    List<FlowNode.Input> inputs = new ArrayList<>();
    boolean isChanged = false;
    for (Path path : paths) {
      String source = restoreNode(path.input.signature()).node.signature();
      String suffix = suffixes.get(path) + emitterSuffix;
      hasher.add(inputs.size()).add(source).add(suffix);
      inputs.add(new FlowNode.Input(source, path.route, suffix, emitterSuffix));
      isChanged |= !source.equals(path.input.signature()) || !suffix.equals(path.input.idSuffix());
    }
    return new Restored(
        isChanged ? node.deriveVersion(hasher.finishText(), inputs, node.destination()) : node,
        newInputs,
        findConflict(node, matches, paths, suffixes));
  }

  /** Divides {@code input} into its routes only if those have different suffixes. */
  private List<Path> createPaths(FlowNode node, FlowNode.Input input, List<Match> routes) {
    List<Path> paths = new ArrayList<>();
    for (Match match : routes) {
      String suffix = statedSuffixes.get(formatName(node, input, match.route()));
      if (suffix == null) {
        suffix = statedSuffixes.get(formatName(node, input, input.route()));
      }
      if (suffix == null && match.earlierInput() != null) {
        suffix = matcher.getStoredSuffixes(node).get(match.earlierInput());
      }
      paths.add(new Path(input, match.route(), suffix));
    }
    String first = paths.getFirst().suffix;
    return paths.stream().allMatch(path -> Objects.equals(path.suffix, first))
        ? List.of(new Path(input, input.route(), first))
        : paths;
  }

  private Map<Path, String> allocateSuffixes(FlowNode node, List<Path> paths) {
    SuffixAllocator<Path> allocator = new SuffixAllocator<>(Path::overlaps);
    Map<Path, String> suffixes = new HashMap<>();
    for (Path path :
        paths.stream().sorted(Comparator.comparing(other -> other.suffix == null)).toList()) {
      String source = path.input.signature();
      suffixes.put(
          path,
          allocator.allocateSuffix(
              path,
              path.suffix != null ? path.suffix : path.input.removeSuffix(node.getEmitterSuffix()),
              new GraphNode.Edge(matcher.getNode(source).nodeId(), path.route).formatReference(),
              endingsBySignature.getOrDefault(source, Set.of())));
    }
    endingsBySignature.put(node.signature(), allocator.getEndings());
    return suffixes;
  }

  private @Nullable String findConflict(
      FlowNode node, List<Match> matches, List<Path> paths, Map<Path, String> suffixes) {
    List<Path> renamed =
        paths.stream()
            .filter(path -> path.suffix != null && !path.suffix.equals(suffixes.get(path)))
            .toList();
    if (!renamed.isEmpty()) {
      return describeConflict(node, renamed, "would repeat the ids of another input");
    }
    List<Path> unknown = paths.stream().filter(path -> path.suffix == null).toList();
    if (unknown.isEmpty()) {
      return null;
    }
    if (matcher.lacksSuffixes(node)) {
      return describeConflict(node, unknown, "had an id suffix that the history does not show");
    }
    Set<String> removed = new TreeSet<>(matcher.collectRemovedSuffixes(node, matches));
    return removed.isEmpty() || removed.equals(collectSuffixes(unknown, suffixes))
        ? null
        : describeConflict(
            node,
            unknown,
            "may replace an input whose paths had the id suffixes '%s'"
                .formatted(String.join("', '", removed)));
  }

  /** Returns the empty suffix, and those on {@code paths} and upstream. */
  private Set<String> collectSuffixes(List<Path> paths, Map<Path, String> suffixes) {
    Set<String> result = new HashSet<>(Set.of(""));
    for (Path path : paths) {
      result.add(suffixes.get(path));
      result.addAll(pathSuffixesBySignature.getOrDefault(path.input.signature(), Set.of()));
    }
    return result;
  }

  private String describeConflict(FlowNode node, List<Path> paths, String cause) {
    List<String> names =
        paths.stream().map(path -> formatName(node, path.input, path.route)).toList();
    return "The input %s %s. Set inputSuffixes (--input-suffix %s=SUFFIX): the suffix of the earlier outputs that it repeats or corrects, otherwise one that the sink has not seen"
        .formatted(String.join(" or ", names), cause, names.getFirst());
  }

  private String formatName(FlowNode node, FlowNode.Input input, @Nullable String route) {
    return formatInputName(node.nodeId(), matcher.getNode(input.signature()).nodeId(), route);
  }
}
