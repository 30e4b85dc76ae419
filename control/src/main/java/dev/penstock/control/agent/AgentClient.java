package dev.penstock.control.agent;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.AuditRecord;
import dev.penstock.control.api.BackupClient;
import dev.penstock.control.api.CandidateFlows;
import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.ClusterView;
import dev.penstock.control.api.ControlClient;
import dev.penstock.control.api.ControlException;
import dev.penstock.control.api.EmitterHold;
import dev.penstock.control.api.GraphView;
import dev.penstock.control.api.HistoryFilter;
import dev.penstock.control.api.IdPeriod;
import dev.penstock.control.api.IngestorLocation;
import dev.penstock.control.api.JobClient;
import dev.penstock.control.api.NodeFlows;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.control.api.ServerInfo;
import dev.penstock.control.api.Token;
import dev.penstock.control.protocol.Call;
import dev.penstock.control.protocol.Hashes;
import dev.penstock.control.protocol.Result;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.graph.Operation;
import dev.penstock.runtime.EventLoop;
import dev.penstock.slice.SliceItem;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The {@link ControlClient} of one agent. Thread-safe: it passes each call to the event loop. */
public final class AgentClient implements ControlClient {
  private static final long HAND_OVER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(8);

  private final EventLoop loop;
  private final CallDispatcher dispatcher;
  private final ServerDirectory directory;
  private final TokenCache tokens;
  private final BooleanSupplier readiness;
  private final ReadinessProbe probe;
  private volatile boolean isStopping;

  public AgentClient(
      EventLoop loop,
      CallDispatcher dispatcher,
      ServerDirectory directory,
      TokenCache tokens,
      BooleanSupplier readiness,
      ReadinessProbe probe) {
    this.loop = loop;
    this.dispatcher = dispatcher;
    this.directory = directory;
    this.tokens = tokens;
    this.readiness = readiness;
    this.probe = probe;
  }

  @Override
  public CompletableFuture<ChangeView> submitChange(ChangeRequest request) {
    return sendCall(
        new Call.SubmitChange(request), Result.Changes.class, r -> r.changes().getFirst());
  }

  @Override
  public CompletableFuture<ChangeView> getChange(String changeId) {
    return sendCall(
        new Call.GetChange(changeId), Result.Changes.class, r -> r.changes().getFirst());
  }

  @Override
  public CompletableFuture<List<ChangeView>> getHistory(long beforeRevision, int limit) {
    return sendCall(
        new Call.GetHistory(beforeRevision, limit), Result.Changes.class, Result.Changes::changes);
  }

  @Override
  public CompletableFuture<List<ChangeView>> searchHistory(
      long beforeRevision, int limit, HistoryFilter filter) {
    return sendCall(
        new Call.SearchHistory(beforeRevision, limit, filter),
        Result.Changes.class,
        Result.Changes::changes);
  }

  @Override
  public CompletableFuture<GraphView> getGraph(@Nullable Long revision) {
    return sendCall(
        new Call.GetGraph(revision), Result.Definitions.class, Result.Definitions::graph);
  }

  @Override
  public CompletableFuture<NodePlacement> getNode(String nodeId) {
    return sendCall(new Call.GetNodes(nodeId), Result.Nodes.class, r -> r.nodes().getFirst());
  }

  @Override
  public CompletableFuture<List<NodePlacement>> listNodes() {
    return sendCall(new Call.GetNodes(null), Result.Nodes.class, Result.Nodes::nodes);
  }

  @Override
  public CompletableFuture<NodeFlows> getNodeFlows(String nodeId, NodeKind... preferredKinds) {
    return sendCall(
        new Call.GetNodeFlows(nodeId, false, 0, List.of(preferredKinds)),
        Result.Flows.class,
        Result.Flows::flows);
  }

  @Override
  public CompletableFuture<EmitterHold> holdEmitter(String nodeId) {
    return sendCall(
        new Call.GetNodeFlows(nodeId, true, 0, List.of(NodeKind.EMITTER)),
        Result.Flows.class,
        result -> new EmitterHold(result.holdId(), result.flows()));
  }

  @Override
  public CompletableFuture<Void> releaseEmitter(EmitterHold hold) {
    Call call =
        new Call.GetNodeFlows(hold.flows().node().nodeId(), false, hold.holdId(), List.of());
    return sendCall(call, Result.Flows.class, r -> r).thenRun(() -> {});
  }

  @Override
  public CompletableFuture<List<FlowNode>> getDownstreamFlows(String nodeId, long ingestorKey) {
    return sendCall(
        new Call.GetDownstreamFlows(nodeId, ingestorKey),
        Result.Versions.class,
        Result.Versions::nodes);
  }

  @Override
  public CompletableFuture<List<IdPeriod>> getIdPeriods(List<Long> nodeKeys, long fromRevision) {
    return sendCall(
        new Call.GetIdPeriods(nodeKeys, fromRevision),
        Result.IdPeriods.class,
        Result.IdPeriods::periods);
  }

  @Override
  public CompletableFuture<CandidateFlows> planFlows(List<Operation> operations) {
    return sendCall(
        new Call.PlanFlows(operations), Result.Candidate.class, Result.Candidate::flows);
  }

