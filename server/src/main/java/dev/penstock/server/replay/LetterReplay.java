package dev.penstock.server.replay;

import static dev.penstock.server.response.Futures.awaitResult;

import dev.penstock.control.api.NodeFlows;
import dev.penstock.core.connector.DecodedMessage;
import dev.penstock.core.connector.MessageDecoder;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.BytesColumn;
import dev.penstock.core.data.Column;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Keys;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.DecodeOptions;
import dev.penstock.core.format.Decoder;
import dev.penstock.core.format.FormatException;
import dev.penstock.core.format.Formats;
import dev.penstock.engine.program.FlowEvaluator;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.operator.Junction;
import dev.penstock.server.inspection.ClusterServices;
import dev.penstock.server.repair.StatedSuffixes;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Runs a page of one node's dead letters through it again, under the current revision. Confined to
 * one thread.
 */
final class LetterReplay {
  /** Bounds the origin rows of one group, for which a merge allocates counters. */
  private static final int MAX_GROUP_SPAN = 1 << 16;

  /**
   * A letter's parsed id, and its records under the node's current schema. Only a message has
   * several.
   */
  private record Letter(
      long partitionId,
      long recordNumber,
      List<String> suffixes,
      long revision,
      long ingestTimeNanos,
      Batch rows,
      @Nullable Column key) {
    /** Returns whether this may follow {@code first} to {@code last} in one {@link Records}. */
    boolean continuesGroup(Letter first, Letter last) {
      return partitionId == first.partitionId
          && revision == first.revision
          && ingestTimeNanos == first.ingestTimeNanos
          && (key == null) == (first.key == null)
          && (key instanceof BytesColumn) == (first.key instanceof BytesColumn)
          && recordNumber >= last.recordNumber
          && recordNumber - first.recordNumber < MAX_GROUP_SPAN;
    }
  }

  private final ClusterServices services;
  private final GraphNode node;
  private final List<FlowNode> ingestors;
  private final NodeSuccessors successors;
  private final Consumer<String> scopeCheck;
  private final Schema schema;
  private final Decoder decoder;
  private final Decoder projectingDecoder;
  private final @Nullable MessageDecoder messageDecoder;
  private final Function<FlowNode, Junction> junctions;
  private final Redelivery redelivery;
  private final Map<Long, List<FlowNode>> flowsByIngestor = new HashMap<>();
  private final Map<Long, ReplayIds> idsByIngestor = new HashMap<>();
  private final StatedSuffixes statedSuffixes;
  private final Map<Long, String> keyFieldsByIngestor = new HashMap<>();
  private final Map<Long, Long> currentKeys = new HashMap<>();

  /**
   * Creates a replay. {@code scopeCheck} refuses the id of an emitter that it may not deliver to.
   */
  LetterReplay(
      ClusterServices services,
      NodeFlows flows,
      NodeSuccessors successors,
      Consumer<String> scopeCheck,
      StatedSuffixes statedSuffixes,
      ReplayDecoders.Page decoders,
      Redelivery redelivery) {
    this.statedSuffixes = statedSuffixes;
    this.services = services;
    node = flows.node();
    ingestors = flows.flows().stream().map(flow -> flow.nodes().getFirst()).toList();
    this.successors = successors;
    this.scopeCheck = scopeCheck;
    schema = node.kind() == NodeKind.INGESTOR ? node.outputSchema() : node.inputSchema();
    decoder =
        Formats.JSON.createDecoder(schema, DecodeOptions.parse(Map.of("allowNonFinite", "true")));
    projectingDecoder =
        Formats.JSON.createDecoder(
            schema, DecodeOptions.parse(Map.of("allowNonFinite", "true", "ignoreUnknown", "true")));
    messageDecoder = decoders.findDecoder(node);
    junctions = services.createJunctionCache();
    this.redelivery = redelivery;
  }

  /** Evaluates {@code failures}. The outputs wait in the {@link Redelivery}. */
  void evaluateLetters(List<RecordFailure> failures) {
    long oldestRevision = failures.stream().mapToLong(RecordFailure::revision).min().orElse(0);
    idsByIngestor.clear();
    List<Letter> group = new ArrayList<>();
    for (RecordFailure failure : failures) {
      Letter letter = parseLetter(failure);
      if (letter != null) {
        if (!group.isEmpty() && !letter.continuesGroup(group.getFirst(), group.getLast())) {
          evaluateGroup(group, oldestRevision);
          group.clear();
        }
        group.add(letter);
      }
    }
    if (!group.isEmpty()) {
      evaluateGroup(group, oldestRevision);
    }
    redelivery.addInputCount(failures.size());
  }

