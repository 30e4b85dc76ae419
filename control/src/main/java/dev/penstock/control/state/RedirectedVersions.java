package dev.penstock.control.state;

import dev.penstock.graph.FlowNode;
import dev.penstock.graph.LiteralHeaders;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Derives the node versions with which an emitter delivers a backlog to another sink. Each control
 * server does so when it applies a {@link TableUpdate.RedirectSegments}, so the result for a stored
 * update must never change.
 */
final class RedirectedVersions {
  private final FlowTable flows;
  private final TableUpdate.RedirectSegments redirect;
  private final String signatureEnding;
  private final Map<String, String> logicsByFormerLogic = new HashMap<>();

  private RedirectedVersions(FlowTable flows, TableUpdate.RedirectSegments redirect) {
    this.flows = flows;
    this.redirect = redirect;
    signatureEnding =
        BacklogEditor.REDIRECT_SEPARATOR
            + redirect.destination()
            + BacklogEditor.REDIRECT_SEPARATOR
            + LiteralHeaders.computeHash(redirect.sinkJson());
  }

  /** Returns the flow after {@code redirect}, and stores only its new node versions. */
  static FlowRecord deriveFlow(FlowTable flows, TableUpdate.RedirectSegments redirect) {
    RedirectedVersions versions = new RedirectedVersions(flows, redirect);
    FlowRecord flow = flows.get(redirect.flowId());
    List<FlowRecord.Segment> segments = new ArrayList<>(flow.segments());
    for (TableUpdate.RedirectSegments.Range range : redirect.ranges()) {
      segments
          .subList(range.startIndex(), range.endIndex())
          .replaceAll(segment ->
              segment.withVersion(versions.deriveVersion(segment.version(), range.suffix())));
    }
    return flow.withSegments(segments);
  }

  private FlowRecord.Version deriveVersion(FlowRecord.Version version, String suffix) {
    FlowNode node = flows.getProgram(version.signature());
    FlowNode derived =
        node.deriveVersion(
            BacklogEditor.getLogicSignature(version) + signatureEnding + suffix,
            node.nodeId(),
            logicsByFormerLogic.computeIfAbsent(
                node.logicJson(),
                logic -> LiteralHeaders.replaceInLogic(logic, redirect.sinkJson())),
            node.replaceEmitterSuffix(suffix),
            redirect.destination());
    flows.addPrograms(List.of(derived));
    List<String> signatures = new ArrayList<>(version.programSignatures());
    Collections.replaceAll(signatures, version.signature(), derived.signature());
    return new FlowRecord.Version(
        derived.signature(),
        derived.destination(),
        List.copyOf(signatures),
        version.inputLogKeys(),
        version.upstreamIngestorIds());
  }
}
