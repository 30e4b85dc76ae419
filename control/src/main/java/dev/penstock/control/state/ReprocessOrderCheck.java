package dev.penstock.control.state;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.ControlException;
import dev.penstock.control.protocol.Hashes;
import dev.penstock.control.protocol.Result;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds a reprocess that can change which records pass. A sink may have stored a part of the
 * backlog without acknowledging it, and the added records would then follow later ones of their
 * keys. Any edit of steps counts, because any step can fail on a record.
 */
public final class ReprocessOrderCheck {
  private final FlowTable flows;
  private final Map<String, String> hashesBySignature = new HashMap<>();

  private ReprocessOrderCheck(FlowTable flows) {
    this.flows = flows;
  }

  /** Returns why {@code command} needs {@code allowReorder}, or null. */
  public static Result.@Nullable Failure findFailure(
      ControlState state, AdminCommand.ReprocessBacklog command) {
    ReprocessOrderCheck check = new ReprocessOrderCheck(state.flows);
    return BacklogRange.listReprocessed(state, command).stream()
        .filter(range -> !command.allowReorder() && check.hasOtherLogic(range))
        .findFirst()
        .map(range ->
            new Result.Failure(
                ControlException.Code.CONFLICT,
                "The steps, routes or inputs that lead to %s have changed, so records that only the current logic passes may arrive after later ones of their keys. To accept that, set allowReorder=true (--allow-reorder)"
                    .formatted(state.getNode(range.flow().id().nodeKey()).definition().nodeId())))
        .orElse(null);
  }

  private boolean hasOtherLogic(BacklogRange range) {
    String current = hashLogic(flows.getProgram(range.current().version().signature()));
    return !range
        .streamEarlierVersions()
        .map(version -> hashLogic(flows.getProgram(version.signature())))
        .allMatch(current::equals);
  }

  /**
   * Covers the steps, routes and edges from the nearest logs, and ignores names, relays and
   * formats.
   */
  private String hashLogic(FlowNode node) {
    String hash = hashesBySignature.get(node.signature());
    if (hash == null) {
      List<String> parts = new ArrayList<>(node.inputs().stream().map(this::hashInput).toList());
      if (node.kind() == NodeKind.JUNCTION) {
        parts.add(node.logicJson());
      }
      hash = parts.size() == 1 ? parts.getFirst() : Hashes.computeSha256(parts.toString());
      hashesBySignature.put(node.signature(), hash);
    }
    return hash;
  }

  private String hashInput(FlowNode.Input input) {
    FlowNode source = flows.getProgram(input.signature());
    String hash = source.ownsLog() ? Long.toString(source.nodeKey()) : hashLogic(source);
    return input.route() == null ? hash : hash + ":" + input.route();
  }
}