  @Override
  public CompletableFuture<SliceItem.Location> locateDeadLetters(String nodeId) {
    return sendCall(
        new Call.LocateDeadLetters(nodeId, false),
        Result.LogLocation.class,
        Result.LogLocation::location);
  }

  @Override
  public CompletableFuture<SliceItem.Location> locateDeadLetterLog(String nodeId) {
    return sendCall(
        new Call.LocateDeadLetters(nodeId, true),
        Result.LogLocation.class,
        Result.LogLocation::location);
  }

  @Override
  public CompletableFuture<IngestorLocation> locateIngestor(String nodeId) {
    return sendCall(
        new Call.LocateIngestor(nodeId), Result.Ingestor.class, Result.Ingestor::location);
  }

  @Override
  public CompletableFuture<ClusterView> getCluster() {
    return sendCall(new Call.GetCluster(), Result.Cluster.class, Result.Cluster::cluster);
  }

  @Override
  public CompletableFuture<Void> runCommand(String author, AdminCommand command) {
    return this.<Result.Done, Result.Done>sendCall(
            () -> new Call.RunCommand(loop.getRandom().nextLong(), author, command),
            Result.Done.class,
            done -> done)
        .thenRun(() -> {});
  }

  @Override
  public CompletableFuture<Void> runCommandOnce(
      String requestId, String author, AdminCommand command) {
    return sendCall(
            new Call.RunCommand(computeCommandId(requestId, author), author, command),
            Result.Done.class,
            done -> done)
        .thenRun(() -> {});
  }

  /**
   * The leader confirms a known id before it validates the command, and no token has an empty name.
   * So this changes nothing, and works at every feature level.
   */
  @Override
  public CompletableFuture<Boolean> hasCommand(String requestId, String author) {
    return runCommandOnce(requestId, author, new AdminCommand.RevokeToken(""))
        .thenApply(_ -> true)
        .exceptionallyCompose(failure ->
            failure.getCause() instanceof ControlException e
                    && e.getCode() == ControlException.Code.NOT_FOUND
                ? CompletableFuture.completedFuture(false)
                : CompletableFuture.failedFuture(failure));
  }

  @Override
  public CompletableFuture<List<AuditRecord>> getAuditRecords(int limit) {
    return sendCall(
        new Call.GetAuditRecords(limit), Result.AuditRecords.class, Result.AuditRecords::records);
  }

  @Override
  public CompletableFuture<List<Token>> listTokens() {
    return sendCall(new Call.ListTokens(), Result.Tokens.class, Result.Tokens::tokens);
  }

  @Override
  public CompletableFuture<List<String>> listUsedTables() {
    return sendCall(new Call.ListUsedTables(), Result.UsedTables.class, Result.UsedTables::hashes);
  }

  @Override
  public @Nullable Token authenticate(String secret) {
    return tokens.authenticate(secret);
  }

  @Override
  public @Nullable ServerInfo findServer(String name) {
    return directory.findServer(name);
  }

  @Override
  public List<ServerInfo> listServers() {
    return directory.listServers();
  }

  @Override
  public JobClient getJobs() {
    return new AgentJobClient(this);
  }

  @Override
  public BackupClient getBackups() {
    return new AgentBackupClient(this);
  }

  @Override
  public boolean isReady() {
    return readiness.getAsBoolean();
  }

  @Override
  public CompletableFuture<Optional<String>> checkReadiness() {
    if (isStopping || !isReady()) {
      return CompletableFuture.completedFuture(
          Optional.of(
              isStopping
                  ? "This server is stopping"
                  : "This server has not yet joined the cluster"));
    }
    CompletableFuture<Optional<String>> failure = new CompletableFuture<>();
    loop.execute(() -> probe.checkReadiness(failure::complete));
    return failure;
  }

  @Override
  public @Nullable String getLeader() {
    return dispatcher.getLeader();
  }

  @Override
  public CompletableFuture<Void> handOver() {
    isStopping = true;
    CompletableFuture<Boolean> finished = new CompletableFuture<>();
    loop.execute(() -> {
      loop.schedule(HAND_OVER_TIMEOUT_NANOS, () -> finished.complete(true));
      dispatcher.startCall(new Call.HandOver(), _ -> finished.complete(true));
    });
    return finished.thenRun(() -> {});
  }

  <R extends Result, T> CompletableFuture<T> sendCall(
      Call call, Class<R> resultType, Function<R, T> getValue) {
    return sendCall(() -> call, resultType, getValue);
  }

  /** Runs {@code createCall} on the event loop. */
  private <R extends Result, T> CompletableFuture<T> sendCall(
      Supplier<Call> createCall, Class<R> resultType, Function<R, T> getValue) {
    CompletableFuture<T> future = new CompletableFuture<>();
    Consumer<Result> callback =
        result -> {
          if (result instanceof Result.Failure failure) {
            future.completeExceptionally(new ControlException(failure.code(), failure.detail()));
          } else {
            future.complete(getValue.apply(resultType.cast(result)));
          }
        };
    loop.execute(() -> dispatcher.startCall(createCall.get(), callback));
    return future;
  }

  static long computeCommandId(String requestId, String author) {
    return Hashes.computeFingerprint((author + "\n" + requestId).getBytes(StandardCharsets.UTF_8));
  }
}
