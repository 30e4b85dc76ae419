package dev.penstock.engine.partition;

import dev.penstock.engine.api.Partitions;
import dev.penstock.engine.entry.Receipt;
import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.owner.LogWriter;
import dev.penstock.engine.protocol.ReceiptMessage;
import dev.penstock.engine.state.ProducerTable;
import dev.penstock.graph.FlowNode;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import dev.penstock.slice.SliceItem;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Gives an ingestor the latest receipt of each HTTP producer of the one that it replaces, so that a
 * retry is not appended again. Each new partition copies them before its first barrier. The change
 * is pending until then, so the deleted logs still exist. Used only on the event loop.
 *
 * <p>If both ingestors map keys to partitions alike, partition i copies from partition i. Otherwise
 * only the verdicts are copied, marked as having no record ids.
 */
final class ReceiptHandover {
  private static final long MIN_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long MAX_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final int MAX_PAGE_RECEIPT_COUNT = 4096;

  /** {@code requests} holds the unanswered request to each deleted partition. */
  private record Handover(
      Partition partition,
      int deletedCount,
      Map<SliceItem.Location, ReceiptMessage.Request> requests,
      Runnable appendBarrier) {}

  private final EventLoop loop;
  private final Map<Long, Partition> partitions;
  private final Function<SliceItem.Location, String> primaryFinder;
  private final Network.Endpoint<ReceiptMessage> endpoint;
  private final Map<Long, Handover> handovers = new HashMap<>();

  ReceiptHandover(
      EventLoop loop,
      Network network,
      Map<Long, Partition> partitions,
      Function<SliceItem.Location, String> primaryFinder) {
    this.loop = loop;
    this.partitions = partitions;
    this.primaryFinder = primaryFinder;
    endpoint = network.openEndpoint(ReceiptMessage.class, this::handleMessage);
  }

  /** Runs {@code appendBarrier} once a new partition has its predecessor's receipts, if any. */
  void runAfterHandover(
      SliceItem.PendingChange change, Partition partition, Runnable appendBarrier) {
    long logId = partition.getLog().getLogId();
    long replacedKey = change.replacedKeys().getOrDefault(FlowNode.getNodeKey(logId), 0L);
    List<SliceItem.Location> deleted =
        change.participants().stream()
            .filter(location -> FlowNode.getNodeKey(location.logId()) == replacedKey)
            .toList();
    if (deleted.isEmpty()) {
      appendBarrier.run();
    } else if (!handovers.containsKey(logId)) {
      boolean hasSameCount =
          deleted.size() == readDefinition(partition).path("partitions").asInt(1);
      Handover handover =
          new Handover(partition, deleted.size(), new LinkedHashMap<>(), appendBarrier);
      for (SliceItem.Location location : deleted) {
        if (!hasSameCount || getIndex(location.logId()) == getIndex(logId)) {
          handover.requests.put(
              location, new ReceiptMessage.Request(location.logId(), logId, change.revision(), ""));
        }
      }
      handovers.put(logId, handover);
      sendRequests(handover, MIN_RETRY_NANOS);
    }
  }

  void cancelHandover(long logId) {
    handovers.remove(logId);
  }

  private void sendRequests(Handover handover, long retryNanos) {
    if (isRunning(handover)) {
      handover.requests.keySet().forEach(location -> sendRequest(handover, location));
      loop.schedule(
          retryNanos, () -> sendRequests(handover, Math.min(MAX_RETRY_NANOS, 2 * retryNanos)));
    }
  }

  private void sendRequest(Handover handover, SliceItem.Location location) {
    endpoint.send(
        primaryFinder.apply(location),
        Network.Lane.LIVE,
        Objects.requireNonNull(handover.requests.get(location)));
  }

  /** An operator may have forced the first barrier. */
  private boolean isRunning(Handover handover) {
    return !handover.requests.isEmpty()
        && handover.partition.getRevision() == 0
        && handover.partition.equals(partitions.get(handover.partition.getLog().getLogId()));
  }

  private void handleMessage(String server, ReceiptMessage message) {
    switch (message) {
      case ReceiptMessage.Request request -> answerRequest(server, request);
      case ReceiptMessage.Page page -> applyPage(page);
    }
  }

