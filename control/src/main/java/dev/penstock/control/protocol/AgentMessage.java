package dev.penstock.control.protocol;

import dev.penstock.control.api.Job;
import dev.penstock.control.api.ServerInfo;
import dev.penstock.control.api.Token;
import dev.penstock.control.api.TrustPolicy;
import dev.penstock.slice.SliceItem;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What an agent receives, from a control server or from another agent. */
public sealed interface AgentMessage {
  /** The leader of {@code term} has no session with the receiver and asks for a hello. */
  record Invitation(long term) implements AgentMessage {}

  /**
   * A change of the receiver's slice and of the data that every server holds.
   *
   * @param complete true for a session's first message, whose update replaces everything outside
   *     {@code keptDigests}
   * @param servers in a complete update, all servers, or none if the hello had their digest
   * @param directoryDigest the digest of all servers after this update
   * @param tokens null if they are unchanged, except in a complete update
   * @param programs further upserts, which are node versions; null from release 0.2.0
   * @param hasMoreParts whether the slice items apply only together with those of the next message
   * @param tokenEditCount how often the tokens have changed in {@code term}
   * @param revision the latest revision; 0 from release 0.2.0
   * @param committedNanos when {@code revision} was committed
   * @param entryId the latest entry that the leader has applied
   * @param keptDigests in a complete update, the {@link SliceBuckets} that stay as in the hello
   * @param changedDigests the new digest of each bucket that this message changes
   */
  record Update(
      long term,
      long sessionId,
      boolean complete,
      List<SliceItem> upserts,
      List<String> removedKeys,
      List<ServerInfo> servers,
      List<String> removedServers,
      long directoryDigest,
      @Nullable TokenUpdate tokens,
      @Nullable ProgramTable programs,
      boolean hasMoreParts,
      long tokenEditCount,
      long revision,
      long committedNanos,
      @Nullable EntryId entryId,
      Map<Integer, Long> keptDigests,
      Map<Integer, Long> changedDigests)
      implements AgentMessage {}

  /** Precedes a session's first update, follows a change, and answers a hello that is refused. */
  record FeatureLevel(int level, long historyId) implements AgentMessage {}

  /** The sender's policy, which the receiver adds to its own. */
  record Trust(TrustPolicy policy) implements AgentMessage {}

  record Response(long requestId, Result result) implements AgentMessage {}

  /** The sender has started and found no leader. */
  record DirectoryRequest(long tokenDigest) implements AgentMessage {}

  /**
   * The servers and tokens that the sender has last heard of, and the version of the tokens.
   *
   * @param tokensByHash empty, except in a file of a release before 0.4.0
   * @param tokens null in such a file
   */
  record Directory(
      List<ServerInfo> servers,
      Map<String, Token> tokensByHash,
      long term,
      long tokenEditCount,
      @Nullable TokenUpdate tokens)
      implements AgentMessage {}

  /** The leader asks for a status, because a peer suspects the receiver. */
  record Probe() implements AgentMessage {}

  /** Opens a session, or keeps it from being idle. It has no answer. */
  record KeepAlive() implements AgentMessage {}

  /** {@code sentNanos} is the sender's monotonic clock if it measures the link. */
  record Ping(@Nullable Long sentNanos) implements AgentMessage {}

  /** Repeats the ping's time, and counts the sender's retransmissions in this session. */
  record Pong(@Nullable Long sentNanos, long retransmissionCount) implements AgentMessage {}

  record RunJob(Job job) implements AgentMessage {}
}
