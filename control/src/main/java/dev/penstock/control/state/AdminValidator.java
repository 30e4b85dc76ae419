package dev.penstock.control.state;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.ControlException;
import dev.penstock.control.api.Token;
import dev.penstock.control.protocol.Result;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The preconditions of operator commands, checked before the proposal and again when applying. */
public final class AdminValidator {
  private static final int MAX_TOKEN_COUNT = 10_000;
  private static final Pattern TOKEN_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.@-]{0,63}");

  private AdminValidator() {}

  /** Returns why {@code command} cannot run in {@code state}, or null if it can. */
  public static Result.@Nullable Failure findFailure(ControlState state, AdminCommand command) {
    return switch (command) {
      case AdminCommand.DrainServer drain -> checkDataServer(state, drain.server());
      case AdminCommand.DeclareServerLost lost -> checkDown(state, lost.server());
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
      case AdminCommand.CreateToken creation -> checkToken(state, creation.token().name());
      case AdminCommand.RevokeToken(String name) when name.equals(Token.BOOTSTRAP.name()) ->
          new Result.Failure(
              ControlException.Code.INVALID,
              "The token 'admin' comes from each server's file admin.token; to revoke it, replace that file and restart the servers one at a time");
      case AdminCommand.RevokeToken(String name) ->
          state.access.hasToken(name) ? null : createNotFound("Unknown token: name=" + name);
    };
  }

  private static Result.@Nullable Failure checkDataServer(ControlState state, String name) {
    ServerRecord server = state.findServer(name);
    return server == null || !server.info().data()
        ? createNotFound("Unknown data server: name=" + name)
        : null;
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

  private static Result.@Nullable Failure checkToken(ControlState state, String name) {
    if (!TOKEN_NAME.matcher(name).matches()) {
      return new Result.Failure(
          ControlException.Code.INVALID, "A token's name must match " + TOKEN_NAME);
    }
    if (name.equals(Token.BOOTSTRAP.name()) || state.access.hasToken(name)) {
      return createConflict("The token already exists: name=" + name);
    }
    return state.access.getTokensByHash().size() >= MAX_TOKEN_COUNT
        ? createConflict("Too many tokens: limit=" + MAX_TOKEN_COUNT)
        : null;
  }

  private static Result.Failure createConflict(String detail) {
    return new Result.Failure(ControlException.Code.CONFLICT, detail);
  }

  private static Result.Failure createNotFound(String detail) {
    return new Result.Failure(ControlException.Code.NOT_FOUND, detail);
  }
}