  /** Answers only after the deleting barrier has committed, since verdicts stop there. */
  private void answerRequest(String server, ReceiptMessage.Request request) {
    Partition deleted = partitions.get(request.deletedId());
    if (deleted == null || deleted.getDurableRevision() < request.revision()) {
      return;
    }
    ProducerTable producers = deleted.getLog().getWriter().getState().getProducers();
    List<ReceiptMessage.LatestReceipt> receipts = new ArrayList<>();
    producers.listProducerIds().stream()
        .filter(id ->
            id.startsWith(Partitions.HTTP_PRODUCER_PREFIX) && id.compareTo(request.afterId()) > 0)
        .sorted()
        .limit(MAX_PAGE_RECEIPT_COUNT)
        .forEach(id -> {
          StateUpdate.ProducerWindow window = producers.captureWindow(id, 0);
          Receipt receipt = window.receipts().getLast();
          long originId = producers.getOriginId(receipt.schemaIndex());
          receipts.add(
              new ReceiptMessage.LatestReceipt(
                  id,
                  window.lastUseNanos(),
                  receipt,
                  producers.getSchema(receipt.schemaIndex()),
                  originId == ProducerTable.OWN_ORIGIN ? request.deletedId() : originId));
        });
    ReceiptMessage page =
        new ReceiptMessage.Page(
            request, readDefinition(deleted).path("key").asString(""), receipts);
    deleted
        .getLog()
        .getWriter()
        .runAfterCommit(() -> endpoint.send(server, Network.Lane.LIVE, page));
  }

  private void applyPage(ReceiptMessage.Page page) {
    ReceiptMessage.Request request = page.request();
    Handover handover = handovers.get(request.successorId());
    if (handover == null || !isRunning(handover) || !handover.requests.containsValue(request)) {
      return;
    }
    SliceItem.Location location =
        handover.requests.keySet().stream()
            .filter(key -> key.logId() == request.deletedId())
            .findFirst()
            .orElseThrow();
    if (!page.receipts().isEmpty()) {
      appendReceipts(handover, page);
      handover.requests.put(
          location,
          new ReceiptMessage.Request(
              request.deletedId(),
              request.successorId(),
              request.revision(),
              page.receipts().getLast().producerId()));
      sendRequest(handover, location);
      return;
    }
    handover.requests.remove(location);
    if (handover.requests.isEmpty()) {
      handovers.remove(request.successorId());
      handover.appendBarrier.run();
    }
  }

  private static void appendReceipts(Handover handover, ReceiptMessage.Page page) {
    JsonNode definition = readDefinition(handover.partition);
    int count = definition.path("partitions").asInt(1);
    boolean hasSameLayout =
        count == handover.deletedCount
            && (count == 1 || page.keyField().equals(definition.path("key").asString("")));
    LogWriter writer = handover.partition.getLog().getWriter();
    List<StateUpdate> updates = new ArrayList<>();
    for (ReceiptMessage.LatestReceipt latest : page.receipts()) {
      String id = latest.producerId();
      if (hasSameLayout
          || (Partitions.selectVerdictIndex(id, handover.deletedCount)
                  == getIndex(page.request().deletedId())
              && Partitions.selectVerdictIndex(id, count)
                  == getIndex(page.request().successorId()))) {
        long originId = hasSameLayout ? latest.originId() : ProducerTable.LOST_ORIGIN;
        int schemaIndex =
            writer.getState().getProducers().registerSchema(latest.schema(), originId, updates);
        Receipt old = latest.receipt();
        Receipt receipt =
            new Receipt(
                old.sequence(),
                old.contentHash(),
                old.firstRecordNumber(),
                old.rowCount(),
                old.revision(),
                schemaIndex);
        updates.add(new StateUpdate.ProducerWindow(id, latest.lastUseNanos(), List.of(receipt)));
      }
    }
    writer.appendUpdates(updates, true);
  }

  private static long getIndex(long partitionId) {
    return partitionId - FlowNode.getNodeKey(partitionId);
  }

  private static JsonNode readDefinition(Partition partition) {
    return JsonMapper.shared().readTree(partition.getLog().getItem().definitionJson());
  }
}
