package dev.penstock.bench.history;

import dev.penstock.bench.reference.Hashes;
import dev.penstock.bench.reference.NodeVersion;
import dev.penstock.bench.reference.Readings;
import dev.penstock.bench.reference.ReferenceEvaluator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Checks order and duplicates as outputs arrive, and summarizes first deliveries. It needs no
 * knowledge of the graph. Each destination belongs to one recorder, and is named as {@link
 * NodeVersion#getDestination} names it. Thread-safe; destinations are recorded in parallel.
 */
public final class SinkRecorder {
  private static final long MAX_AGE_NANOS = TimeUnit.HOURS.toNanos(12);

  /** Selects the outputs that the workload delays on purpose, whose latency is kept apart. */
  @FunctionalInterface
  public interface LatencyExclusion {
    LatencyExclusion NONE = (_, _, _) -> false;

    boolean isExcluded(String destination, int site, long scheduledNanos);
  }

  private final Readings readings;
  private final Resolution resolution;
  private final LatencyExclusion exclusion;
  private final Map<String, Destination> destinations = new ConcurrentHashMap<>();
  private final LatencyRecorder latencies = new LatencyRecorder();
  private final Violations violations = new Violations();
  private final LongAdder firstDeliveryCount = new LongAdder();
  private final LongAdder duplicateCount = new LongAdder();
  private final LongAdder unverifiedCount = new LongAdder();

  public SinkRecorder(Readings readings, Resolution resolution, LatencyExclusion exclusion) {
    this.readings = readings;
    this.resolution = resolution;
    this.exclusion = exclusion;
  }

  /** Records a delivery. Those of one connection must be recorded in their order of arrival. */
  public void recordDelivery(String destination, Delivery delivery, long arrivalNanos) {
    destinations
        .computeIfAbsent(destination, Destination::new)
        .recordDelivery(delivery, arrivalNanos);
  }

  /** Records an entry of the dead-letter log of {@code nodeId}. */
  public void recordDeadLetter(String nodeId, String id, long revision, String dataJson) {
    recordDelivery(
        NodeVersion.formatDeadLetterDestination(nodeId),
        Delivery.parseDeadLetter(id, revision, dataJson),
        0);
  }

  /** Returns the number of distinct outputs and dead letters so far. */
  public long getFirstDeliveryCount() {
    return firstDeliveryCount.sum();
  }

  public SinkHistory buildHistory(long clockErrorNanos) {
    List<Digest> delivered = new ArrayList<>();
    List<SinkHistory.FlowLatency> flows = new ArrayList<>();
    new TreeMap<>(destinations).values().forEach(value -> value.collectHistory(delivered, flows));
    return new SinkHistory(
        clockErrorNanos,
        delivered,
        duplicateCount.sum(),
        unverifiedCount.sum(),
        latencies.getMaxExcludedMicros(),
        flows,
        latencies.listSeconds(),
        violations.listGroups());
  }

  /** One ingestor's records at one destination. */
  private static final class Flow {
    final SlotMaxima maxima = new SlotMaxima();
    @Nullable DigestBuilder currentDigest;
  }

  /** One site's records at one destination. */
  private record SiteStream(int site, Flow flow, Map<String, FingerprintWindow> windowsBySuffix) {}

  private final class Destination {
    final String name;
    final Map<Integer, SiteStream> streams = new HashMap<>();
    final Map<String, Flow> flows = new TreeMap<>();
    final Map<Digest.Key, DigestBuilder> digests = new LinkedHashMap<>();
    String format = "";
    boolean isDeadLetter;
    long nowNanos;

    // A run is the consecutive first deliveries of one site with one scheduled time.
    @Nullable SiteStream runStream;
    long runScheduledNanos;
    long runLength;

    Destination(String name) {
      this.name = name;
    }

    synchronized void recordDelivery(Delivery delivery, long arrivalNanos) {
      format = delivery.format;
      isDeadLetter = format.equals(ReferenceEvaluator.DEAD_LETTER_FORMAT);
      nowNanos = arrivalNanos;
      if (delivery.error != null) {
        violations.addViolation(
            Promise.P1,
            "Malformed delivery: destination=%s, format=%s, cause=%s"
                .formatted(name, format, delivery.error));
      }
      delivery.outputs.forEach(this::addOutput);
      finishRun();
    }

    void addOutput(DeliveredOutput output) {
      if (output.id.isEmpty()
          || output.site < 0
          || output.site >= readings.getSiteCount()
          || output.sequence < 0
          || (!isDeadLetter
              && Math.abs((double) nowNanos - (double) output.scheduledNanos) > MAX_AGE_NANOS)) {
        reportOutput(Promise.P1, "No source sent this record", output);
        return;
      }
      SiteStream stream = runStream;
      if (stream == null
          || stream.site != output.site
          || runScheduledNanos != output.scheduledNanos) {
        finishRun();
        stream = streams.computeIfAbsent((int) output.site, this::createStream);
        runStream = stream;
        runScheduledNanos = output.scheduledNanos;
      }
      long idHash = output.idHash;
      int keyIndex = readings.getKeyIndex(stream.site, output.sequence);
      long hash = Hashes.hashPair(idHash + output.revision, output.contentHash + format.hashCode());
      FingerprintWindow window =
          stream.windowsBySuffix.computeIfAbsent(output.suffix, _ -> createWindow());
      switch (window.addOutput(output.sequence, keyIndex, hash, output.scheduledNanos)) {
        case FIRST -> addFirstDelivery(stream, output, keyIndex);
        case EQUAL_COPY -> duplicateCount.increment();
        case EVICTED -> unverifiedCount.increment();
        case DIFFERENT_COPY ->
            reportOutput(
                Promise.P4,
                "A copy differs from the first in id, revision, format or content",
                output);
      }
    }

    FingerprintWindow createWindow() {
      return new FingerprintWindow(
          readings.getKeysPerSite(), isDeadLetter ? Long.MAX_VALUE : resolution.retentionNanos());
    }

    void addFirstDelivery(SiteStream stream, DeliveredOutput output, int keyIndex) {
      runLength++;
      long lastSequence = -1;
      for (FingerprintWindow window : stream.windowsBySuffix.values()) {
        lastSequence = Math.max(lastSequence, window.getLastSequence(keyIndex));
      }
      if (output.sequence < lastSequence && !isDeadLetter) {
        reportOutput(
            Promise.P8, "First delivery after that of its key's seq=" + lastSequence, output);
      }
      long record = Readings.encodeRecord(stream.site, output.sequence);
      DigestBuilder digest = stream.flow.currentDigest;
      if (digest == null
          || !digest.covers(resolution, output.revision, output.scheduledNanos)
          || !digest.key.format().equals(format)) {
        String ingestor = readings.getIngestor(stream.site);
        Digest.Key key =
            resolution.createKey(
                name, format, ingestor, output.revision, output.scheduledNanos, record);
        digest = digests.computeIfAbsent(key, _ -> new DigestBuilder(key, nowNanos));
        stream.flow.currentDigest = digest;
      }
      digest.addOutput(record, output.idHash, output.contentHash);
      if (resolution.perRecord()) {
        digest.appendText(output.text.get());
      }
    }

    void finishRun() {
      if (runStream != null && runLength > 0 && !isDeadLetter) {
        int micros =
            Math.clamp((nowNanos - runScheduledNanos) / 1000, 1, LatencyRecorder.MAX_MICROS);
        if (exclusion.isExcluded(name, runStream.site, runScheduledNanos)) {
          latencies.recordExcluded(micros);
        } else {
          latencies.recordLatency(runScheduledNanos, micros, runLength);
          runStream.flow.maxima.recordLatency(
              Math.floorDiv(runScheduledNanos, resolution.slotNanos()), micros);
        }
      }
      firstDeliveryCount.add(runLength);
      runLength = 0;
    }

    SiteStream createStream(int site) {
      Flow flow = flows.computeIfAbsent(readings.getIngestor(site), _ -> new Flow());
      return new SiteStream(site, flow, HashMap.newHashMap(1));
    }

    void reportOutput(Promise promise, String cause, DeliveredOutput output) {
      violations.addViolation(
          promise,
          "%s: destination=%s, id=%s, revision=%d, record=%s"
              .formatted(cause, name, output.id, output.revision, output.text.get()));
    }

    synchronized void collectHistory(List<Digest> delivered, List<SinkHistory.FlowLatency> result) {
      digests.values().forEach(digest -> delivered.add(digest.build()));
      flows.forEach((ingestor, flow) -> result.add(flow.maxima.buildLatency(name, ingestor)));
    }
  }
}
