package dev.penstock.slice;

import java.util.List;

/**
 * Emitters that deliver different records of one ingestor to one sink, and so must keep each key's
 * order together.
 *
 * @param barrierRevision the ingestor's last barrier that {@code members} reflects. A partition can
 *     get a later one from its peers.
 */
public record SharedSink(List<Member> members, long barrierRevision) {
  /**
   * The unretired segments of one emitter that have one destination.
   *
   * @param copyRevision if not 0, from this revision on it receives every record of the other
   *     members, and of those it waits for none
   */
  public record Member(long nodeKey, String destination, long copyRevision, List<Range> ranges) {}

  /** Consecutive segments. {@code closeRevision} is 0 while the last one is open. */
  public record Range(long firstOpenRevision, long lastOpenRevision, long closeRevision) {
    public boolean containsRevision(long revision) {
      return revision >= firstOpenRevision && (closeRevision == 0 || revision < closeRevision);
    }
  }
}
