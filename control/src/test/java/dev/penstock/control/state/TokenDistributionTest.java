package dev.penstock.control.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.agent.TokenCache;
import dev.penstock.control.api.Token;
import dev.penstock.control.protocol.AgentMessage;
import dev.penstock.control.protocol.Hashes;
import dev.penstock.control.protocol.StoredTokens;
import dev.penstock.control.protocol.TokenEdit;
import dev.penstock.control.protocol.TokenUpdate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The leader's token table, and the copies that servers keep of it. */
final class TokenDistributionTest {
  private final AccessTable table = new AccessTable(new UpdateRecorder());
  private final List<StoredTokens> writes = new ArrayList<>(List.of(StoredTokens.NONE));
  private TokenCache cache = startCache();
  private long editCount;

  @Test
  void sendsAndStoresOnlyTheEditsThatAServerLacks() {
    table.editTokens(IntStream.range(0, 40_000).mapToObj(i -> createEdit("s" + i)).toList());
    assertThat(synchronize(1).replacement()).isNotNull();
    AgentMessage.Directory base = writes.getLast().base();

    revokeToken("s7");
    revokeToken("s8");
    TokenUpdate update = synchronize(1);
    assertThat(update.replacement()).isNull();
    assertThat(update.edits()).hasSize(2);
    assertThat(writes.getLast().base()).isSameAs(base);

    // Neither a restart nor an election sends or writes a token.
    int writeCount = writes.size();
    cache = startCache();
    assertThat(cache.authenticate("s9")).as("before any answer").isNull();
    assertThat(synchronize(2)).isEqualTo(new TokenUpdate(null, List.of(), update.digest()));
    assertThat(writes).hasSize(writeCount);
    assertThat(IntStream.range(0, 40_000).filter(i -> cache.authenticate("s" + i) == null))
        .containsExactly(7, 8);
  }

  @Test
  void replacesTheTokensOfAServerThatMissedTooManyEdits() {
    table.editTokens(List.of(createEdit("first")));
    synchronize(1);
    revokeToken("first");
    IntStream.range(0, 2000).forEach(i -> table.editTokens(List.of(createEdit("s" + i))));

    assertThat(synchronize(1).replacement()).isNotNull();
    assertThat(cache.authenticate("first")).isNull();
    assertThat(cache.authenticate("s1999")).isNotNull();
  }

  @Test
  void refusesEditsForOtherTokens() {
    table.editTokens(List.of(createEdit("first")));
    long digest = table.getTokens().digest();
    table.editTokens(List.of(createEdit("second")));

    assertThat(cache.applyUpdate(createMessage(1, table.createTokenUpdate(digest)))).isFalse();
    assertThat(cache.authenticate("second")).isNull();
  }

  @Test
  void takesTheNewestCopyAlsoIfItEqualsTheStoredTokens() {
    table.editTokens(List.of(createEdit("kept")));
    synchronize(1);
    TokenCache starting = startCache();
    table.editTokens(List.of(createEdit("revoked")));
    synchronize(1);
    AgentMessage.Directory stale = cache.createCopy(List.of(), starting.getInitialDigest());
    revokeToken("revoked");
    synchronize(1);

    starting.applyCopy(stale);
    assertThat(starting.authenticate("revoked")).isNotNull();
    starting.applyCopy(cache.createCopy(List.of(), starting.getInitialDigest()));
    starting.applyCopy(stale);
    assertThat(starting.authenticate("revoked")).isNull();
    assertThat(starting.authenticate("kept")).isNotNull();
  }

  @Test
  void distinguishesNamesWithTheSameHashCode() {
    table.editTokens(List.of(createEdit("Aa"), createEdit("BB")));
    assertThat(table.getTokens().findByNames(List.of("Aa")).values())
        .extracting(Token::name)
        .containsExactly("Aa");
  }

  private TokenCache startCache() {
    TokenCache started = new TokenCache("bootstrap");
    started.setStore(writes.getLast(), writes::add);
    return started;
  }

  private TokenUpdate synchronize(long term) {
    TokenUpdate update = table.createTokenUpdate(cache.getDigest());
    assertThat(cache.applyUpdate(createMessage(term, update))).isTrue();
    return update;
  }

  private AgentMessage.Update createMessage(long term, TokenUpdate tokens) {
    return new AgentMessage.Update(
        term,
        1,
        false,
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        0,
        tokens,
        null,
        false,
        ++editCount,
        0,
        0,
        null,
        Map.of(),
        Map.of());
  }

  private void revokeToken(String name) {
    table.editTokens(List.of(new TokenEdit(Hashes.computeSha256(name), null)));
  }

  /** The secret of each token is its name. */
  private static TokenEdit createEdit(String name) {
    return new TokenEdit(
        Hashes.computeSha256(name), new Token(name, Token.Role.PRODUCER, List.of()));
  }
}
