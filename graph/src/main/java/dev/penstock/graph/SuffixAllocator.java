package dev.penstock.graph;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the ids of the paths into one node or sink distinct: the ids on two paths that can carry
 * the same record must not end alike.
 */
final class SuffixAllocator<P> {
  /** A path that is about to be added to {@code allocator}. */
  record Request<P>(SuffixAllocator<P> allocator, P path, Set<String> upstreamEndings) {
    @Nullable P findConflict(String suffix) {
      return allocator.findConflict(path, suffix, upstreamEndings);
    }
  }

  private final BiPredicate<P, P> overlaps;
  private final Map<String, List<P>> pathsByEnding = new TreeMap<>();

  /** {@code overlaps} receives a path, and then one that was added earlier. */
  SuffixAllocator(BiPredicate<P, P> overlaps) {
    this.overlaps = overlaps;
  }

  /**
   * Adds a path, and returns the first suffix without a conflict: {@code preferred}, {@code name},
   * or {@code name} with a number.
   *
   * @param upstreamEndings the last suffixes of the ids that enter the path
   */
  String allocateSuffix(P path, String preferred, String name, Set<String> upstreamEndings) {
    return allocateSharedSuffix(
        List.of(new Request<>(this, path, upstreamEndings)), preferred, name);
  }

  /** As {@link #allocateSuffix}, for paths of different allocators that must get one suffix. */
  static <P> String allocateSharedSuffix(List<Request<P>> requests, String preferred, String name) {
    String suffix = preferred;
    for (int number = 1; hasConflict(requests, suffix); number++) {
      suffix = "/" + name + (number == 1 ? "" : "." + number);
    }
    for (Request<P> request : requests) {
      request.allocator.addPath(request.path, suffix, request.upstreamEndings);
    }
    return suffix;
  }

  private static <P> boolean hasConflict(List<Request<P>> requests, String suffix) {
    return requests.stream().anyMatch(request -> request.findConflict(suffix) != null);
  }

  void addPath(P path, String suffix, Set<String> upstreamEndings) {
    streamEndings(suffix, upstreamEndings)
        .forEach(ending -> pathsByEnding.computeIfAbsent(ending, _ -> new ArrayList<>()).add(path));
  }

  /** Returns an added path whose ids {@code path} could repeat with {@code suffix}, or null. */
  @Nullable P findConflict(P path, String suffix, Set<String> upstreamEndings) {
    return streamEndings(suffix, upstreamEndings)
        .flatMap(ending -> pathsByEnding.getOrDefault(ending, List.of()).stream())
        .filter(other -> overlaps.test(path, other))
        .findFirst()
        .orElse(null);
  }

  Set<String> getEndings() {
    return pathsByEnding.keySet();
  }

  private static Stream<String> streamEndings(String suffix, Set<String> upstreamEndings) {
    return suffix.isEmpty()
        ? Stream.concat(Stream.of(""), upstreamEndings.stream()).distinct()
        : Stream.of(suffix);
  }
}
