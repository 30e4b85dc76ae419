package dev.penstock.server.replay;

import dev.penstock.core.data.RecordFailure;
import dev.penstock.engine.api.Inspector.DeadLetterPage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Joins the dead letters among which a large record is divided. The record belongs to the page of
 * its first part. Its other parts can be on later pages, between the letters of other writers.
 */
public final class DividedLetters {
  private static final String INCOMPLETE_ERROR =
      "The record is divided among several letters, and one of them is purged or not yet stored";

  private final LongFunction<DeadLetterPage> pages;
  private final long startOffset;
  private final DeadLetterPage page;

  /** {@code page} is the result of {@code pages} for {@code startOffset}. */
  public DividedLetters(LongFunction<DeadLetterPage> pages, long startOffset, DeadLetterPage page) {
    this.pages = pages;
    this.startOffset = startOffset;
    this.page = page;
  }

  /** Returns the letters to evaluate, and counts the page's others in {@code redelivery}. */
  public List<RecordFailure> joinLetters(String nodeId, Redelivery redelivery) {
    List<RecordFailure> joined =
        joinLetters(part -> redelivery.addFailures(nodeId, part.id(), INCOMPLETE_ERROR, 1));
    redelivery.addInputCount(page.records().size() - joined.size());
    return joined;
  }

  /**
   * Returns one letter for each whole record of the page, and passes those that lack a part to
   * {@code onIncomplete}.
   */
  List<RecordFailure> joinLetters(Consumer<RecordFailure> onIncomplete) {
    List<RecordFailure> joined = new ArrayList<>();
    for (RecordFailure letter : page.records()) {
      RecordFailure.Part part = letter.part();
      if (part == null) {
        joined.add(letter);
      } else if (part.index() == 0) {
        Map<Integer, String> dataByIndex = collectParts(letter, part.count());
        if (dataByIndex.size() == part.count()) {
          ObjectNode fields = JsonMapper.shared().createObjectNode();
          dataByIndex
              .values()
              .forEach(data -> fields.setAll(JsonMapper.shared().readTree(data).asObject()));
          joined.add(letter.withData(fields.toString(), null));
        } else {
          onIncomplete.accept(letter);
        }
      } else if (!hasFirstPart(letter)) {
        onIncomplete.accept(letter);
      }
    }
    return joined;
  }

  private Map<Integer, String> collectParts(RecordFailure first, int partCount) {
    Map<Integer, String> dataByIndex = new TreeMap<>();
    for (DeadLetterPage next = page;
        !next.records().isEmpty();
        next = pages.apply(next.nextOffset())) {
      next.records().stream()
          .filter(letter -> isPartOf(letter, first))
          .forEach(letter -> dataByIndex.put(getIndex(letter), letter.dataJson()));
      if (dataByIndex.size() == partCount) {
        break;
      }
    }
    return dataByIndex;
  }

  /** Searches backward in ranges of growing length, because the parts are usually adjacent. */
  private boolean hasFirstPart(RecordFailure part) {
    boolean isFound = containsFirstPart(page, part);
    for (long endOffset = startOffset, length = 2; !isFound && endOffset > 0; length *= 2) {
      long fromOffset = Math.max(0, endOffset - length);
      for (long offset = fromOffset; !isFound && offset < endOffset; ) {
        DeadLetterPage earlier = pages.apply(offset);
        isFound = containsFirstPart(earlier, part);
        offset = earlier.records().isEmpty() ? endOffset : earlier.nextOffset();
      }
      endOffset = fromOffset;
    }
    return isFound;
  }

  private static boolean containsFirstPart(DeadLetterPage letters, RecordFailure part) {
    return letters.records().stream()
        .anyMatch(letter -> isPartOf(letter, part) && getIndex(letter) == 0);
  }

  private static boolean isPartOf(RecordFailure letter, RecordFailure other) {
    return letter.part() != null
        && letter.part().count() == Objects.requireNonNull(other.part()).count()
        && letter.id().equals(other.id())
        && letter.revision() == other.revision()
        && letter.writerKey() == other.writerKey()
        && letter.error().equals(other.error());
  }

  private static int getIndex(RecordFailure letter) {
    return Objects.requireNonNull(letter.part()).index();
  }
}
