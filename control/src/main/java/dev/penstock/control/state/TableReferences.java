package dev.penstock.control.state;

import dev.penstock.graph.FlowNode;
import dev.penstock.operator.TableHashes;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** A copy of the definitions that can name a lookup table. Any thread may search it. */
public final class TableReferences {
  private final List<ChangeRecord> changes;
  private final List<FlowNode> programs;

  /** Must be called on the event loop of {@code state}. */
  public TableReferences(ControlState state) {
    changes = state.history.copyCommittedAfter(0);
    programs = state.flows.copyPrograms();
  }

  /** Returns the tables of the retained changes and of the unretired segments, sorted. */
  public List<String> listHashes() {
    Stream<String> definitions =
        changes.stream()
            .flatMap(change -> Objects.requireNonNull(change.view().plan()).diff().stream())
            .flatMap(diff ->
                Stream.concat(
                    Stream.ofNullable(diff.beforeJson()), Stream.ofNullable(diff.afterJson())));
    return Stream.concat(definitions, programs.stream().map(FlowNode::logicJson))
        .flatMap(TableHashes::findHashes)
        .distinct()
        .sorted()
        .toList();
  }
}
