package dev.penstock.repair;

import static dev.penstock.repair.Results.awaitResult;

import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.entry.StateUpdate.ReplayedTokens;
import dev.penstock.graph.FlowNode;
import dev.penstock.slice.SliceItem;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What replays have appended from one log for one stateful junction. Blocks; confined to one
 * thread.
 *
 * <p>A <em>pass</em> is the work of all replays with one version of the junction and its upstream
 * nodes. Its tokens cover the rows that it has examined, in few ranges. It has appended those of
 * them that reach the junction under its version, so a filter costs no space, and a later version
 * can still append the rows that the filter dropped.
 */
final class FeedLedger {
  private static final String REVISION_SUFFIX = "revision";

  /** A pass over the records of one ingestor, and a revision that has its version. */
  record Pass(String scope, String signature, long revision, ReplayAppender appender) {}

  private final RepairContext context;
  private final SliceItem.Location log;
  private final String scopeName;
  private final Map<Long, List<Pass>> passesByOriginKey = new HashMap<>();
  private Inspector.@Nullable Ledger ledger;

  FeedLedger(RepairContext context, SliceItem.Location log, FlowNode junction) {
    this.context = context;
    this.log = log;
    scopeName = "state/" + junction.stateId();
  }

  /**
   * Returns the passes over an ingestor's records, one of which has the version {@code junction}.
   * From {@code startToken} on, the caller adds or defers every row in each of them.
   */
  List<Pass> getPasses(long originKey, FlowNode junction, long revision, long startToken) {
    return passesByOriginKey.computeIfAbsent(
        originKey,
        _ -> {
          String prefix = getLedger().scope() + originKey + "/";
          Map<String, Long> revisionsBySignature = new HashMap<>();
          for (ReplayedTokens entry : getLedger().entries()) {
            if (entry.scope().startsWith(prefix) && entry.scope().endsWith(REVISION_SUFFIX)) {
              revisionsBySignature.put(
                  entry
                      .scope()
                      .substring(
                          prefix.length(), entry.scope().length() - REVISION_SUFFIX.length() - 1),
                  entry.bounds()[entry.bounds().length - 1] - 1);
            }
          }
          revisionsBySignature.put(junction.signature(), revision);
          List<Pass> passes = new ArrayList<>();
          revisionsBySignature.forEach((signature, passRevision) -> {
            String scope = prefix + signature + "/";
            passes.add(
                new Pass(
                    scope,
                    signature,
                    passRevision,
                    new ReplayAppender(context, log, () -> selectScope(scope), startToken)));
          });
          return passes;
        });
  }

  void deferTokens(long start, long end) {
    listPasses().forEach(pass -> pass.appender().deferTokens(start, end));
  }

  /**
   * Appends the queued rows, which are all those below {@code endToken}, and counts the new ones.
   */
  long appendRows(long endToken) {
    long rowCount = 0;
    for (Pass pass : listPasses()) {
      if (pass.appender().hasQueuedRows()) {
        ReplayedTokens revision =
            new ReplayedTokens(
                pass.scope() + REVISION_SUFFIX, new long[] {pass.revision(), pass.revision() + 1});
        awaitResult(context.inspector().addTokens(log.primary(), log.logId(), List.of(revision)));
      }
      rowCount += pass.appender().appendRows(endToken);
    }
    return rowCount;
  }

  private List<Pass> listPasses() {
    return passesByOriginKey.values().stream().flatMap(List::stream).toList();
  }

  private Inspector.Ledger selectScope(String scope) {
    return new Inspector.Ledger(
        scope,
        getLedger().entries().stream()
            .filter(entry ->
                entry.scope().startsWith(scope) && !entry.scope().endsWith(REVISION_SUFFIX))
            .toList(),
        getLedger().endOffset());
  }

  private Inspector.Ledger getLedger() {
    if (ledger == null) {
      ledger = ReplayAppender.readLedger(context, log, scopeName);
    }
    return ledger;
  }
}