  /** Returns whether {@code dataJson} is a source's description of a message or of a loss. */
  static boolean describesMessage(String dataJson) {
    JsonNode data = JsonMapper.shared().readTree(dataJson);
    return data.has("location")
        && List.of("location", "sizeBytes", "base64", "keyBase64")
            .containsAll(data.propertyNames());
  }

  private @Nullable Letter parseLetter(RecordFailure failure) {
    String id = failure.id();
    boolean isMessage = node.kind() == NodeKind.INGESTOR && describesMessage(failure.dataJson());
    int numberStart = id.indexOf('-') + 1;
    int suffixStart = id.contains("/") ? id.indexOf('/') : id.length();
    byte[] data = failure.dataJson().getBytes(StandardCharsets.UTF_8);
    try {
      DecodedMessage decoded =
          isMessage
              ? decodeMessage(messageDecoder, JsonMapper.shared().readTree(data))
              : new DecodedMessage(decodeFields(data), new int[1]);
      Batch rows = decoded.batch().selectRows(decoded.newRows(), decoded.newRows().length);
      if (rows.rowCount() == 0) {
        return null;
      }
      Column storedKey = failure.key() == null ? null : Keys.decodeKey(failure.key());
      return new Letter(
          Long.parseLong(id, 0, numberStart - 1, Character.MAX_RADIX),
          Long.parseLong(id, numberStart, suffixStart, 10),
          IntStream.of(decoded.newRows())
              .mapToObj(row ->
                  id.substring(suffixStart) + (decoded.batch().rowCount() == 1 ? "" : "/m" + row))
              .toList(),
          failure.revision(),
          failure.ingestTimeNanos(),
          rows,
          isMessage ? rows.columns().get(schema.indexOf(node.getKeyField())) : storedKey);
    } catch (FormatException e) {
      String cause =
          isMessage
              ? "The message cannot be decoded: "
              : "The record does not fit the current schema: ";
      redelivery.addFailures(node.nodeId(), id, cause + e.getMessage(), 1);
      return null;
    }
  }

  static DecodedMessage decodeMessage(@Nullable MessageDecoder messageDecoder, JsonNode description)
      throws FormatException {
    if (!description.path("base64").isString()) {
      throw new FormatException("the letter reports a loss, and holds no record");
    }
    if (messageDecoder == null) {
      throw new FormatException("the ingestor has no source, whose format and options are needed");
    }
    byte[] payload = Base64.getDecoder().decode(description.path("base64").asString());
    long sizeBytes = description.path("sizeBytes").asLong(0);
    if (sizeBytes > payload.length) {
      throw new FormatException(
          "the letter holds only %d of sizeBytes=%d".formatted(payload.length, sizeBytes));
    }
    JsonNode key = description.path("keyBase64");
    return messageDecoder.decodeMessage(
        description.path("location").asString(),
        key.isString() ? Base64.getDecoder().decode(key.asString()) : null,
        payload);
  }

  /**
   * Omits the fields that have left the node's input. If it has also gained a field, a value may
   * belong there under its new name, so only nulls are omitted.
   */
  private Batch decodeFields(byte[] data) throws FormatException {
    try {
      return decoder.decode(data, 0, data.length);
    } catch (FormatException e) {
      JsonNode fields = JsonMapper.shared().readTree(data);
      if (schema.fields().stream().allMatch(field -> fields.has(field.name()))
          || fields
              .propertyStream()
              .allMatch(
                  field -> field.getValue().isNull() || schema.indexOf(field.getKey()) >= 0)) {
        return projectingDecoder.decode(data, 0, data.length);
      }
      throw e;
    }
  }

  private void evaluateGroup(List<Letter> group, long oldestRevision) {
    Letter first = group.getFirst();
    long ingestorKey = findIngestorKey(first);
    List<FlowNode> currentNodes = flowsByIngestor.computeIfAbsent(ingestorKey, this::readFlows);
    long ownKey = FlowNode.getNodeKey(first.partitionId());
    ReplayIds ids =
        idsByIngestor.computeIfAbsent(
            ingestorKey,
            _ ->
                new ReplayIds(
                    services.control(),
                    currentNodes,
                    node.nodeKey(),
                    oldestRevision,
                    statedSuffixes));
    List<FlowNode> nodes = ids.restoreSuffixes(ownKey, first.revision());
    Origin origin =
        new Origin(
            first.partitionId(),
            first.recordNumber(),
            first.revision(),
            first.ingestTimeNanos() != 0
                ? first.ingestTimeNanos()
                : TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis()));
    FlowNode start =
        nodes.stream()
            .filter(version -> version.nodeKey() == node.nodeKey())
            .findAny()
            .orElse(null);
    if (start == null) {
      redelivery.addFailures(
          node.nodeId(),
          origin.getRecordId(0),
          "The record's ingestor no longer reaches the node",
          group.size());
      return;
    }
    Batch batch = Batch.concatenate(group.stream().map(Letter::rows).toList());

