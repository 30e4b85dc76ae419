package dev.penstock.engine.state;

import dev.penstock.engine.api.RangeSet;
import dev.penstock.engine.entry.StateUpdate;
import java.util.Iterator;
import java.util.List;
import java.util.TreeMap;

/**
 * Which replayed rows have been appended, so that none is appended twice. A <em>token</em> numbers
 * a row within a <em>scope</em>, such as the dead letters of one node. Tokens are only ever added.
 */
public final class ReplayLedger {
  private static final int ESTIMATED_RANGE_BYTES = 16;

  private final TreeMap<String, RangeSet> tokensByScope = new TreeMap<>();
  private long ledgerId;
  private long rangeCount;

  /**
   * Returns the random id that this log's tokens have in other ledgers, or 0 before its first use.
   */
  public long getLedgerId() {
    return ledgerId;
  }

  public boolean contains(String scope, long token) {
    RangeSet tokens = tokensByScope.get(scope);
    return tokens != null && tokens.contains(token);
  }

  /** Returns the scopes that start with {@code prefix}. */
  public List<StateUpdate.ReplayedTokens> copyScopes(String prefix) {
    return tokensByScope.tailMap(prefix).keySet().stream()
        .takeWhile(scope -> scope.startsWith(prefix))
        .map(this::captureScope)
        .toList();
  }

  void setLedgerId(long id) {
    ledgerId = id;
  }

  void addTokens(StateUpdate.ReplayedTokens update) {
    RangeSet tokens = tokensByScope.computeIfAbsent(update.scope(), _ -> new RangeSet());
    rangeCount -= tokens.getRangeCount();
    tokens.addBounds(update.bounds());
    rangeCount += tokens.getRangeCount();
  }

  long getSizeBytes() {
    return rangeCount * ESTIMATED_RANGE_BYTES;
  }

  /** Each scope is captured when the iterator reaches it. */
  Iterator<StateUpdate.ReplayedTokens> captureScopes() {
    return List.copyOf(tokensByScope.keySet()).stream().map(this::captureScope).iterator();
  }

  private StateUpdate.ReplayedTokens captureScope(String scope) {
    return new StateUpdate.ReplayedTokens(
        scope, tokensByScope.getOrDefault(scope, new RangeSet()).toBounds());
  }
}
