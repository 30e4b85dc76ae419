package dev.penstock.server.inspection;

import static dev.penstock.server.response.Futures.awaitResult;

import dev.penstock.control.api.ControlClient;
import dev.penstock.engine.api.Inspector;
import dev.penstock.server.response.HttpProblem;
import java.time.Duration;
import java.util.List;

/** Finds and reads the dead letters of a node id, which outlive the node and its history. */
public record DeadLetterReader(ControlClient control, Inspector inspector) {
  private static final Duration SCAN_TIMEOUT = Duration.ofSeconds(2);

  /** Returns the server that has the letters. Refuses an unknown id, unless it has letters. */
  public String locateLetters(String nodeId) {
    try {
      return awaitResult(control.locateDeadLetters(nodeId)).primary();
    } catch (HttpProblem problem) {
      if (problem.getStatus() != 404) {
        throw problem;
      }
      String server = awaitResult(control.locateDeadLetterLog(nodeId)).primary();
      if (readPage(server, nodeId, 0).records().isEmpty()) {
        throw problem;
      }
      return server;
    }
  }

  public Inspector.DeadLetterPage readPage(String nodeId, long startOffset) {
    return readPage(locateLetters(nodeId), nodeId, startOffset);
  }

  /** Returns a page that ends with the newest letter, by an exponential search from the end. */
  public Inspector.DeadLetterPage readLatestPage(String nodeId) {
    String server = locateLetters(nodeId);
    Inspector.DeadLetterPage end =
        awaitResult(inspector.readDeadLetters(server, nodeId, Long.MAX_VALUE));
    Long endOffset = end.endOffset();
    long low = 0;
    long high = endOffset == null ? 0 : endOffset;
    Inspector.DeadLetterPage latest =
        new Inspector.DeadLetterPage(List.of(), high, endOffset, end.letterCount());
    for (long distance = 1; low < high; distance = Math.min(high, 4 * distance)) {
      long offset = Math.max((low + high) >>> 1, high - distance);
      Inspector.DeadLetterPage page = readPage(server, nodeId, offset);
      if (page.records().isEmpty()) {
        high = offset;
      } else {
        latest = page;
        low = Math.max(offset + 1, page.nextOffset());
      }
    }
    return latest;
  }

  /** Nodes share a dead-letter log, so this skips the pages that hold only others' records. */
  private Inspector.DeadLetterPage readPage(String server, String nodeId, long startOffset) {
    long deadlineNanos = System.nanoTime() + SCAN_TIMEOUT.toNanos();
    long offset = startOffset;
    while (true) {
      Inspector.DeadLetterPage page =
          awaitResult(inspector.readDeadLetters(server, nodeId, offset));
      if (!page.records().isEmpty()
          || page.nextOffset() <= offset
          || System.nanoTime() - deadlineNanos > 0) {
        return page;
      }
      offset = page.nextOffset();
    }
  }
}
