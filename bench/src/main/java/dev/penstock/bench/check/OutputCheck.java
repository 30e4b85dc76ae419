package dev.penstock.bench.check;

import dev.penstock.bench.history.Digest;
import dev.penstock.bench.history.History;
import dev.penstock.bench.history.Promise;
import dev.penstock.bench.history.SourceHistory;
import dev.penstock.bench.history.Violations;
import dev.penstock.bench.reference.Hashes;
import dev.penstock.bench.reference.Readings;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Compares the outputs that sinks received with those that the receipts imply: P1 to P5. */
final class OutputCheck {
  private record Mismatch(Digest expected, Digest actual) {
    Digest.Key getKey() {
      return expected.key();
    }
  }

  private final History history;
  private final long startNanos;
  private final Violations violations;

  OutputCheck(History history, long startNanos, Violations violations) {
    this.history = history;
    this.startNanos = startNanos;
    this.violations = violations;
  }

  void checkOutputs() {
    checkAcknowledgements();
    Map<Digest.Key, Digest> expected =
        mergeDigests(history.sources().stream().flatMap(source -> source.expected().stream()));
    Map<Digest.Key, Digest> actual =
        mergeDigests(history.sinks().stream().flatMap(sink -> sink.delivered().stream()));
    Set<Digest.Key> keys = new LinkedHashSet<>(expected.keySet());
    keys.addAll(actual.keySet());
    List<Mismatch> mismatches = new ArrayList<>();
    for (Digest.Key key : keys) {
      Digest empty = Digest.createEmpty(key);
      Digest left = expected.getOrDefault(key, empty);
      Digest right = actual.getOrDefault(key, empty);
      if (left.count() != right.count()
          || left.recordHash() != right.recordHash()
          || left.idHash() != right.idHash()
          || left.contentHash() != right.contentHash()) {
        mismatches.add(new Mismatch(left, right));
      }
    }
    mismatches.sort(Comparator.comparingLong(mismatch -> mismatch.getKey().startNanos()));
    classifyMismatches(mismatches, expected.keySet());
  }

  /** Names the promise that each mismatch breaks. Any mismatch is a violation. */
  private void classifyMismatches(List<Mismatch> mismatches, Set<Digest.Key> expectedKeys) {
    // Outputs that are missing from one digest and surplus in a related one cancel out.
    Map<Object, Integer> surplusOverRevisions = new HashMap<>();
    Map<Object, Integer> surplusOverSinks = new HashMap<>();
    for (Mismatch mismatch : mismatches) {
      int surplus = mismatch.actual.recordHash() - mismatch.expected.recordHash();
      surplusOverRevisions.merge(omitRevision(mismatch.getKey()), surplus, Integer::sum);
      surplusOverSinks.merge(omitSink(mismatch.getKey()), surplus, Integer::sum);
    }
    Map<String, Long> firstRevisions = new HashMap<>();
    expectedKeys.forEach(key -> firstRevisions.merge(key.destination(), key.revision(), Math::min));
    for (Mismatch mismatch : mismatches) {
      Digest.Key key = mismatch.getKey();
      Digest expected = mismatch.expected;
      Digest actual = mismatch.actual;
      if (expected.count() == actual.count() && expected.recordHash() == actual.recordHash()) {
        if (expected.idHash() != actual.idHash()) {
          reportMismatch(Promise.P4, "Ids differ from the receipts", mismatch);
        }
        if (expected.contentHash() != actual.contentHash()) {
          reportMismatch(Promise.P5, "The revision does not explain the content", mismatch);
        }
      } else if (surplusOverRevisions.getOrDefault(omitRevision(key), 1) == 0) {
        reportMismatch(Promise.P2, "Revisions differ from the receipts", mismatch);
      } else if (surplusOverSinks.getOrDefault(omitSink(key), 1) == 0) {
        reportMismatch(
            Promise.P3, "Outputs have another revision's destination or format", mismatch);
      } else if (key.revision() < firstRevisions.getOrDefault(key.destination(), 0L)) {
        reportMismatch(
            Promise.P2, "A sink received records from before its first revision", mismatch);
      } else {
        String cause = actual.count() < expected.count() ? "Missing outputs" : "Unexpected outputs";
        reportMismatch(Promise.P1, cause, mismatch);
      }
    }
  }

