package dev.penstock.control.state;

import dev.penstock.control.protocol.ProgramTable;
import dev.penstock.graph.FlowNode;
import dev.penstock.protocol.RecordCodec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * The flows and node versions of a snapshot . Each schema, definition and signature is stored once,
 * so a segment takes no more memory after a restart than before it.
 *
 * @param templates those of the {@link ProgramTable} whose rows are in the blocks
 * @param blocks one encoded {@link Block} for each flow, so that only one is decoded at a time
 */
public record StoredFlows(List<FlowNode> templates, List<byte[]> blocks) {
  /**
   * A flow, and its node versions that no earlier block has. Each signature and destination in them
   * is replaced by its index in the {@code newTexts} of the consecutive blocks of one ingestor.
   */
  public record Block(List<String> newTexts, FlowRecord flow, List<ProgramTable.Row> rows) {}

  /** Sorts {@code programs} rather than hashing them, which would take ten times the memory. */
  static StoredFlows encodeFlows(List<FlowRecord> flows, List<FlowNode> programs) {
    List<FlowNode> sortedPrograms =
        programs.stream().sorted(Comparator.comparing(FlowNode::signature)).toList();
    List<String> signatures = sortedPrograms.stream().map(FlowNode::signature).toList();
    ProgramTable.Builder table = new ProgramTable.Builder();
    List<byte[]> blocks = new ArrayList<>();
    for (List<FlowRecord> ingestorFlows :
        flows.stream().collect(Collectors.groupingBy(flow -> flow.id().ingestorKey())).values()) {
      Map<String, String> indexesByText = new HashMap<>();
      Set<String> storedSignatures = new HashSet<>();
      for (FlowRecord flow : ingestorFlows) {
        List<String> newTexts = new ArrayList<>();
        UnaryOperator<String> getIndex =
            text ->
                indexesByText.computeIfAbsent(
                    text,
                    _ -> {
                      newTexts.add(text);
                      return Integer.toString(indexesByText.size(), Character.MAX_RADIX);
                    });
        flow.segments().stream()
            .flatMap(segment -> segment.version().programSignatures().stream())
            .filter(storedSignatures::add)
            .map(signature -> sortedPrograms.get(Collections.binarySearch(signatures, signature)))
            .forEach(node -> table.addNode(replaceTexts(node, getIndex)));
        Block block = new Block(newTexts, replaceTexts(flow, getIndex), table.takeRows());
        blocks.add(RecordCodec.of(Block.class).encode(block));
      }
    }
    return new StoredFlows(table.build().templates(), blocks);
  }

  void restoreInto(FlowTable table) {
    List<String> texts = new ArrayList<>();
    UnaryOperator<String> getText =
        index -> texts.get(Integer.parseInt(index, Character.MAX_RADIX));
    long ingestorKey = 0;
    for (byte[] bytes : blocks) {
      Block block = RecordCodec.of(Block.class).decode(bytes);
      if (block.flow.id().ingestorKey() != ingestorKey) {
        ingestorKey = block.flow.id().ingestorKey();
        texts.clear();
      }
      texts.addAll(block.newTexts);
      table.addPrograms(
          new ProgramTable(templates, block.rows)
              .listNodes().stream().map(node -> replaceTexts(node, getText)).toList());
      table.put(replaceTexts(block.flow, getText));
    }
  }

  private static FlowNode replaceTexts(FlowNode node, UnaryOperator<String> replace) {
    return node.deriveVersion(
        replace.apply(node.signature()),
        node.inputs().stream()
            .map(input ->
                new FlowNode.Input(
                    replace.apply(input.signature()),
                    input.route(),
                    input.idSuffix(),
                    input.emitterSuffix()))
            .toList(),
        node.destination());
  }

  private static FlowRecord replaceTexts(FlowRecord flow, UnaryOperator<String> replace) {
    List<FlowRecord.Segment> segments = new ArrayList<>();
    for (FlowRecord.Segment segment : flow.segments()) {
      FlowRecord.Version old = segment.version();
      FlowRecord.Version version =
          new FlowRecord.Version(
              replace.apply(old.signature()),
              old.destination() == null ? null : replace.apply(old.destination()),
              old.programSignatures().stream().map(replace).toList(),
              List.copyOf(old.inputLogKeys()),
              old.upstreamIngestorIds().stream().map(replace).toList());
      segments.add(
          new FlowRecord.Segment(
              segment.openRevision(),
              segment.closeRevision(),
              version,
              segment.predecessors(),
              segment.overtakenAt(),
              segment.consumed(),
              segment.inheritedRevisions(),
              segment.exemptIngestorKeys()));
    }
    return flow.withSegments(segments);
  }
}
