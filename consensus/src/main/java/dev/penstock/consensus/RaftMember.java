package dev.penstock.consensus;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.ProtoUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running Ratis server. Its methods may block, so they run off the event loop. */
record RaftMember(RaftServer server, RaftServer.Division division) implements Admission.LocalState {
  static final RaftGroupId GROUP_ID = RaftGroupId.valueOf(new UUID(0, 1));
  private static final ClientId CLIENT_ID = ClientId.randomId();
  private static final long TRANSFER_TIMEOUT_MILLIS = 2_000;
  private static final Logger LOG = LoggerFactory.getLogger(RaftMember.class);

  /**
   * Starts Ratis. If entries are missing from its files, sets them aside and starts with none. Any
   * other failure, such as a full disk, leaves them in place.
   */
  static RaftMember start(
      String name,
      RatisConsensus.Options options,
      MeshTransport transport,
      RaftFiles files,
      Supplier<StateMachineAdapter> adapters)
      throws IOException {
    Path directory = options.directory();
    boolean isSoleMember = options.members().size() == 1;
    if (isSoleMember && !options.bootstrap() && !Files.isDirectory(directory)) {
      throw new IOException("No control state in " + directory + ": " + Admission.NO_STATE_ADVICE);
    }
    try {
      return startServer(name, options, transport, files, adapters.get());
    } catch (DamagedStateException e) {
      if (isSoleMember) {
        throw e;
      }
      Path target = Path.of(directory + ".unreadable-" + System.currentTimeMillis());
      LOG.error("Moving unreadable control state to {} and recovering from peers", target, e);
      Files.move(directory, target);
      return startServer(name, options, transport, files, adapters.get());
    }
  }

  private static RaftMember startServer(
      String name,
      RatisConsensus.Options options,
      MeshTransport transport,
      RaftFiles files,
      StateMachineAdapter adapter)
      throws IOException {
    files.recoverFiles();
    Parameters parameters = new Parameters();
    parameters.put(new MeshRpcType().name(), transport, MeshTransport.class);
    List<RaftPeer> peers =
        options.members().stream().map(id -> RaftPeer.newBuilder().setId(id).build()).toList();
    RaftServer server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(name))
            .setGroup(RaftGroup.valueOf(GROUP_ID, peers))
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setProperties(
                RatisSettings.createProperties(options.directory(), options.snapshotInterval()))
            .setParameters(parameters)
            .setStateMachine(adapter)
            .build();
    try {
      server.start();
      files.syncAll();
      RaftMember member = new RaftMember(server, server.getDivision(GROUP_ID));
      adapter.restoreSnapshot();
      return member;
    } catch (IOException | RuntimeException e) {
      server.close();
      throw e;
    }
  }

  @Override
  public long getTerm() {
    return division.getInfo().getCurrentTerm();
  }

  @Override
  public LogPosition getLog() {
    return LogPosition.of(division);
  }

  /** Waits for at most a second until the whole log is synced. */
  void waitUntilSynced() {
    long startNanos = System.nanoTime();
    while (division.getRaftLog().getFlushIndex() < getLog().index()
        && System.nanoTime() - startNanos < TimeUnit.SECONDS.toNanos(1)) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
    }
  }

  /** Returns the sorted member names that the log records. */
  List<String> getMemberNames() {
    return division.getRaftConf().getCurrentPeers().stream()
        .map(peer -> peer.getId().toString())
        .sorted()
        .toList();
  }

  /** Appends the chunks of one command, and completes with whether the command was applied. */
  CompletableFuture<Boolean> submitChunks(List<Chunk> chunks) {
    List<CompletableFuture<RaftClientReply>> replies = new ArrayList<>();
    for (Chunk chunk : chunks) {
      replies.add(submitWrite(UnsafeByteOperations.unsafeWrap(Chunk.CODEC.encode(chunk))));
    }
    return replies
        .getLast()
        .handle((reply, failure) ->
            failure == null
                && reply.isSuccess()
                && StateMachineAdapter.APPLIED.equals(reply.getMessage()));
  }

  /** Submits to the division, because the server's thread pool would reorder requests. */
  private CompletableFuture<RaftClientReply> submitWrite(ByteString content) {
    try {
      return ((RaftClientAsynchronousProtocol) division)
          .submitClientRequestAsync(
              RaftClientRequest.newBuilder()
                  .setClientId(CLIENT_ID)
                  .setServerId(server.getId())
                  .setGroupId(GROUP_ID)
                  .setCallId(CallId.getAndIncrement())
                  .setType(RaftClientRequest.writeRequestType())
                  .setMessage(Message.valueOf(content))
                  .build());
    } catch (IOException | RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Transfers leadership to the most advanced follower, and returns when that has ended. */
  boolean transferLeadership() throws IOException {
    var followers = division.getInfo().getRoleInfoProto().getLeaderInfo().getFollowerInfoList();
    for (var follower :
        followers.stream()
            .sorted(Comparator.comparingLong(info -> info.getLastRpcElapsedTimeMs()))
            .toList()) {
      RaftPeerId target = RaftPeerId.valueOf(follower.getId().getId());
      long callId = CallId.getAndIncrement();
      TransferLeadershipRequest request =
          new TransferLeadershipRequest(
              CLIENT_ID, server.getId(), GROUP_ID, callId, target, TRANSFER_TIMEOUT_MILLIS);
      if (server.transferLeadership(request).isSuccess()) {
        return true;
      }
    }
    return false;
  }

  /** Starts an election at once, as if {@code leader} had handed over to this member. */
  boolean startElection(String leader) throws IOException {
    LogPosition last = LogPosition.of(division);
    return server
        .startLeaderElection(
            StartLeaderElectionRequestProto.newBuilder()
                .setServerRequest(
                    RaftRpcRequestProto.newBuilder()
                        .setRequestorId(RaftPeerId.valueOf(leader).toByteString())
                        .setReplyId(server.getId().toByteString())
                        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(GROUP_ID)))
                .setLeaderLastEntry(
                    TermIndexProto.newBuilder().setTerm(last.term()).setIndex(last.index()))
                .build())
        .getServerReply()
        .getSuccess();
  }
}