  private void reportMismatch(Promise promise, String cause, Mismatch mismatch) {
    Digest.Key key = mismatch.getKey();
    long surplus = mismatch.actual.count() - mismatch.expected.count();
    String message =
        ("%s: destination=%s, format=%s, ingestor=%s, revision=%d, scheduledFrom=%.1fs,"
                + " expectedCount=%d, deliveredCount=%d")
            .formatted(
                cause,
                key.destination(),
                key.format(),
                key.ingestor(),
                key.revision(),
                (key.startNanos() - startNanos) / 1e9,
                mismatch.expected.count(),
                mismatch.actual.count());
    if (key.record() >= 0) {
      message +=
          ", expected=%s, delivered=%s".formatted(mismatch.expected.text(), mismatch.actual.text());
    } else if (Math.abs(surplus) == 1) {
      long record = surplus * (mismatch.actual.recordSum() - mismatch.expected.recordSum());
      int hashDifference = mismatch.actual.recordHash() - mismatch.expected.recordHash();
      if ((int) (surplus * Hashes.mixBits(record)) == hashDifference) {
        message += ", " + Readings.describeRecord(record);
      }
    }
    violations.addViolation(promise, message);
  }

  private void checkAcknowledgements() {
    Map<SourceHistory.IdRange.Block, SourceHistory.IdRange> ranges = new LinkedHashMap<>();
    for (SourceHistory source : history.sources()) {
      if (source.acknowledgedCount() != source.scheduledCount()) {
        violations.addViolation(
            Promise.P1,
            "Scheduled records were not acknowledged: scheduledCount=%d, acknowledgedCount=%d"
                .formatted(source.scheduledCount(), source.acknowledgedCount()));
      }
      source
          .ids()
          .forEach(ids ->
              ranges.merge(
                  SourceHistory.IdRange.Block.of(ids.partitionId(), ids.minimum()),
                  ids,
                  SourceHistory.IdRange::mergeWith));
    }
    for (SourceHistory.IdRange range : ranges.values()) {
      long span = range.maximum() - range.minimum() + 1;
      if (range.count() > span || (range.count() == span && !isPermutation(range))) {
        violations.addViolation(Promise.P4, "Two receipts share an id: " + range);
      }
    }
  }

  /** Returns whether the sums are those of every number from the minimum to the maximum. */
  private static boolean isPermutation(SourceHistory.IdRange range) {
    long below = range.minimum() - 1;
    return range.sum() == sumIntegers(range.maximum()).subtract(sumIntegers(below)).longValue()
        && range.squareSum() == sumSquares(range.maximum()).subtract(sumSquares(below)).longValue();
  }

  private static BigInteger sumIntegers(long last) {
    return BigInteger.valueOf(last).multiply(BigInteger.valueOf(last + 1)).shiftRight(1);
  }

  private static BigInteger sumSquares(long last) {
    return sumIntegers(last)
        .multiply(BigInteger.valueOf(2 * last + 1))
        .divide(BigInteger.valueOf(3));
  }

  private static Map<Digest.Key, Digest> mergeDigests(Stream<Digest> digests) {
    return digests.collect(
        Collectors.toMap(Digest::key, digest -> digest, Digest::mergeWith, LinkedHashMap::new));
  }

  private static Digest.Key omitRevision(Digest.Key key) {
    return new Digest.Key(
        key.destination(), key.format(), key.ingestor(), 0, key.startNanos(), key.record());
  }

  private static Digest.Key omitSink(Digest.Key key) {
    return new Digest.Key("", "", key.ingestor(), key.revision(), key.startNanos(), key.record());
  }
}
