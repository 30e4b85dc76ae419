package dev.penstock.bench.history;

import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * What some sources sent and were told. Times are on the coordinator's clock.
 *
 * @param clockErrorNanos the bound on the error of those times
 * @param expected the outputs of the acknowledged records, by the reference evaluator
 * @param goodputBySecond the readings of overloaded sites that were acknowledged in each second
 *     since the start of the load
 */
public record SourceHistory(
    long scheduledCount,
    long acknowledgedCount,
    long clockErrorNanos,
    List<Digest> expected,
    List<RevisionUse> revisions,
    List<IdRange> ids,
    List<Retry> retries,
    Map<Long, Long> goodputBySecond,
    List<Violations.Group> violations) {
  public SourceHistory {
    goodputBySecond = Objects.requireNonNullElse(goodputBySecond, Map.of());
  }

  /** The last record that an ingestor acknowledged under a revision, by the time of first send. */
  public record RevisionUse(String ingestor, long revision, long lastSendNanos, long record) {}

  /**
   * The record numbers that one partition assigned in one block. Numbers are consecutive, except
   * that each new primary continues in a later block. The sums wrap around.
   */
  public record IdRange(
      long partitionId, long count, long minimum, long maximum, long sum, long squareSum) {
    private static final int BLOCK_BITS = 24;

    /** Identifies the ranges that may be merged. */
    public record Block(long partitionId, long index) {
      public static Block of(long partitionId, long recordNumber) {
        return new Block(partitionId, recordNumber >> BLOCK_BITS);
      }
    }

    public IdRange mergeWith(IdRange other) {
      return new IdRange(
          partitionId,
          count + other.count,
          Math.min(minimum, other.minimum),
          Math.max(maximum, other.maximum),
          sum + other.sum,
          squareSum + other.squareSum);
    }
  }

  /** A second in which a request to an ingestor was refused or a connection to it was lost. */
  public record Retry(String ingestor, long startNanos) {}
}
