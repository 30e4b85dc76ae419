package dev.penstock.graph;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives current node versions the id suffixes that were stored for an earlier revision. An input
 * keeps its current suffix if it is newer, and gets its name if its suffix would repeat an id.
 */
public final class SuffixRestorer {
  private final Function<String, FlowNode> nodeLookup;
  private final Function<FlowNode, @Nullable FlowSuffixes> earlierLookup;
  private final Map<String, FlowNode> restoredBySignature = new HashMap<>();
  private final Map<String, Set<String>> endingsBySignature = new HashMap<>();

  /**
   * Creates a restorer for one flow and revision.
   *
   * @param nodeLookup returns a current version by its signature
   * @param earlierLookup returns a node's earlier suffixes, or null if its inputs are not evaluated
   */
  public SuffixRestorer(
      Function<String, FlowNode> nodeLookup,
      Function<FlowNode, @Nullable FlowSuffixes> earlierLookup) {
    this.nodeLookup = nodeLookup;
    this.earlierLookup = earlierLookup;
  }

  /** The result has another signature if it or a node upstream has another suffix. */
  public FlowNode restoreNode(String signature) {
    FlowNode restored = restoredBySignature.get(signature);
    if (restored == null) {
      FlowNode node = nodeLookup.apply(signature);
      FlowSuffixes earlier = earlierLookup.apply(node);
      restored = earlier == null ? node : restoreInputs(node, earlier);
      restoredBySignature.put(signature, restored);
    }
    return restored;
  }

  private FlowNode restoreInputs(FlowNode node, FlowSuffixes earlier) {
    List<FlowNode> sources =
        node.inputs().stream().map(input -> restoreNode(input.signature())).toList();
    List<FlowNode.Input> inputs = new ArrayList<>(node.inputs());
    IntFunction<String> formatInput =
        index -> FlowSuffixes.formatInput(sources.get(index), node.inputs().get(index).route());
    // Inputs with equal current suffixes never carry the same record.
    SuffixAllocator<FlowNode.Input> allocator =
        new SuffixAllocator<>((first, second) -> !first.idSuffix().equals(second.idSuffix()));
    List<Integer> indexes =
        IntStream.range(0, inputs.size())
            .boxed()
            .sorted(
                Comparator.comparing(
                    index -> !earlier.suffixesByInput().containsKey(formatInput.apply(index))))
            .toList();
    Hasher hasher = new Hasher().add(node.signature());
    boolean isChanged = false;
    for (int index : indexes) {
      FlowNode.Input input = inputs.get(index);
      FlowNode source = sources.get(index);
      String suffix =
          allocator.allocateSuffix(
                  input,
                  earlier
                      .suffixesByInput()
                      .getOrDefault(
                          formatInput.apply(index), input.removeSuffix(node.getEmitterSuffix())),
                  new GraphNode.Edge(source.nodeId(), input.route()).formatReference(),
                  endingsBySignature.getOrDefault(input.signature(), Set.of()))
              + earlier.emitterSuffix();
      inputs.set(
          index,
          new FlowNode.Input(source.signature(), input.route(), suffix, earlier.emitterSuffix()));
      hasher.add(index).add(source.signature()).add(suffix);
      isChanged |=
          !source.signature().equals(input.signature()) || !suffix.equals(input.idSuffix());
    }
    endingsBySignature.put(node.signature(), allocator.getEndings());
    return isChanged ? node.deriveVersion(hasher.finishText(), inputs, node.destination()) : node;
  }
}
