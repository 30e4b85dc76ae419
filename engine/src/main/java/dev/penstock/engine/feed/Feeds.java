package dev.penstock.engine.feed;

import dev.penstock.engine.api.EngineLimits;
import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.link.LogLinks;
import dev.penstock.runtime.Shard;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;

/**
 * A shard's feeds, and its part of the server's memory limit on the entries that only slower
 * readers still need.
 */
public final class Feeds {

  /** Accounts for an entry's objects, so that many small entries are bounded too. */
  private static final int ENTRY_OVERHEAD_BYTES = 512;

  /**
   * The share of the retained bytes that keeps its records and outputs. Those are not counted, and
   * can be many times larger.
   */
  private static final int DECODED_SHARE_DIVISOR = 12;

  record Key(long logId, long partitionId) {}

  private final LogLinks links;
  private final EngineLimits limits;
  private final FeedBudget budget;
  private final Map<Key, Feed> feeds = new HashMap<>();
  private final LinkedHashSet<FeedEntry> retainedEntries = new LinkedHashSet<>();
  private final Shard.Account retained;

  /** The latest entries that were read while some reader lagged, oldest first. */
  private final LinkedHashSet<FeedEntry> decodedEntries = new LinkedHashSet<>();

  private long decodedPayloadBytes;

  public Feeds(LogLinks links, EngineLimits limits) {
    this.limits = limits;
    this.links = links;
    retained = links.getLoop().getShard().openAccount("retained-feed-bytes");
    budget = new FeedBudget(links.getLoop(), limits);
  }

  /** Starts to read a partition's stream in a log after {@code mark}. */
  public FeedReader openReader(
      long logId, long partitionId, Mark mark, FeedBudget.Borrower borrower, Runnable onChange) {
    return new FeedReader(
        feeds.computeIfAbsent(new Key(logId, partitionId), key -> new Feed(this, key)),
        mark,
        borrower,
        onChange);
  }

  /**
   * Starts to read the log in which a partition's stream starts. No other reader joins its
   * subscription, so the offset of {@code mark} may be a guess, which is wrong after a declared
   * loss.
   */
  FeedReader openUnsharedReader(
      long partitionId, Mark mark, FeedBudget.Borrower borrower, Runnable onChange) {
    return new FeedReader(
        new Feed(this, new Key(partitionId, partitionId)), mark, borrower, onChange);
  }

  LogLinks getLinks() {
    return links;
  }

  FeedBudget getBudget() {
    return budget;
  }

  EngineLimits getLimits() {
    return limits;
  }

  void removeFeed(Key key, Feed feed) {
    feeds.remove(key, feed);
  }

  void allowEviction(FeedEntry entry) {
    retainedEntries.add(entry);
    retained.addUsage(entry.getRetainedBytes() + ENTRY_OVERHEAD_BYTES);
    evictExcess();
  }

  /** Accounts for a change of {@link FeedEntry#getRetainedBytes}. */
  void onResized(FeedEntry entry, long deltaBytes) {
    if (retainedEntries.contains(entry)) {
      retained.addUsage(deltaBytes);
      evictExcess();
    }
  }

  /** Takes note that a reader has passed {@code entry}, which other readers still need. */
  void limitDecodedEntries(FeedEntry entry) {
    long maxBytes = getLimitBytes() / DECODED_SHARE_DIVISOR;
    if (retained.getUsage() <= maxBytes) {
      decodedEntries.clear();
      decodedPayloadBytes = 0;
    } else if (!decodedEntries.contains(entry)) {
      while (decodedPayloadBytes > maxBytes) {
        FeedEntry oldest = decodedEntries.removeFirst();
        decodedPayloadBytes -= oldest.getSizeBytes();
        oldest.discardRecords();
      }
      decodedEntries.add(entry);
      decodedPayloadBytes += entry.getSizeBytes();
    }
  }

  private long getLimitBytes() {
    return retained.getLimit(limits.retainedFeedBytes());
  }

  private void evictExcess() {
    while (retainedEntries.size() > 1 && retained.getUsage() > getLimitBytes()) {
      evict(retainedEntries.getFirst());
    }
  }

  void evict(FeedEntry entry) {
    if (retainedEntries.remove(entry)) {
      retained.addUsage(-entry.getRetainedBytes() - ENTRY_OVERHEAD_BYTES);
    }
    entry.getFeed().removeEntry(entry);
  }
}
