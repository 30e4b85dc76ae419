package dev.penstock.server.replay;

import com.google.common.base.CaseFormat;
import com.google.common.collect.Lists;
import dev.penstock.control.api.ReplayJob;
import dev.penstock.control.api.ReplayPart;
import dev.penstock.control.api.ReplayRequest;
import dev.penstock.server.response.Documents;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The JSON forms of replays. */
public final class ReplayDocuments {
  private ReplayDocuments() {}

  /** Omits the samples, whose errors can quote values, unless the reader {@code mayReadRecords}. */
  public static ObjectNode renderReplay(ReplayJob replay, boolean mayReadRecords) {
    ReplayRequest request = replay.request();
    List<ReplayPart> parts = replay.parts();
    ReplayPart.Counts counts =
        parts.stream()
            .map(ReplayPart::counts)
            .reduce(ReplayPart.Counts.NONE, ReplayPart.Counts::addCounts);
    List<String> gaps = new ArrayList<>();
    parts.forEach(part -> gaps.addAll(part.notes()));
    if (counts.surplusCount() > 0) {
      gaps.add(
          "The replay is not exact: the former steps gave %d output(s) that the current ones do not, for example of %s. A replay retracts nothing, so delete those that the sink still has"
              .formatted(counts.surplusCount(), String.join(", ", counts.surplusIds())));
    }
    ObjectNode document =
        Documents.createObject()
            .put("id", replay.id())
            .put("node", request.nodeId())
            .put("author", replay.author())
            .put("state", Documents.formatEnum(replay.state()))
            .put("revision", request.revision());
    if (replay.state() == ReplayJob.State.RUNNING) {
      ReplayPart.Phase phase = Collections.min(Lists.transform(parts, ReplayPart::phase));
      document.put("phase", CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.LOWER_CAMEL, phase.name()));
    }
    if (request.fromNanos() == 0) {
      document.put("fromRevision", request.fromRevision());
    }
    Documents.putTime(document, "fromTime", request.fromNanos());
    if (request.beforeRevision() != Long.MAX_VALUE) {
      document.put("beforeRevision", request.beforeRevision());
    }
    Documents.putTime(document, "startedAt", replay.startedNanos());
    Documents.putTime(document, "finishedAt", replay.finishedNanos());
    document
        .put("rebuildState", request.rebuildState())
        .put("installState", request.installState())
        .setAll(renderCounts(counts));
    if (!mayReadRecords) {
      document.putArray("failureSamples");
    }
    document
        .put("warmUpRecords", counts.warmUpCount())
        .put("remainingRecords", counts.remainingCount())
        .put("surplusOutputs", counts.surplusCount())
        .put("exact", replay.hasNoGaps() && counts.surplusCount() == 0)
        .put("refused", replay.isRefused());
    Documents.putStrings(
        document,
        "notes",
        Stream.concat(replay.notes().stream(), gaps.stream()).distinct().toList());
    Documents.putStrings(
        document, "servers", parts.stream().map(ReplayPart::server).distinct().toList());
    for (ReplayPart part : parts) {
      if (part.error() != null) {
        document.put("error", part.error());
      }
      if (part.installedRevision() != 0) {
        document.put("installedRevision", part.installedRevision());
      }
    }
    return document;
  }

  static ObjectNode renderCounts(ReplayPart.Counts counts) {
    ObjectNode document =
        Documents.createObject()
            .put("records", counts.recordCount())
            .put("outputs", counts.outputCount())
            .put("failures", counts.failureCount());
    ArrayNode samples = document.putArray("failureSamples");
    counts
        .samples()
        .forEach(sample ->
            samples
                .addObject()
                .put("id", sample.id())
                .put("node", sample.nodeId())
                .put("error", sample.error()));
    return document;
  }
}
