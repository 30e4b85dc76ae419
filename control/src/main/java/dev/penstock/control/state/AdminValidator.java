package dev.penstock.control.state;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.ControlException;
import dev.penstock.control.api.TrustPolicy;
import dev.penstock.control.protocol.Result;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The preconditions of operator commands, checked before the proposal and again when applying. */
public final class AdminValidator {
  private static final int MAX_AUTHORITY_COUNT = 1000;
  private static final int MAX_REVOCATION_COUNT = 100_000;

  private AdminValidator() {}

  /** Returns why {@code command} cannot run in {@code state}, or null if it can. */
  public static Result.@Nullable Failure findFailure(ControlState state, AdminCommand command) {
    return switch (command) {
      case AdminCommand.DrainServer drain -> checkDataServer(state, drain.server());
      case AdminCommand.DeclareServerLost lost ->
          isOnlyControlServer(state, lost.server()) ? null : checkDown(state, lost.server());
      case AdminCommand.DecommissionServer removal -> checkRemoval(state, removal.server());
      case AdminCommand.MovePrimary move -> checkMove(state, move);
      case AdminCommand.Rebalance _, AdminCommand.RecordAction _, AdminCommand.RecordRefusal _ ->
          null;
      case AdminCommand.FinalizeUpgrade _ -> FeatureLevels.findFinalizationFailure(state);
      case AdminCommand.EmitterCommand repair -> RepairValidator.findFailure(state, repair);
      case AdminCommand.ForceActivation(long revision) ->
          state.findPendingChange(revision) == null
              ? createConflict("No change waits for activation at revision=" + revision)
              : null;
      case AdminCommand.AbandonSource(String nodeId) ->
          state.removedSources.findByNodeId(nodeId).isEmpty()
              ? createConflict("No removed source is unfinished: nodeId=" + nodeId)
              : null;
      case AdminCommand.ExtendTrust(TrustPolicy addition) ->
          checkTrust(state.access.getTrust().merge(addition));
      case AdminCommand.TokenCommand edit ->
          TokenCommands.findFailure(state.access.getTokens(), edit);
    };
  }

  private static Result.@Nullable Failure checkDataServer(ControlState state, String name) {
    ServerRecord server = state.findServer(name);
    return server == null || !server.info().data()
        ? createNotFound("Unknown data server: name=" + name)
        : null;
  }

  /** No command could be committed while that server is stopped. */
  private static boolean isOnlyControlServer(ControlState state, String name) {
    return state.getServers().stream()
            .map(ServerRecord::info)
            .filter(info -> info.control())
            .map(info -> info.name())
            .toList()
            .equals(List.of(name))
        && state.getServer(name).info().data();
  }

  private static Result.@Nullable Failure checkDown(ControlState state, String name) {
    ServerRecord server = state.findServer(name);
    if (server == null) {
      return createNotFound("Unknown server: name=" + name);
    }
    return server.up() ? createConflict("Server " + name + " is up; stop it first") : null;
  }

  private static Result.@Nullable Failure checkRemoval(ControlState state, String name) {
    int primaryCount = state.assignments.getIdsByPrimary(name).size();
    int replicaCount = state.assignments.getIdsByMember(name).size();
    if (primaryCount + replicaCount > 0) {
      return createConflict(
          "Server %s has primaryCount=%d, replicaCount=%d; drain it or declare it lost first"
              .formatted(name, primaryCount, replicaCount));
    }
    return checkDown(state, name);
  }

  private static Result.@Nullable Failure checkMove(
      ControlState state, AdminCommand.MovePrimary move) {
    NodeRecord node = state.findNode(move.nodeId());
    if (node == null || move.instanceIndex() < 0 || move.instanceIndex() >= node.instanceCount()) {
      return createNotFound(
          "Unknown instance: nodeId=" + move.nodeId() + ", instanceIndex=" + move.instanceIndex());
    }
    String pin = node.definition().server();
    return pin == null
        ? checkDataServer(state, move.server())
        : createConflict("Node " + move.nodeId() + " has server=" + pin + "; edit that property");
  }

  private static Result.@Nullable Failure checkTrust(TrustPolicy policy) {
    return policy.authorities().size() > MAX_AUTHORITY_COUNT
            || policy.revokedFingerprints().size() > MAX_REVOCATION_COUNT
        ? createConflict(
            "Too many certificates: maxAuthorityCount=%d, maxRevocationCount=%d"
                .formatted(MAX_AUTHORITY_COUNT, MAX_REVOCATION_COUNT))
        : null;
  }

  private static Result.Failure createConflict(String detail) {
    return new Result.Failure(ControlException.Code.CONFLICT, detail);
  }

  private static Result.Failure createNotFound(String detail) {
    return new Result.Failure(ControlException.Code.NOT_FOUND, detail);
  }
}