    Records records =
        new Records(
            origin,
            batch,
            group.stream()
                .flatMapToInt(letter ->
                    IntStream.range(0, letter.rows().rowCount())
                        .map(_ -> (int) (letter.recordNumber() - first.recordNumber())))
                .toArray(),
            createKeys(group, batch, ingestorKey, nodes, start),
            createStrings(
                group.stream()
                    .flatMap(letter -> letter.suffixes().stream())
                    .map(suffix ->
                        ids.convertLetterSuffix(start, ownKey, first.revision(), suffix))));
    try (FlowEvaluator evaluator = new FlowEvaluator(junctions, nodes)) {
      evaluator.evaluateInput(start, records, outputs -> redelivery.addOutputs(nodes, outputs));
    }
  }

  /**
   * Returns the letter's ingestor, or one that has taken its place. Downstream of the node, the
   * flows of all ingestors have the same logic.
   */
  private long findIngestorKey(Letter letter) {
    long ownKey =
        currentKeys.computeIfAbsent(
            FlowNode.getNodeKey(letter.partitionId()), this::findCurrentKey);
    return ingestors.stream().anyMatch(ingestor -> ingestor.nodeKey() == ownKey)
        ? ownKey
        : ingestors.stream()
            .filter(ingestor -> successors.isCreatedAfter(ingestor.nodeId(), letter.revision()))
            .findFirst()
            .map(FlowNode::nodeKey)
            .orElse(ownKey);
  }

  /** Returns the key that edits of {@code partitions} have given to an ingestor. */
  private long findCurrentKey(long key) {
    List<Long> keys = ingestors.stream().map(FlowNode::nodeKey).toList();
    return keys.contains(key)
        ? key
        : ingestors.stream()
            .filter(ingestor ->
                awaitResult(services.control().locateIngestor(ingestor.nodeId()))
                    .formerKeys()
                    .contains(key))
            .findFirst()
            .map(FlowNode::nodeKey)
            .orElse(key);
  }

  /** Letters without a stored key get the value of the ingestor's key field, or a substitute. */
  private Column createKeys(
      List<Letter> group, Batch batch, long ingestorKey, List<FlowNode> nodes, FlowNode start) {
    if (group.getFirst().key() != null) {
      return Column.concatenate(
          group.stream().map(letter -> Objects.requireNonNull(letter.key())).toList(),
          group.stream().mapToInt(letter -> letter.rows().rowCount()).toArray());
    }
    String keyField = Objects.requireNonNull(keyFieldsByIngestor.get(ingestorKey));
    if (LetterKeys.needsUniqueKeys(nodes, start, keyField)) {
      return createStrings(
          group.stream().map(letter -> letter.partitionId() + "-" + letter.recordNumber()));
    }
    int keyIndex = schema.indexOf(keyField);
    return keyIndex >= 0 && !schema.getField(keyIndex).optional()
        ? batch.columns().get(keyIndex)
        : createStrings(group.stream().map(_ -> ""));
  }

  /** Returns the node versions of one ingestor's flows, if the replay may pass those downstream. */
  private List<FlowNode> readFlows(long ingestorKey) {
    List<FlowNode> nodes =
        awaitResult(services.control().getDownstreamFlows(node.nodeId(), ingestorKey));
    Map<String, FlowNode> downstream = new LinkedHashMap<>();
    for (FlowNode version : nodes) {
      if (version.nodeKey() == node.nodeKey()
          || version.inputs().stream()
              .anyMatch(input -> downstream.containsKey(input.signature()))) {
        downstream.put(version.signature(), version);
        if (version.kind() == NodeKind.EMITTER) {
          scopeCheck.accept(version.nodeId());
        }
      }
    }
    Redelivery.requireStateless(downstream.values());
    Redelivery.requireUnpaused(services.control(), downstream.values().stream());
    if (!nodes.isEmpty()) {
      keyFieldsByIngestor.put(
          ingestorKey,
          awaitResult(services.control().locateIngestor(nodes.getFirst().nodeId())).keyField());
    }
    return nodes;
  }

  private static BytesColumn createStrings(Stream<String> values) {
    List<List<String>> rows = values.map(List::of).toList();
    return (BytesColumn)
        Batch.fromRows(Schema.of(new Field("value", FieldType.STRING, false)), rows)
            .columns()
            .getFirst();
  }
}
