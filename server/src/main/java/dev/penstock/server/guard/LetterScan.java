package dev.penstock.server.guard;

import dev.penstock.engine.api.Inspector.DeadLetterPage;
import dev.penstock.server.inspection.ClusterServices;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Reads one node's dead letters of {@code revision} and later ones. Confined to its executor. */
final class LetterScan {
  private static final long UNKNOWN_OFFSET = -1;

  private final ClusterServices services;
  private final Executor executor;
  private final String nodeId;
  private final long revision;
  private @Nullable String server;
  private long offset = UNKNOWN_OFFSET;
  private long pageEndOffset;

  /** The end of the letters that the guard must explain; known once its duration is over. */
  private long lastOffset = Long.MAX_VALUE;

  LetterScan(ClusterServices services, Executor executor, String nodeId, long revision) {
    this.services = services;
    this.executor = executor;
    this.nodeId = nodeId;
    this.revision = revision;
  }

  /** Returns the failures of one page, and the same ones again until {@link #finishPage}. */
  CompletableFuture<List<FailedRecord>> readFailures(boolean isLast) {
    CompletableFuture<Long> start =
        offset != UNKNOWN_OFFSET
            ? CompletableFuture.completedFuture(offset)
            : readPage(Long.MAX_VALUE)
                .thenComposeAsync(end -> searchStart(0, getEndOffset(end)), executor);
    return start
        .thenComposeAsync(
            startOffset -> {
              offset = startOffset;
              return readPage(startOffset);
            },
            executor)
        .thenApplyAsync(
            page -> {
              pageEndOffset = page.nextOffset();
              if (isLast) {
                lastOffset =
                    Math.min(lastOffset, page.records().isEmpty() ? offset : getEndOffset(page));
              }
              return page.records().stream()
                  .filter(letter -> letter.revision() >= revision)
                  .map(letter -> new FailedRecord(nodeId, letter))
                  .toList();
            },
            executor);
  }

  void finishPage() {
    offset = Math.max(offset, pageEndOffset);
  }

  boolean isComplete() {
    return offset >= lastOffset;
  }

  /** Skips, by binary search, the pages that have only letters of earlier revisions. */
  private CompletableFuture<Long> searchStart(long lowOffset, long highOffset) {
    if (lowOffset >= highOffset) {
      return CompletableFuture.completedFuture(lowOffset);
    }
    long middleOffset = (lowOffset + highOffset) >>> 1;
    return readPage(middleOffset)
        .thenComposeAsync(
            page ->
                !page.records().isEmpty()
                        && page.records().stream().allMatch(letter -> letter.revision() < revision)
                    ? searchStart(page.nextOffset(), highOffset)
                    : searchStart(lowOffset, middleOffset),
            executor);
  }

  private CompletableFuture<DeadLetterPage> readPage(long startOffset) {
    CompletableFuture<String> primary =
        server != null
            ? CompletableFuture.completedFuture(server)
            : services.control().locateDeadLetterLog(nodeId).thenApply(log -> log.primary());
    return primary
        .thenCompose(name -> services.inspector().readDeadLetters(name, nodeId, startOffset))
        .whenCompleteAsync(
            (_, failure) -> server = failure == null ? primary.resultNow() : null, executor);
  }

  private static long getEndOffset(DeadLetterPage page) {
    return Objects.requireNonNull(page.endOffset());
  }
}
