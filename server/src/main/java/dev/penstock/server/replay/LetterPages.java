package dev.penstock.server.replay;

import static dev.penstock.server.response.Futures.awaitResult;

import dev.penstock.control.api.NodeFlows;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.graph.NodeKind;
import dev.penstock.server.inspection.ClusterServices;
import dev.penstock.server.repair.StatedSuffixes;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Divides a page of dead letters among {@link LetterReplay}s, by node and by size. */
public final class LetterPages {
  private static final int MAX_DECODED_BYTES = 16 << 20;

  private LetterPages() {}

  /** Runs each letter through the node that wrote it, which may have another id by now. */
  public static void evaluateLetters(
      ClusterServices services,
      Consumer<String> scopeCheck,
      String nodeId,
      List<RecordFailure> failures,
      StatedSuffixes suffixes,
      ReplayDecoders.Page decoders,
      Redelivery redelivery,
      Runnable onFull) {
    NodeSuccessors successors =
        new NodeSuccessors(
            services.control(),
            failures.stream().mapToLong(RecordFailure::revision).min().orElse(0));

    failures.stream()
        .collect(
            Collectors.groupingBy(
                failure ->
                    successors.findCurrentId(failure.writerKey(), nodeId, failure.revision()),
                LinkedHashMap::new,
                Collectors.toList()))
        .forEach((currentId, group) -> {
          scopeCheck.accept(currentId);
          NodeFlows flows = awaitResult(services.control().getNodeFlows(currentId));
          Redelivery.requireRunning(flows);
          LetterReplay replay =
              new LetterReplay(
                  services, flows, successors, scopeCheck, suffixes, decoders, redelivery);
          List<List<RecordFailure>> parts =
              flows.node().kind() == NodeKind.INGESTOR
                  ? splitLetters(group, flows.node().outputSchema().size())
                  : List.of(group);
          for (List<RecordFailure> part : parts) {
            replay.evaluateLetters(part);
            if (parts.size() > 1 && redelivery.isFull()) {
              onFull.run();
            }
          }
        });
  }

  /**
   * A source's letter holds a message, in which every two characters may become a row of all
   * fields.
   */
  static List<List<RecordFailure>> splitLetters(List<RecordFailure> failures, int fieldCount) {
    List<List<RecordFailure>> parts = new ArrayList<>();
    long partBytes = 0;
    for (RecordFailure failure : failures) {
      long decodedBytes =
          LetterReplay.describesMessage(failure.dataJson())
              ? failure.dataJson().length() / 2L * fieldCount * Long.BYTES
              : 0;
      partBytes += decodedBytes;
      if (parts.isEmpty() || partBytes > MAX_DECODED_BYTES) {
        parts.add(new ArrayList<>());
        partBytes = decodedBytes;
      }
      parts.getLast().add(failure);
    }
    return parts;
  }
}
