package dev.penstock.control.state;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.ControlException;
import dev.penstock.control.api.Token;
import dev.penstock.control.protocol.Result;
import dev.penstock.control.protocol.TokenEdit;
import dev.penstock.control.protocol.TokenSet;
import dev.penstock.core.data.FieldBinding;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The preconditions and effects of the commands on tokens. */
final class TokenCommands {
  private static final int MAX_TOKEN_COUNT = 100_000;

  /** All tokens must fit one message to a new server. */
  private static final int MAX_TOTAL_BYTES = 32 << 20;

  private static final Pattern TOKEN_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.@-]{0,63}");

  private TokenCommands() {}

  static Result.@Nullable Failure findFailure(TokenSet tokens, AdminCommand.TokenCommand command) {
    return switch (command) {
      case AdminCommand.CreateToken creation -> checkCreation(tokens, List.of(creation.token()));
      case AdminCommand.CreateBoundTokens creation ->
          checkCreation(tokens, creation.values().stream().map(creation::createToken).toList());
      case AdminCommand.RevokeToken(String name) -> checkRevocation(tokens, List.of(name));
      case AdminCommand.RevokeTokens(List<String> names) -> checkRevocation(tokens, names);
      case AdminCommand.SetAdminSecrets(List<String> hashes) ->
          hashes.stream()
                  .map(tokens::findToken)
                  .allMatch(token -> token == null || token.equals(Token.BOOTSTRAP))
              ? null
              : new Result.Failure(
                  ControlException.Code.CONFLICT, "Another token has one of these secrets");
    };
  }

  /** Returns the text of the audit record. */
  static String runCommand(
      AccessTable access, StateDelta delta, AdminCommand.TokenCommand command) {
    List<TokenEdit> edits = new ArrayList<>();
    String action =
        switch (command) {
          case AdminCommand.CreateToken(Token token, String secretHash) -> {
            edits.add(new TokenEdit(secretHash, token));
            yield "create token " + token.name() + describeRights(token);
          }
          case AdminCommand.CreateBoundTokens creation -> {
            for (int index = 0; index < creation.values().size(); index++) {
              Token token = creation.createToken(creation.values().get(index));
              edits.add(new TokenEdit(creation.secretHashes().get(index), token));
            }
            Token first = creation.createToken(creation.values().getFirst());
            yield "create %d tokens, the first %s%s"
                .formatted(edits.size(), first.name(), describeRights(first));
          }
          case AdminCommand.SetAdminSecrets(List<String> hashes) -> {
            edits.addAll(listRemovals(access.getTokens(), List.of(Token.BOOTSTRAP.name())));
            hashes.forEach(hash -> edits.add(new TokenEdit(hash, Token.BOOTSTRAP)));
            yield "set the administrator token's secrets: count=" + hashes.size();
          }
          case AdminCommand.RevokeToken(String name) -> {
            edits.addAll(listRemovals(access.getTokens(), List.of(name)));
            yield "revoke token " + name;
          }
          case AdminCommand.RevokeTokens(List<String> names) -> {
            edits.addAll(listRemovals(access.getTokens(), names));
            yield "revoke %d tokens of a list that starts with %s"
                .formatted(edits.size(), names.getFirst());
          }
        };
    access.editTokens(edits);
    edits.forEach(edit -> delta.tokenHashes().add(edit.secretHash()));
    return action;
  }

  private static List<TokenEdit> listRemovals(TokenSet tokens, List<String> names) {
    return tokens.findByNames(names).keySet().stream()
        .map(hash -> new TokenEdit(hash, null))
        .toList();
  }

  private static String describeRights(Token token) {
    FieldBinding binding = token.binding();
    return " as "
        + token.role()
        + " for "
        + token.scopes()
        + (binding == null ? "" : " with " + binding.field() + "=" + binding.value())
        + (token.expiresNanos() == 0
            ? ""
            : " until " + Instant.ofEpochSecond(0, token.expiresNanos()));
  }

  private static Result.@Nullable Failure checkCreation(TokenSet tokens, List<Token> added) {
    Set<String> names = new HashSet<>();
    long sizeBytes = tokens.computeSizeBytes();
    for (Token token : added) {
      if (!TOKEN_NAME.matcher(token.name()).matches()) {
        return new Result.Failure(
            ControlException.Code.INVALID,
            "A token's name must match " + TOKEN_NAME + ": name=" + token.name());
      }
      if (!names.add(token.name()) || token.name().equals(Token.BOOTSTRAP.name())) {
        return createNameConflict(token);
      }
      sizeBytes += TokenSet.computeEntryBytes(token);
      if (tokens.count() + names.size() > MAX_TOKEN_COUNT || sizeBytes > MAX_TOTAL_BYTES) {
        return new Result.Failure(
            ControlException.Code.CONFLICT,
            "Too many tokens: limit=%d, maxTotalBytes=%d"
                .formatted(MAX_TOKEN_COUNT, MAX_TOTAL_BYTES));
      }
    }
    return tokens.findByNames(names).values().stream()
        .min(Comparator.comparing(Token::name))
        .map(TokenCommands::createNameConflict)
        .orElse(null);
  }

  private static Result.Failure createNameConflict(Token token) {
    return new Result.Failure(
        ControlException.Code.CONFLICT, "The token already exists: name=" + token.name());
  }

  private static Result.@Nullable Failure checkRevocation(TokenSet tokens, List<String> names) {
    if (names.contains(Token.BOOTSTRAP.name())) {
      return new Result.Failure(
          ControlException.Code.INVALID,
          "To replace the token 'admin', which starts as each server's file admin.token, run 'cluster rotate-token' and then 'cluster finish-rotation'");
    }
    return names.getFirst().isEmpty() || tokens.findByNames(names).isEmpty()
        ? new Result.Failure(
            ControlException.Code.NOT_FOUND, "Unknown token: name=" + names.getFirst())
        : null;
  }
}
