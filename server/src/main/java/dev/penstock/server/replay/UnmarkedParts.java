package dev.penstock.server.replay;

import dev.penstock.core.data.RecordFailure;
import dev.penstock.engine.api.Inspector.DeadLetterPage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.databind.json.JsonMapper;

/**
 * Finds the letters among which release 0.4.0 has divided a record without marking them. They have
 * one id, revision, writer and error, and no common field.
 */
public final class UnmarkedParts {
  /** Bounds the memory of one request. A page has about 4 MiB, or one larger letter. */
  private static final int MAX_PAGE_COUNT = 8;

  /** A divided record has over 8 MiB, so only large letters separate the parts of two such. */
  private static final int LARGE_LETTER_LENGTH = 1 << 20;

  private UnmarkedParts() {}

  /**
   * Returns the page at {@code offset}, extended to the last part of each such record, with the
   * marks that {@link DividedLetters} needs.
   */
  public static DeadLetterPage readPage(LongFunction<DeadLetterPage> pages, long offset) {
    DeadLetterPage last = pages.apply(offset);
    List<RecordFailure> letters = new ArrayList<>(last.records());
    List<DeadLetterPage> read = new ArrayList<>(List.of(last));
    while (!last.records().isEmpty()
        && read.size() < MAX_PAGE_COUNT
        && (read.size() == 1 || hasLargeLetter(letters) || !findParts(letters).isEmpty())) {
      last = pages.apply(last.nextOffset());
      letters.addAll(last.records());
      read.add(last);
    }
    List<List<Integer>> records = findParts(letters);
    for (List<Integer> indexes : records) {
      for (int part = 0; part < indexes.size(); part++) {
        RecordFailure letter = letters.get(indexes.get(part));
        letters.set(
            indexes.get(part),
            letter.withData(letter.dataJson(), new RecordFailure.Part(part, indexes.size())));
      }
    }
    int letterCount = 0;
    long nextOffset = offset;
    for (DeadLetterPage page : read) {
      letterCount += page.records().size();
      nextOffset = page.nextOffset();
      if (!dividesRecord(records, letterCount)) {
        break;
      }
    }
    return new DeadLetterPage(List.copyOf(letters.subList(0, letterCount)), nextOffset);
  }

  private static boolean dividesRecord(List<List<Integer>> records, int endIndex) {
    return records.stream()
        .anyMatch(indexes -> indexes.getFirst() < endIndex && indexes.getLast() >= endIndex);
  }

  /** An ingestor's letter has no key, and is never divided. */
  private static boolean hasLargeLetter(List<RecordFailure> letters) {
    return letters.stream()
        .anyMatch(letter ->
            letter.part() == null
                && letter.key() != null
                && letter.dataJson().length() >= LARGE_LETTER_LENGTH);
  }

  /** Returns, for each divided record, the ascending indexes of its parts in {@code letters}. */
  private static List<List<Integer>> findParts(List<RecordFailure> letters) {
    List<List<Integer>> records = new ArrayList<>();
    IntStream.range(0, letters.size())
        .filter(index -> letters.get(index).part() == null)
        .boxed()
        .collect(Collectors.groupingBy(index -> letters.get(index).withData("", null)))
        .values()
        .stream()
        .filter(indexes -> indexes.size() > 1)
        .forEach(indexes -> addCopies(letters, indexes, records));
    records.removeIf(indexes -> indexes.size() == 1);
    return records;
  }

  /** A field that repeats starts another copy of the record. */
  private static void addCopies(
      List<RecordFailure> letters, List<Integer> indexes, List<List<Integer>> records) {
    Set<String> names = new HashSet<>();
    records.add(new ArrayList<>());
    for (int index : indexes) {
      Collection<String> partNames =
          JsonMapper.shared().readTree(letters.get(index).dataJson()).propertyNames();
      if (!Collections.disjoint(names, partNames)) {
        names.clear();
        records.add(new ArrayList<>());
      }
      names.addAll(partNames);
      records.getLast().add(index);
    }
  }
}
