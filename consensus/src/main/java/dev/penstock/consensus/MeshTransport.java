package dev.penstock.consensus;

import dev.penstock.consensus.RaftMessage.Procedure;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries Ratis's calls over the server mesh, and lets through only those that {@link Admission}
 * allows. Thread-safe.
 */
final class MeshTransport implements ServerFactory, RaftServerRpc {
  private record Member(RaftServer server, Admission admission) {}

  private static final long STALL_POLL_MILLIS = 100;
  private static final Logger LOG = LoggerFactory.getLogger(MeshTransport.class);

  private final RpcChannel channel;
  private final RaftFiles files;
  private final Map<RaftPeerId, LogAppender> appenders = new ConcurrentHashMap<>();
  private final Map<RaftPeerId, Long> lastReplyNanos = new ConcurrentHashMap<>();
  private volatile @Nullable Member member;
  private volatile boolean isDiskStalled;
  private volatile long stallToleranceNanos;
  private volatile long lastLeaderCallNanos = System.nanoTime() - TimeUnit.DAYS.toNanos(1);

  /** Creates the transport, on the event loop. It refuses every call until it is opened. */
  MeshTransport(EventLoop loop, Network network, List<String> members, RaftFiles files) {
    this.files = files;
    this.channel = new RpcChannel(loop, network, members, this::handleCall);
  }

  RpcChannel getChannel() {
    return channel;
  }

  /**
   * Lets the leader or a follower be silent for this much longer than Ratis's fixed timeouts allow.
   * Neither votes nor commits depend on it.
   */
  void setStallTolerance(long toleranceNanos) {
    stallToleranceNanos = toleranceNanos;
  }

  /** Ends the stall tolerance for a leader that is known to be gone. */
  void forgetLeader() {
    lastLeaderCallNanos = System.nanoTime() - TimeUnit.DAYS.toNanos(1);
  }

  /** A leader with a stalled disk sends no heartbeats, so that its followers elect another. */
  void setDiskStalled(boolean newIsDiskStalled) {
    if (newIsDiskStalled && !isDiskStalled) {
      LOG.error("The Raft log's disk is stalled; sending no heartbeats until it resumes");
    }
    isDiskStalled = newIsDiskStalled;
  }

  void wakeUpAppenders() {
    appenders.values().forEach(LogAppender::notifyLogAppender);
  }

  void open(RaftServer server, Admission admission) {
    member = new Member(server, admission);
  }

  /** Refuses every call until the next {@link #open}. */
  void suspend() {
    member = null;
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    if (request.getPreVote() && System.nanoTime() - lastLeaderCallNanos < stallToleranceNanos) {
      throw new IOException(
          "The leader may only be stalled: stallToleranceNanos=" + stallToleranceNanos);
    }
    checkAdmitted(
        getMember().admission.mayRequestVotes(request.getCandidateTerm(), request.getPreVote()));
    files.syncLogDirectory();
    return RequestVoteReplyProto.parseFrom(
        call(request.getServerRequest(), Procedure.REQUEST_VOTE, request));
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    checkAdmitted(!getMember().admission.isStopping());
    if (isDiskStalled) {
      throw new IOException("The leader's disk is stalled");
    }
    LogAppender appender =
        appenders.get(RaftPeerId.valueOf(request.getServerRequest().getReplyId()));
    CompletableFuture<byte[]> result =
        channel.callAsync(
            request.getServerRequest().getReplyId().toStringUtf8(),
            Procedure.APPEND_ENTRIES,
            request.toByteArray());
    if (appender != null) {
      tolerateStall(appender.getFollower(), result);
    }
    AppendEntriesReplyProto reply =
        AppendEntriesReplyProto.parseFrom(RpcChannel.awaitResult(result));
    lastReplyNanos.put(
        RaftPeerId.valueOf(request.getServerRequest().getReplyId()), System.nanoTime());
    if (appender != null
        && reply.getResult() == AppendEntriesReplyProto.AppendResult.INCONSISTENCY
        && reply.getNextIndex() <= appender.getFollower().getMatchIndex()
        && appender.isRunning()) {
      // The follower has lost entries. Ratis never lowers a match index; a new appender has none.
      appender.getLeaderState().restart(appender);
      throw new IOException("Follower has lost entries: nextIndex=" + reply.getNextIndex());
    }
    return reply;
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    try {
      return InstallSnapshotReplyProto.parseFrom(
          call(request.getServerRequest(), Procedure.INSTALL_SNAPSHOT, request));
    } catch (IOException e) {
      // Ratis retries a failed installation without a backoff.
      LockSupport.parkNanos(RatisSettings.RETRY_BACKOFF.toNanos());
      throw e;
    }
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    return StartLeaderElectionReplyProto.parseFrom(
        call(request.getServerRequest(), Procedure.START_ELECTION, request));
  }

  @Override
  public LogAppender newLogAppender(
      RaftServer.Division division, LeaderState state, FollowerInfo follower) {
    LogAppender appender = LogAppender.newLogAppenderDefault(division, state, follower);
    lastReplyNanos.put(follower.getId(), System.nanoTime());
    appenders.put(follower.getId(), appender);
    return appender;
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer server) {
    return this;
  }

