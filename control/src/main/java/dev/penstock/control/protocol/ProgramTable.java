package dev.penstock.control.protocol;

import dev.penstock.graph.FlowNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Node versions in a compact form. A node has a version for each ingestor upstream, and those
 * differ only in their signatures and inputs.
 *
 * @param templates the distinct versions without a signature and inputs
 */
public record ProgramTable(List<FlowNode> templates, List<Row> rows) {
  /** One node version. */
  public record Row(String signature, int templateIndex, List<FlowNode.Input> inputs) {}

  /** Collects the versions of one table. */
  public static final class Builder {
    private final Map<FlowNode, Integer> templateIndexes = new LinkedHashMap<>();
    private final List<Row> rows = new ArrayList<>();

    /** Adds {@code node}, and returns whether that has added a template. */
    public boolean addNode(FlowNode node) {
      int templateCount = templateIndexes.size();
      int index = templateIndexes.computeIfAbsent(node.toTemplate(), _ -> templateCount);
      rows.add(new Row(node.signature(), index, node.inputs()));
      return index == templateCount;
    }

    /** Removes and returns the rows. Later rows may still refer to the same templates. */
    public List<Row> takeRows() {
      List<Row> taken = List.copyOf(rows);
      rows.clear();
      return taken;
    }

    public ProgramTable build() {
      return new ProgramTable(List.copyOf(templateIndexes.keySet()), rows);
    }
  }

  /** Returns the versions in the order in which they were added. */
  public List<FlowNode> listNodes() {
    return rows.stream().map(this::createNode).toList();
  }

  private FlowNode createNode(Row row) {
    FlowNode template = templates.get(row.templateIndex);
    return template.deriveVersion(row.signature, row.inputs, template.destination());
  }
}
