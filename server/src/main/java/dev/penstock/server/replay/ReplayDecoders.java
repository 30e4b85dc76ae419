package dev.penstock.server.replay;

import dev.penstock.core.connector.Connectors;
import dev.penstock.core.connector.MessageDecoder;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.format.FormatException;
import dev.penstock.engine.api.Inspector;
import dev.penstock.graph.GraphNode;
import dev.penstock.server.inspection.DeadLetterReader;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Gives each page of a replay message decoders that have seen all earlier dead letters, so that a
 * source's {@code identity} applies across pages. They are kept from the preceding page if this
 * server ran it, and otherwise rebuilt. Thread-safe.
 */
public final class ReplayDecoders {
  private static final int MAX_CACHED_REPLAY_COUNT = 4;

  private final Connectors connectors;
  private final DeadLetterReader letters;
  private final SequencedMap<String, Page> finishedPagesByNodeId = new LinkedHashMap<>();

  public ReplayDecoders(Connectors connectors, DeadLetterReader letters) {
    this.connectors = connectors;
    this.letters = letters;
  }

  /** Returns the decoders for {@code content}, which was read from {@code startOffset}. */
  public synchronized Page openPage(
      String nodeId, long startOffset, Inspector.DeadLetterPage content) {
    Page page = new Page(nodeId, startOffset, content);
    Page previous = finishedPagesByNodeId.remove(nodeId);
    if (previous != null && previous.nextOffset == startOffset) {
      page.inheritedDecoders.putAll(previous.decodersByDefinition);
    }
    return page;
  }

  /** Keeps the decoders of a page whose letters have all been evaluated. */
  public synchronized void finishPage(Page page) {
    if (!page.decodersByDefinition.isEmpty()) {
      finishedPagesByNodeId.putLast(page.nodeId, page);
      if (finishedPagesByNodeId.size() > MAX_CACHED_REPLAY_COUNT) {
        finishedPagesByNodeId.pollFirstEntry();
      }
    }
  }

  /** The decoders of one page. Confined to one thread. */
  public final class Page {
    private final String nodeId;
    private final long startOffset;
    private final long nextOffset;
    private final String firstLetterId;
    private final Map<String, MessageDecoder> inheritedDecoders = new HashMap<>();
    private final Map<String, MessageDecoder> decodersByDefinition = new HashMap<>();

    private Page(String nodeId, long startOffset, Inspector.DeadLetterPage content) {
      this.nodeId = nodeId;
      this.startOffset = startOffset;
      nextOffset = content.nextOffset();
      firstLetterId = content.records().isEmpty() ? "" : content.records().getFirst().id();
    }

    /** Returns the decoder of the source of {@code node}, or null if it has none. */
    @Nullable MessageDecoder findDecoder(GraphNode node) {
      JsonNode definition = JsonMapper.shared().readTree(node.definitionJson());
      if (!definition.path("source").isObject()) {
        return null;
      }
      MessageDecoder decoder = inheritedDecoders.remove(node.definitionJson());
      if (decoder == null) {
        decoder = connectors.createMessageDecoder(definition, node.outputSchema());
        if (definition.path("source").has("identity")) {
          decodeEarlierLetters(decoder);
        }
      }
      decodersByDefinition.put(node.definitionJson(), decoder);
      return decoder;
    }

    private void decodeEarlierLetters(MessageDecoder decoder) {
      for (long offset = 0, previousOffset = -1;
          offset < startOffset && offset > previousOffset; ) {
        Inspector.DeadLetterPage earlier = letters.readPage(nodeId, offset);
        for (RecordFailure letter : earlier.records()) {
          // A page may have grown beyond startOffset since it was replayed.
          if (letter.id().equals(firstLetterId)) {
            return;
          }
          try {
            LetterReplay.decodeMessage(decoder, JsonMapper.shared().readTree(letter.dataJson()));
          } catch (FormatException _) {
            // It has no readings, and its own page has reported the failure.
          }
        }
        previousOffset = offset;
        offset = earlier.nextOffset();
      }
    }
  }
}
