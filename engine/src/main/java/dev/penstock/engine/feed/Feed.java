package dev.penstock.engine.feed;

import dev.penstock.engine.api.EngineLimits;
import dev.penstock.engine.entry.EntryBody;
import dev.penstock.engine.entry.Mark;
import dev.penstock.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One server's buffer of one partition's stream in one log, shared by its tasks. Entries are
 * indexed by their predecessor's position. A reader that finds no entry waits on the subscription
 * that ends at its position, or starts one: so live readers share one stream, and so do readers
 * that lag together, until they reach the buffer again.
 */
final class Feed {
  private final Feeds feeds;
  private final Feeds.Key key;
  private final EntryBody.Decoder decoder = new EntryBody.Decoder();
  private final Long2ObjectHashMap<FeedEntry> entries = new Long2ObjectHashMap<>();
  private final List<Subscription> subscriptions = new ArrayList<>();
  private final List<FeedReader> readers = new ArrayList<>();
  private long activeRevision;

  Feed(Feeds feeds, Feeds.Key key) {
    this.feeds = feeds;
    this.key = key;
  }

  EngineLimits getLimits() {
    return feeds.getLimits();
  }

  FeedBudget getBudget() {
    return feeds.getBudget();
  }

  EventLoop getLoop() {
    return feeds.getLinks().getLoop();
  }

  boolean isPartitionLog() {
    return key.logId() == key.partitionId();
  }

  void onResized(FeedEntry entry, long deltaBytes) {
    feeds.onResized(entry, deltaBytes);
  }

  long getPartitionId() {
    return key.partitionId();
  }

  EntryBody.Decoder getDecoder() {
    return decoder;
  }

  long getActiveRevision() {
    return activeRevision;
  }

  void advanceActiveRevision(long revision) {
    activeRevision = Math.max(activeRevision, revision);
  }

  void addReader(FeedReader reader) {
    readers.add(reader);
  }

  void removeReader(FeedReader reader) {
    readers.remove(reader);
    if (readers.isEmpty()) {
      List.copyOf(entries.values()).forEach(feeds::evict);
      feeds.removeFeed(key, this);
    }
  }

  void wakeReaders() {
    readers.forEach(FeedReader::wake);
  }

  /** Tells the readers at {@code position} that the log has released the next entry. */
  void reportGap(long position) {
    readers.forEach(reader -> reader.onGap(position));
  }

  @Nullable FeedEntry findEntryAfter(long position) {
    return entries.get(position);
  }

  /** Returns a subscription whose next entry follows {@code mark}. */
  Subscription getSubscriptionAt(Mark mark) {
    for (Subscription subscription : subscriptions) {
      if (subscription.getTailPosition() == mark.position()) {
        return subscription;
      }
    }
    subscriptions.add(new Subscription(this, feeds.getLinks().getLink(key.logId()), mark));
    return subscriptions.getLast();
  }

  void removeSubscription(Subscription subscription) {
    subscriptions.remove(subscription);
  }

  /** Buffers an entry, and returns false if the buffer already has it. */
  boolean addEntry(FeedEntry entry) {
    return entries.putIfAbsent(entry.getHeader().previousPosition(), entry) == null;
  }

  void onRead(FeedEntry entry) {
    entry.getSubscription().onFirstRead(entry);
    if (entry.incrementReadCount() >= readers.size()) {
      feeds.evict(entry);
    } else {
      feeds.limitDecodedEntries(entry);
    }
  }

  void allowEviction(FeedEntry entry) {
    feeds.allowEviction(entry);
  }

  void removeEntry(FeedEntry entry) {
    entries.remove(entry.getHeader().previousPosition(), entry);
  }
}