  @Override
  public RpcType getRpcType() {
    return new MeshRpcType();
  }

  @Override
  public InetSocketAddress getInetSocketAddress() {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  }

  // The mesh owns the addresses and the connections, so the next four methods have no work.

  @Override
  public void start() {}

  @Override
  public void close() {}

  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {}

  @Override
  public void handleException(RaftPeerId peer, Exception exception, boolean reconnect) {}

  /** Keeps Ratis from stepping down while {@code result} is late by less than the tolerance. */
  private void tolerateStall(FollowerInfo follower, CompletableFuture<byte[]> result)
      throws IOException {
    long replyNanos = Objects.requireNonNull(lastReplyNanos.get(follower.getId()));
    while (System.nanoTime() - replyNanos < stallToleranceNanos
        && !RpcChannel.awaitResult(
            result
                .handle((_, _) -> true)
                .completeOnTimeout(false, STALL_POLL_MILLIS, TimeUnit.MILLISECONDS))) {
      follower.updateLastRpcResponseTime();
    }
  }

  private byte[] call(RaftRpcRequestProto header, Procedure procedure, MessageLite request)
      throws IOException {
    return channel.call(header.getReplyId().toStringUtf8(), procedure, request.toByteArray());
  }

  private byte[] handleCall(String peer, Procedure procedure, byte[] payload) throws IOException {
    RaftServer server = getMember().server;
    Admission admission = getMember().admission;
    return switch (procedure) {
      case SURVEY -> admission.answerSurvey(peer, payload);
      case CONFIRM_TERM -> {
        checkAdmitted(admission.isCurrentTerm(peer, ByteBuffer.wrap(payload).getLong()));
        yield new byte[0];
      }
      case REQUEST_VOTE -> {
        RequestVoteRequestProto request = RequestVoteRequestProto.parseFrom(payload);
        LogPosition log = LogPosition.of(request.getCandidateLastEntry());
        checkAdmitted(
            admission.mayVoteFor(peer, request.getCandidateTerm(), request.getPreVote(), log));
        RequestVoteReplyProto reply = server.requestVote(request);
        files.syncLogDirectory();
        yield reply.toByteArray();
      }
      case APPEND_ENTRIES -> {
        AppendEntriesRequestProto request = AppendEntriesRequestProto.parseFrom(payload);
        checkAdmitted(admission.mayFollow(peer, request.getLeaderTerm()));
        AppendEntriesReplyProto reply = server.appendEntries(request);
        if (reply.getTerm() == request.getLeaderTerm()) {
          lastLeaderCallNanos = System.nanoTime();
        }
        yield reply.toByteArray();
      }
      case INSTALL_SNAPSHOT -> {
        InstallSnapshotRequestProto request = InstallSnapshotRequestProto.parseFrom(payload);
        checkAdmitted(admission.mayFollow(peer, request.getLeaderTerm()));
        if (holdsSnapshotEntries(server.getDivision(RaftMember.GROUP_ID), request)) {
          yield createAlreadyInstalledReply(request).toByteArray();
        }
        InstallSnapshotReplyProto reply = server.installSnapshot(request);
        files.syncSnapshotDirectory();
        files.syncLogDirectory();
        yield reply.toByteArray();
      }
      case START_ELECTION -> {
        checkAdmitted(admission.isCaughtUp());
        yield server
            .startLeaderElection(StartLeaderElectionRequestProto.parseFrom(payload))
            .toByteArray();
      }
    };
  }

  /**
   * A restarted appender sends the leader's snapshot even if the follower's log is longer. Ratis
   * would install it, keep that log, and then fail to append.
   */
  private static boolean holdsSnapshotEntries(
      RaftServer.Division division, InstallSnapshotRequestProto request) {
    return division.getInfo().getCurrentTerm() == request.getLeaderTerm()
        && division
            .getRaftLog()
            .contains(TermIndex.valueOf(request.getSnapshotChunk().getTermIndex()));
  }

  private static InstallSnapshotReplyProto createAlreadyInstalledReply(
      InstallSnapshotRequestProto request) {
    RaftRpcRequestProto header = request.getServerRequest();
    return InstallSnapshotReplyProto.newBuilder()
        .setServerReply(
            RaftRpcReplyProto.newBuilder()
                .setRequestorId(header.getRequestorId())
                .setReplyId(header.getReplyId())
                .setRaftGroupId(header.getRaftGroupId())
                .setSuccess(true))
        .setTerm(request.getLeaderTerm())
        .setResult(InstallSnapshotResult.ALREADY_INSTALLED)
        .build();
  }

  private Member getMember() throws IOException {
    Member current = member;
    if (current == null) {
      throw new IOException("The control server is starting, or its disk is full");
    }
    return current;
  }

  private static void checkAdmitted(boolean admitted) throws IOException {
    if (!admitted) {
      throw new IOException("Refused by the admission rule for restarted control servers");
    }
  }
}
