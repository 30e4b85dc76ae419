package dev.penstock.bench.history;

import dev.penstock.bench.reference.GraphHistory;
import dev.penstock.bench.reference.Hashes;
import dev.penstock.bench.reference.KeyedState;
import dev.penstock.bench.reference.Readings;
import dev.penstock.bench.reference.ReferenceEvaluator;
import dev.penstock.client.Receipts;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Turns receipts into digests of the outputs that the reference evaluator expects. Memory grows
 * with keys and digests, not with records. Each site belongs to one recorder. Not thread-safe.
 */
public final class SourceRecorder {
  private static final long SECOND_NANOS = 1_000_000_000L;
  private static final int MAX_CACHED_REVISIONS = 16;

  private final Readings readings;
  private final GraphHistory graphs;
  private final Resolution resolution;
  private final KeyedState state = new KeyedState();
  private final Map<String, TreeMap<Long, Logic>> logicByIngestor = new HashMap<>();
  private final Map<Integer, int[]> keyRevisionsBySite = new HashMap<>();
  private final Map<Digest.Key, DigestBuilder> digests = new LinkedHashMap<>();
  private final Map<String, SourceHistory.RevisionUse> revisionUses = new LinkedHashMap<>();
  private final Map<SourceHistory.IdRange.Block, SourceHistory.IdRange> idRanges =
      new LinkedHashMap<>();
  private final Set<SourceHistory.Retry> retries = new LinkedHashSet<>();
  private final Map<Long, Long> goodputBySecond = new TreeMap<>();
  private final Violations violations = new Violations();
  private long acknowledgedCount;
  private long expectedDeliveryCount;
  private long expectedDeadLetterCount;

  public SourceRecorder(Readings readings, GraphHistory graphs, Resolution resolution) {
    this.readings = readings;
    this.graphs = graphs;
    this.resolution = resolution;
  }

  /**
   * Records the acknowledgement of a batch from {@link Readings#createBatch}. A site's batches must
   * be recorded in order, each after the graph history has every change up to its revisions.
   *
   * @param sendNanos a time just before the batch was first sent
   */
  public void recordReceipts(
      int site, long firstSequence, long[] scheduledNanos, long sendNanos, Receipts receipts) {
    if (receipts.getRowCount() != scheduledNanos.length) {
      violations.addViolation(
          Promise.P1,
          "Wrong number of receipts: site=%d, seq=%d, recordCount=%d, receiptCount=%d"
              .formatted(site, firstSequence, scheduledNanos.length, receipts.getRowCount()));
      return;
    }
    int[] keyRevisions =
        keyRevisionsBySite.computeIfAbsent(site, _ -> new int[readings.getKeysPerSite()]);
    Logic logic = null;
    for (int row = 0; row < scheduledNanos.length; row++) {
      long sequence = firstSequence + row;
      long revision = receipts.getRevision(row);
      if (logic == null || logic.revision != revision) {
        logic = getLogic(readings.getIngestor(site), revision);
        logic.recordUse(sendNanos, Readings.encodeRecord(site, sequence));
      }
      int keyIndex = readings.getKeyIndex(site, sequence);
      if (revision < keyRevisions[keyIndex]) {
        violations.addViolation(
            Promise.P2,
            "The revision of a key decreased: site=%d, seq=%d, revision=%d, previousRevision=%d"
                .formatted(site, sequence, revision, keyRevisions[keyIndex]));
      }
      logic.advanceKey(site, keyIndex, keyRevisions);
      long id = Hashes.hashPair(receipts.getPartitionId(row), receipts.getRecordNumber(row));
      logic.addReading(site, sequence, scheduledNanos[row], id);
    }
    recordIds(receipts);
    acknowledgedCount += scheduledNanos.length;
  }

  /** Records the windows that changes have split after the last reading of their key. */
  public void recordFinalSplits() {
    long revision = graphs.getLastRevision();
    keyRevisionsBySite.forEach((site, keyRevisions) -> {
      Logic logic = getLogic(readings.getIngestor(site), revision);
      if (logic.evaluator.findSplit(0) != 0) {
        for (int keyIndex = 0; keyIndex < keyRevisions.length; keyIndex++) {
          logic.advanceKey(site, keyIndex, keyRevisions);
        }
      }
    });
  }

  /** Records that a request of {@code site} was refused or its connection was lost. */
  public void recordRetry(int site, long nowNanos) {
    long startNanos = nowNanos - Math.floorMod(nowNanos, SECOND_NANOS);
    retries.add(new SourceHistory.Retry(readings.getIngestor(site), startNanos));
  }

  /** Records an acknowledgement during an overload, at a time since the start of the load. */
  public void recordGoodput(long elapsedNanos, long readingCount) {
    goodputBySecond.merge(elapsedNanos / SECOND_NANOS, readingCount, Long::sum);
  }

  /** Records that a request of {@code site} was refused for good. */
  public void recordFailure(int site, long firstSequence, String cause) {
    violations.addViolation(
        Promise.P1,
        "Valid records were refused: site=%d, seq=%d, cause=%s"
            .formatted(site, firstSequence, cause));
  }

  /** Returns how many first deliveries the recorded receipts imply, without dead letters. */
  public long getExpectedDeliveryCount() {
    return expectedDeliveryCount;
  }

