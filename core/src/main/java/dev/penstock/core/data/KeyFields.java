package dev.penstock.core.data;

import java.util.List;

/**
 * What distinguishes the records of a flow, besides their required strings and their time.
 *
 * @param names the fields that hold the ingestor's key, sorted
 * @param followsWindow whether a window step is upstream
 * @param windowBoundNames the fields that hold a window's start or end, those of the last window
 *     step last
 * @param overlapNanos the length of an interval that contains the starts of all windows with one
 *     first record; 0 without a sliding window
 * @param tagNames the emitter's {@code tags}
 */
public record KeyFields(
    List<String> names,
    boolean followsWindow,
    List<String> windowBoundNames,
    long overlapNanos,
    List<String> tagNames) {
  public KeyFields(List<String> names) {
    this(names, false, List.of(), 0, List.of());
  }

  public KeyFields withTagNames(List<String> newTagNames) {
    return new KeyFields(names, followsWindow, windowBoundNames, overlapNanos, newTagNames);
  }
}
