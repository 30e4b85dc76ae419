package dev.penstock.control;

import static dev.penstock.control.ControlCluster.createIngestor;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.Token;
import dev.penstock.control.leader.ColdBackup;
import dev.penstock.control.leader.ColdBackup.TokenPolicy;
import dev.penstock.control.protocol.Hashes;
import dev.penstock.core.data.RestoreEpoch;
import dev.penstock.core.data.RestoreGap;
import dev.penstock.simulation.SimulatedServer;
import dev.penstock.slice.SliceItem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Control servers that start with the time of a cold backup. */
final class ColdRestoreTest {
  private final ControlCluster cluster = new ControlCluster(1, 3);

  @Test
  void startsOneEpochForEachBackup() {
    cluster.submitChange(createIngestor("p.in", ""));

    RestoreEpoch first = restartFromBackup(1000);
    assertThat(first.isRestored()).isTrue();
    assertThat(restartFromBackup(1000)).isEqualTo(first);
    assertThat(restartFromBackup(2000).getMinRecordNumber())
        .isGreaterThan(first.getMinRecordNumber());
    assertThat(cluster.getItems(SliceItem.Log.class))
        .filteredOn(log -> log.nodeId().equals("p.in"))
        .isNotEmpty()
        .allMatch(log ->
            log.restoreGaps().stream()
                .map(RestoreGap::cutNanos)
                .toList()
                .equals(List.of(1000L, 2000L)))
        .flatMap(SliceItem.Log::restoreGaps)
        .extracting(RestoreGap::originalClusterId)
        .containsOnly("grid");
  }

  @Test
  void locatesNoIngestorWithoutTheGap() {
    cluster.submitChange(createIngestor("p.in", ""));
    cluster.simulation.getServers().forEach(SimulatedServer::kill);
    cluster.coldBackup = createBackup(1000, ControlCluster.SECRET);
    cluster.simulation.startAll();

    List<Integer> gapCounts = new ArrayList<>();
    for (int step = 0; step < 3000; step++) {
      var _ =
          cluster
              .getClient()
              .locateIngestor("p.in")
              .thenAccept(location -> gapCounts.add(location.restoreGaps().size()));
      cluster.simulation.runFor(Duration.ofMillis(2));
    }
    assertThat(gapCounts).containsOnly(1);
  }

  @Test
  void replacesASecretThatWasRotatedAfterTheBackup() {
    setAdminSecrets("second");
    restartServers(createBackup(1000, "third", "first", "second"));
    assertThat(listValidSecrets()).containsExactly("third");
  }

  @Test
  void finishesTheRotationThatTheBackupInterrupted() {
    setAdminSecrets("first", "second");
    restartServers(createBackup(1000, "second", "first"));
    assertThat(listValidSecrets()).containsExactly("second");
  }

  @Test
  void ignoresATokenFileThatIsOlderThanTheBackup() {
    setAdminSecrets("third");
    restartServers(createBackup(1000, "second", "first"));
    assertThat(listValidSecrets()).containsExactly("third");
  }

  @Test
  void acceptsTheCurrentFilesAtALaterStart() {
    setAdminSecrets("second");
    restartServers(createBackup(1000, "first"));
    restartServers(createBackup(1000, "third", "first", "second"));
    assertThat(listValidSecrets()).containsExactly("third");
  }

  @Test
  void finishesNoRotationThatStartedAfterTheRestore() {
    restartServers(createBackup(1000, "first"));
    setAdminSecrets("first", "second");
    restartServers(createBackup(1000, "second", "first"));
    assertThat(listValidSecrets()).containsExactly("first", "second");
  }

  @ParameterizedTest
  @EnumSource(TokenPolicy.class)
  void acceptsNoTokenOfTheBackupWithoutAPolicy(TokenPolicy policy) {
    cluster.submitChange(createIngestor("p.in", ""));
    createToken("first");

    assertThat(collectValidSecrets(null)).isEmpty();
    assertThat(cluster.getItems(SliceItem.Log.class)).isEmpty();

    assertThat(collectValidSecrets(policy))
        .isEqualTo(policy == TokenPolicy.KEEP ? Set.of("first") : Set.of());
    assertThat(RestoreEpoch.fromGeneration(cluster.getInstance("p.in").generation()).isRestored())
        .isTrue();
  }

  @Test
  void revokesNoTokenThatWasCreatedAfterTheRestore() {
    createToken("first");
    assertThat(collectValidSecrets(TokenPolicy.REVOKE)).isEmpty();
    createToken("second");

    assertThat(collectValidSecrets(TokenPolicy.REVOKE)).containsExactly("second");
    assertThat(collectValidSecrets(null)).containsExactly("second");
  }

  private void createToken(String secret) {
    cluster.runCommand(
        new AdminCommand.CreateToken(
            new Token(secret, Token.Role.OPERATOR, List.of()), Hashes.computeSha256(secret)));
  }

  /** Restarts from one backup, and returns the secrets that are accepted at any time. */
  private Set<String> collectValidSecrets(@Nullable TokenPolicy policy) {
    cluster.simulation.getServers().forEach(SimulatedServer::kill);
    cluster.coldBackup =
        new ColdBackup(
            1000, "grid", Hashes.computeSha256(ControlCluster.SECRET), List.of(), policy);
    cluster.simulation.startAll();
    Set<String> secrets = new HashSet<>();
    for (int step = 0; step < 5000; step++) {
      cluster.simulation.runFor(Duration.ofMillis(2));
      secrets.addAll(listValidSecrets());
    }
    return secrets;
  }

  private void setAdminSecrets(String... secrets) {
    cluster.runCommand(new AdminCommand.SetAdminSecrets(computeHashes(secrets)));
  }

  private List<String> listValidSecrets() {
    return Stream.of("first", "second", "third")
        .filter(secret -> cluster.getClient().authenticate(secret) != null)
        .toList();
  }

  private static ColdBackup createBackup(long timeNanos, String secret, String... replacedSecrets) {
    return new ColdBackup(
        timeNanos, "grid", Hashes.computeSha256(secret), computeHashes(replacedSecrets), null);
  }

  private static List<String> computeHashes(String... secrets) {
    return Stream.of(secrets).map(Hashes::computeSha256).toList();
  }

  private RestoreEpoch restartFromBackup(long backupNanos) {
    restartServers(createBackup(backupNanos, ControlCluster.SECRET));
    return RestoreEpoch.fromGeneration(cluster.getInstance("p.in").generation());
  }

  private void restartServers(ColdBackup backup) {
    cluster.simulation.getServers().forEach(SimulatedServer::kill);
    cluster.coldBackup = backup;
    cluster.simulation.startAll();
    cluster.simulation.runFor(Duration.ofSeconds(10));
  }
}
