package dev.penstock.engine;

import dev.penstock.core.data.Records;
import dev.penstock.core.format.BatchCodec;
import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.owner.LogWriter;
import dev.penstock.engine.partition.Partition;
import dev.penstock.engine.source.LocalSources;
import dev.penstock.engine.state.ReplayLedger;
import dev.penstock.slice.Barrier;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Answers the requests of a replay that must count each row once, when everything that an answer
 * depends on is committed. Used only on the event loop.
 */
final class ReplayService {
  private ReplayService() {}

  static void readLedger(
      LogWriter writer,
      String scopeName,
      RandomGenerator random,
      Consumer<Inspector.Ledger> callback) {
    ReplayLedger ledger = writer.getState().getReplayLedger();
    String scope = createScope(writer, scopeName, random);
    Inspector.Ledger answer =
        new Inspector.Ledger(scope, ledger.copyScopes(scope), writer.getLog().getEndOffset());
    writer.runAfterCommit(() -> callback.accept(answer));
  }

  static void addTokens(
      LogWriter writer, List<StateUpdate.ReplayedTokens> tokens, Runnable onDurable) {
    writer.appendUpdates(List.copyOf(tokens), true);
    writer.runAfterCommit(onDurable);
  }

  /** Appends the rows whose tokens the partition lacks, in one entry with the request's tokens. */
  static void appendRows(
      Partition partition,
      LocalSources sources,
      Inspector.ReplayedRows request,
      RandomGenerator random,
      Consumer<Inspector.AppendedRows> callback) {
    LogWriter writer = partition.getLog().getWriter();
    ReplayLedger ledger = writer.getState().getReplayLedger();
    Records records = BatchCodec.decodeRecords(request.records());
    int[] rows =
        IntStream.range(0, records.getRowCount())
            .filter(row -> !ledger.contains(request.covered().scope(), request.rowTokens()[row]))
            .toArray();
    Records newRecords = records.selectRows(rows, rows.length);
    String refusal = rows.length == 0 ? null : findRefusal(partition, request, records);
    Inspector.AppendedRows result;
    if (rows.length == 0 || refusal != null) {
      result = new Inspector.AppendedRows(0, refusal);
    } else if (request.identities().length > 0) {
      long[] identities =
          Arrays.stream(rows)
              .mapToObj(row -> Arrays.stream(request.identities(), 2 * row, 2 * row + 2))
              .flatMapToLong(hashes -> hashes)
              .toArray();
      result =
          sources.appendReplayed(request.partitionId(), newRecords, identities, request.covered());
    } else {
      String numberScope =
          createScope(writer, Inspector.ReplayedRows.TARGET_SCOPE_NAME, random)
              + (partition.getRevision() + "/" + request.targetKey() + "/" + request.targetId());
      partition
          .getWriter()
          .appendReplayed(request.targetKey(), newRecords, request.covered(), numberScope);
      result = new Inspector.AppendedRows(rows.length, null);
    }
    writer.runAfterCommit(() -> callback.accept(result));
  }

  private static String createScope(LogWriter writer, String scopeName, RandomGenerator random) {
    ReplayLedger ledger = writer.getState().getReplayLedger();
    if (ledger.getLedgerId() == 0) {
      // A log that starts again after a declared loss reuses its offsets, and so its tokens.
      writer.appendUpdates(List.of(new StateUpdate.LedgerId(random.nextLong() | 1)), true);
    }
    return Long.toHexString(ledger.getLedgerId()) + "/" + scopeName + "/";
  }

  private static @Nullable String findRefusal(
      Partition partition, Inspector.ReplayedRows request, Records records) {
    Barrier.IngestorLogic logic = partition.getLog().getWriter().getState().getLogic();
    boolean isCurrent =
        logic != null
            && (request.targetKey() == 0
                ? logic.schema().equals(records.batch().schema())
                : request.minRevision() <= partition.getRevision()
                    && partition.getRevision() <= request.maxRevision());
    return isCurrent
        ? partition.findSourceLimit()
        : "A change is in progress: partitionRevision=" + partition.getRevision();
  }
}