  public long getExpectedDeadLetterCount() {
    return expectedDeadLetterCount;
  }

  /** Returns the history, given how many records this recorder's sites were scheduled to send. */
  public SourceHistory buildHistory(long scheduledCount, long clockErrorNanos) {
    return new SourceHistory(
        scheduledCount,
        acknowledgedCount,
        clockErrorNanos,
        digests.values().stream().map(DigestBuilder::build).toList(),
        List.copyOf(revisionUses.values()),
        List.copyOf(idRanges.values()),
        List.copyOf(retries),
        new TreeMap<>(goodputBySecond),
        violations.listGroups());
  }

  private void recordIds(Receipts receipts) {
    for (int row = 0; row < receipts.getRowCount(); ) {
      long partitionId = receipts.getPartitionId(row);
      SourceHistory.IdRange.Block block = getBlock(receipts, row);
      int firstRow = row;
      long minimum = Long.MAX_VALUE;
      long maximum = Long.MIN_VALUE;
      long sum = 0;
      long squareSum = 0;
      for (; row < receipts.getRowCount() && getBlock(receipts, row).equals(block); row++) {
        long number = receipts.getRecordNumber(row);
        minimum = Math.min(minimum, number);
        maximum = Math.max(maximum, number);
        sum += number;
        squareSum += number * number;
      }
      idRanges.merge(
          block,
          new SourceHistory.IdRange(partitionId, row - firstRow, minimum, maximum, sum, squareSum),
          SourceHistory.IdRange::mergeWith);
    }
  }

  private static SourceHistory.IdRange.Block getBlock(Receipts receipts, int row) {
    return SourceHistory.IdRange.Block.of(
        receipts.getPartitionId(row), receipts.getRecordNumber(row));
  }

  private Logic getLogic(String ingestor, long revision) {
    TreeMap<Long, Logic> cache = logicByIngestor.computeIfAbsent(ingestor, _ -> new TreeMap<>());
    if (cache.size() > MAX_CACHED_REVISIONS && !cache.containsKey(revision)) {
      cache.pollFirstEntry();
    }
    return cache.computeIfAbsent(revision, _ -> new Logic(ingestor, revision));
  }

  /** One ingestor under one revision, with the digest that each target last used. */
  private final class Logic implements ReferenceEvaluator.OutputConsumer {
    final String ingestor;
    final String useKey;
    final long revision;
    final ReferenceEvaluator evaluator;
    final @Nullable DigestBuilder[] currentDigests;
    int site;

    Logic(String ingestor, long revision) {
      this.ingestor = ingestor;
      this.revision = revision;
      useKey = ingestor + "@" + revision;
      evaluator = new ReferenceEvaluator(readings, graphs, ingestor, revision, state);
      currentDigests = new DigestBuilder[evaluator.getTargets().size()];
    }

    void recordUse(long sendNanos, long firstRecord) {
      revisionUses.merge(
          useKey,
          new SourceHistory.RevisionUse(ingestor, revision, sendNanos, firstRecord),
          (first, second) -> first.lastSendNanos() > second.lastSendNanos() ? first : second);
    }

    /**
     * Moves a key to this revision. A split on the way emits its window under the earlier logic.
     */
    void advanceKey(int keySite, int keyIndex, int[] keyRevisions) {
      for (long split =
              keyRevisions[keyIndex] < revision ? evaluator.findSplit(keyRevisions[keyIndex]) : 0;
          split != 0;
          split = evaluator.findSplit(split)) {
        Logic earlier = getLogic(ingestor, split - 1);
        earlier.site = keySite;
        earlier.evaluator.splitWindows(keySite, keyIndex, earlier);
      }
      keyRevisions[keyIndex] = Math.toIntExact(revision);
    }

    void addReading(int readingSite, long sequence, long scheduledNanos, long readingId) {
      site = readingSite;
      evaluator.evaluateReading(site, sequence, scheduledNanos, readingId, this);
    }

    @Override
    public void acceptOutput(int targetIndex, @Nullable Object[] row) {
      ReferenceEvaluator.Target target = evaluator.getTargets().get(targetIndex);
      long record = Readings.encodeRecord(site, ReferenceEvaluator.getSequence(row));
      long scheduledNanos = ReferenceEvaluator.getScheduledNanos(row);
      long id = evaluator.getIdHash(row);
      DigestBuilder digest = currentDigests[targetIndex];
      if (digest == null || !digest.covers(resolution, target.revision(), scheduledNanos)) {
        Digest.Key key =
            resolution.createKey(
                target.destination(),
                target.format(),
                ingestor,
                target.revision(),
                scheduledNanos,
                record);
        digest = digests.computeIfAbsent(key, _ -> new DigestBuilder(key, 0));
        currentDigests[targetIndex] = digest;
      }
      if (target.format().equals(ReferenceEvaluator.DEAD_LETTER_FORMAT)) {
        expectedDeadLetterCount++;
        digest.addOutput(record, id, 0);
      } else {
        expectedDeliveryCount++;
        digest.addOutput(record, id, evaluator.hashRow(row));
      }
      if (resolution.perRecord()) {
        digest.appendText(evaluator.describeRow(row).toString());
      }
    }
  }
}
