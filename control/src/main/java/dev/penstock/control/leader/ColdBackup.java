package dev.penstock.control.leader;

import dev.penstock.control.api.Token;
import dev.penstock.control.protocol.TokenSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cold backup from which all servers were restored, and what this server's credential files,
 * which are not part of it, say about the administrator token.
 *
 * @param timeNanos when the servers were stopped for the backup
 * @param clusterId that of the restored directories, which a server accepts only from its own
 *     cluster
 * @param adminSecretHash the hash of the secret in this server's token file
 * @param replacedSecretHashes the hashes of the secrets that preceded it. A token file can be older
 *     than the backup, so only these prove that it is newer.
 * @param tokenPolicy the operator's choice for the other tokens, or null if there is none
 */
public record ColdBackup(
    long timeNanos,
    String clusterId,
    String adminSecretHash,
    List<String> replacedSecretHashes,
    @Nullable TokenPolicy tokenPolicy) {
  /** What happens to the backup's tokens, whose later revocations are lost. */
  public enum TokenPolicy {
    KEEP,
    REVOKE
  }

  /** Returns the names of the {@code tokens} that must not become valid by the restore. */
  List<String> listUnconfirmedNames(TokenSet tokens) {
    return tokenPolicy == TokenPolicy.KEEP
        ? List.of()
        : tokens.listTokens().stream()
            .map(Token::name)
            .filter(name -> !name.equals(Token.BOOTSTRAP.name()))
            .sorted()
            .toList();
  }

  /** Returns whether {@code tokens} has an administrator secret that a rotation has replaced. */
  boolean hasReplacedSecret(TokenSet tokens) {
    return replacedSecretHashes.stream()
        .filter(hash -> !hash.equals(adminSecretHash))
        .map(tokens::findToken)
        .anyMatch(Token.BOOTSTRAP::equals);
  }
}
