package dev.penstock.control.agent;

import dev.penstock.control.api.ServerInfo;
import dev.penstock.control.api.Token;
import dev.penstock.control.protocol.AgentMessage;
import dev.penstock.control.protocol.Hashes;
import dev.penstock.control.protocol.StoredTokens;
import dev.penstock.control.protocol.TokenEdit;
import dev.penstock.control.protocol.TokenSet;
import dev.penstock.control.protocol.TokenUpdate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A server's copy of the cluster's tokens. Written on the loop, read on any thread. */
public final class TokenCache {
  /** With more edits since the stored base, the base is written again. */
  private static final int MAX_DELTA_EDIT_COUNT = 1024;

  /** A set of tokens, with the leader's term and the number of edits in that term. */
  private record Version(TokenSet tokens, long term, long editCount) {
    static final Version NONE = new Version(TokenSet.EMPTY, -1, 0);

    boolean isNewerThan(Version other) {
      return term == other.term ? editCount > other.editCount : term > other.term;
    }

    /** Returns the version that {@code copy} describes, if it applies to this one and is newer. */
    Version applyIfNewer(AgentMessage.@Nullable Directory copy) {
      if (copy == null) {
        return this;
      }
      TokenSet result =
          copy.tokens() == null
              ? TokenSet.fromMap(copy.tokensByHash())
              : copy.tokens().applyTo(tokens);
      Version next =
          result == null ? this : new Version(result, copy.term(), copy.tokenEditCount());
      return next.isNewerThan(this) ? next : this;
    }

    AgentMessage.Directory describe(List<ServerInfo> servers, TokenUpdate update) {
      return new AgentMessage.Directory(servers, Map.of(), term, editCount, update);
    }
  }

  private final String bootstrapHash;

  /** What the disk had at the start. Peers' copies are relative to it. */
  private Version initial = Version.NONE;

  private Version latest = Version.NONE;

  /** Null until the leader or a peer has answered, since the disk may lack a revocation. */
  private volatile @Nullable TokenSet effectiveTokens;

  private StoredTokens stored = StoredTokens.NONE;
  private Consumer<StoredTokens> writer = _ -> {};

  public TokenCache(String bootstrapSecret) {
    bootstrapHash = Hashes.computeSha256(bootstrapSecret);
  }

  /** See {@code ControlAgent.setTokenStore}. */
  public void setStore(StoredTokens found, Consumer<StoredTokens> newWriter) {
    Version base = Version.NONE.applyIfNewer(found.base());
    initial = base.applyIfNewer(found.delta());
    latest = initial;
    // A crash between the two writes leaves the delta of an earlier base.
    stored = initial.isNewerThan(base) ? found : new StoredTokens(found.base(), null);
    writer = newWriter;
  }

  /** Returns the digest of the tokens to which the leader's next update must apply. */
  public long getDigest() {
    return latest.tokens.digest();
  }

  /** Returns the digest of the tokens to which a peer's copy must apply. */
  public long getInitialDigest() {
    return initial.tokens.digest();
  }

  /** Returns false, with no effect, if the leader has assumed other tokens than this server's. */
  public boolean applyUpdate(AgentMessage.Update update) {
    TokenUpdate change = update.tokens();
    if (change == null) {
      return true;
    }
    TokenSet result = change.applyTo(latest.tokens);
    if (result != null) {
      setVersion(new Version(result, update.term(), update.tokenEditCount()), change);
    }
    return result != null;
  }

  /** Returns what {@link #applyCopy} takes on a server whose tokens have {@code peerDigest}. */
  public AgentMessage.Directory createCopy(List<ServerInfo> servers, long peerDigest) {
    return latest.describe(
        servers,
        peerDigest == getDigest()
            ? new TokenUpdate(null, List.of(), peerDigest)
            : TokenUpdate.createReplacement(latest.tokens));
  }

  /**
   * Takes the newest tokens that a peer or this server's disk has. A peer that was cut off may lack
   * a revocation. Not called after the first update.
   */
  public void applyCopy(AgentMessage.Directory copy) {
    Version offered = initial.applyIfNewer(copy);
    Version newest = offered.isNewerThan(latest) ? offered : latest;
    setVersion(newest, TokenUpdate.createReplacement(newest.tokens));
  }

  /** Compares hashes only, so its running time reveals nothing about a secret. */
  public @Nullable Token authenticate(String secret) {
    TokenSet tokens = effectiveTokens;
    if (tokens == null || secret.isEmpty()) {
      return null;
    }
    String hash = Hashes.computeSha256(secret);
    // From the first rotation on, the configured secret counts only if the table has it.
    return tokens.adminSecretCount() == 0 && hash.equals(bootstrapHash)
        ? Token.BOOTSTRAP
        : tokens.findToken(hash);
  }

  /**
   * An election alone writes nothing: equal tokens with an earlier version still rank correctly.
   */
  private void setVersion(Version version, TokenUpdate change) {
    boolean isChanged = version.tokens.digest() != getDigest();
    latest = version;
    effectiveTokens = version.tokens;
    if (isChanged) {
      stored = addToStored(change);
      writer.accept(stored);
    }
  }

  private StoredTokens addToStored(TokenUpdate change) {
    AgentMessage.Directory base = stored.base();
    TokenUpdate delta = stored.delta() == null ? null : stored.delta().tokens();
    List<TokenEdit> edits = new ArrayList<>(delta == null ? List.of() : delta.edits());
    edits.addAll(change.edits());
    // A restored control state can have a lower term, and a delta must be newer than its base.
    boolean fitsDelta =
        base != null
            && change.replacement() == null
            && edits.size() <= MAX_DELTA_EDIT_COUNT
            && latest.isNewerThan(new Version(TokenSet.EMPTY, base.term(), base.tokenEditCount()));
    return fitsDelta
        ? new StoredTokens(
            base, latest.describe(List.of(), new TokenUpdate(null, edits, getDigest())))
        : new StoredTokens(
            latest.describe(List.of(), TokenUpdate.createReplacement(latest.tokens)), null);
  }
}
