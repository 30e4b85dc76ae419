package dev.penstock.server.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import dev.penstock.runtime.Network;
import dev.penstock.runtime.system.NettyEventLoop;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TableServiceTest {
  private static final List<String> CONTROL_SERVERS = List.of("c1", "c2", "c3");

  private final NettyEventLoop loop = new NettyEventLoop("tables", Throwable::printStackTrace);
  private final Map<String, TableService> services = new HashMap<>();
  private final Map<String, BiConsumer<String, Object>> receivers = new HashMap<>();
  private final Set<String> stoppedServers = ConcurrentHashMap.newKeySet();
  private final byte[] content = "meter,feeder\n".repeat(200_000).getBytes(StandardCharsets.UTF_8);
  private volatile Consumer<Object> messageListener = _ -> {};
  private final AtomicLong nowNanos = new AtomicLong();
  private final Ticker ticker =
      new Ticker() {
        @Override
        public long read() {
          return nowNanos.get();
        }
      };

  @TempDir private Path directory;

  @BeforeEach
  void startServers() throws IOException {
    for (String name : List.of("c1", "c2", "c3", "d1", "d2")) {
      services.put(
          name,
          loop.call(() ->
              new TableService(
                  loop, new LocalNetwork(name), CONTROL_SERVERS, directory.resolve(name), ticker)));
    }
  }

  @AfterEach
  void stopLoop() {
    loop.close();
  }

  @Test
  void uploadNeedsMajority() {
    stoppedServers.addAll(List.of("c1", "c2"));
    assertThatThrownBy(() -> services.get("d1").storeTable(content))
        .hasMessageContaining("No majority");
  }

  @Test
  void tableSurvivesCorruptCopyAndIsRepaired() throws IOException {
    stoppedServers.add("c3");
    String hash = services.get("d1").storeTable(content);
    Files.writeString(directory.resolve("c1").resolve(hash), "corrupt");
    assertThat(services.get("d2").readTable(hash)).isEqualTo(content);
    stoppedServers.clear();
    for (String name : List.of("c3", "c1")) {
      services.get(name).repairTables(true, false);
      assertThat(directory.resolve(name).resolve(hash)).hasBinaryContent(content);
    }
    stoppedServers.addAll(CONTROL_SERVERS);
    assertThat(services.get("d2").readTable(hash)).isEqualTo(content);
  }

  @Test
  void repairIsIncompleteWhileAPossibleHolderDoesNotAnswer() throws IOException {
    stoppedServers.add("c3");
    String hash = services.get("d1").storeTable(content);
    Path copy = directory.resolve("c1").resolve(hash);
    Files.delete(copy);
    stoppedServers.clear();
    stoppedServers.add("c2");

    assertThat(services.get("c1").repairTables(true, false)).isFalse();

    stoppedServers.clear();
    assertThat(services.get("c1").repairTables(false, false)).isTrue();
    assertThat(copy).hasBinaryContent(content);
  }

  @Test
  void repairCompletesIfEveryCopyOfATableIsCorrupt() throws IOException {
    Files.writeString(directory.resolve("c2").resolve("0".repeat(64)), "corrupt");

    assertThat(services.get("c1").repairTables(true, false)).isFalse();
    assertThat(directory.resolve("c2").resolve("0".repeat(64)))
        .as("a first download does not wait for the source to hash its file")
        .exists();
    assertThat(services.get("c1").repairTables(false, false)).isFalse();
    assertThat(services.get("c1").repairTables(false, false)).isTrue();
  }

  @Test
  void repairContinuesAfterATableThatCannotBeCopied() throws IOException {
    stoppedServers.add("c3");
    Path copy = directory.resolve("c1").resolve(services.get("d1").storeTable(content));
    stoppedServers.clear();
    Files.delete(copy);
    Files.writeString(directory.resolve("c2").resolve("0".repeat(64)), "corrupt");

    services.get("c1").repairTables(true, false);

    assertThat(copy).hasBinaryContent(content);
  }

  @Test
  void writesEachChunkOfACopyBeforeItRequestsTheNext() throws IOException {
    stoppedServers.add("c3");
    String hash = services.get("d1").storeTable(content);
    stoppedServers.clear();
    File partialCopy = directory.resolve("c3").resolve(hash + ".tmp").toFile();
    List<Long> unwrittenByteCounts = new CopyOnWriteArrayList<>();
    messageListener =
        message -> {
          if (message instanceof TableMessage.Read read) {
            unwrittenByteCounts.add(read.offset() - partialCopy.length());
          }
        };

    services.get("c3").repairTables(false, false);

    assertThat(unwrittenByteCounts).containsExactly(0L, 0L, 0L);
  }

  @Test
  void refusesUnknownAndInvalidHashes() {
    assertThatThrownBy(() -> services.get("d1").readTable("0".repeat(64)))
        .hasMessageContaining("c2: not found");
    assertThatThrownBy(() -> services.get("d1").readTable("../d2"))
        .hasMessageContaining("Invalid table hash");
  }

  @Test
  void deletesOnlyTablesThatWereUnusedForADay() throws IOException {
    String usedHash = storeEverywhere(new byte[] {'a'});
    String unusedHash = storeEverywhere(new byte[] {'b'});
    runCollections(23, usedHash);
    assertThat(listHolders(unusedHash)).containsExactly("c1", "c2", "c3", "d1");

    runCollections(2, usedHash);
    assertThat(listHolders(unusedHash)).isEmpty();
    assertThat(listHolders(usedHash)).containsExactly("c1", "c2", "c3", "d1");
    assertThatThrownBy(() -> services.get("c1").retainTable(unusedHash))
        .hasMessageContaining("upload it");
  }

  @Test
  void planKeepsATableThatIsAboutToExpireOnAMajority() throws IOException {
    String hash = storeEverywhere(new byte[] {'a'});
    runCollections(24);
    stoppedServers.add("c3");
    services.get("c1").retainTable(hash);
    services.get("c2").deleteUnusedTables(() -> CompletableFuture.completedFuture(List.of()));
    runCollections(2);
    assertThat(listHolders(hash)).contains("c1", "c2");
  }

  @Test
  void deletesNothingWithoutAnAnswerOfTheLeader() throws IOException {
    String hash = storeEverywhere(new byte[] {'a'});
    nowNanos.addAndGet(TimeUnit.DAYS.toNanos(2));
    services.get("c1").deleteUnusedTables(() -> CompletableFuture.failedFuture(new IOException()));
    assertThat(listHolders(hash)).contains("c1");
  }

  private String storeEverywhere(byte[] table) throws IOException {
    stoppedServers.add("c3");
    String hash = services.get("d1").storeTable(table);
    stoppedServers.clear();
    services.get("c3").repairTables(false, true);
    services.get("c3").deleteUnusedTables(() -> CompletableFuture.completedFuture(List.of()));
    return hash;
  }

  /** Repairs after each server's collection, when the others still have what it has deleted. */
  private void runCollections(int hourCount, String... usedHashes) {
    for (int hour = 0; hour < hourCount; hour++) {
      nowNanos.addAndGet(TimeUnit.HOURS.toNanos(1));
      services.forEach((name, service) -> {
        service.deleteUnusedTables(() -> CompletableFuture.completedFuture(List.of(usedHashes)));
        if (CONTROL_SERVERS.contains(name)) {
          service.repairTables(false, true);
        }
      });
    }
  }

  private List<String> listHolders(String hash) {
    return services.keySet().stream()
        .filter(name -> Files.exists(directory.resolve(name).resolve(hash)))
        .sorted()
        .toList();
  }

  private final class LocalNetwork implements Network {
    private final String name;
    private PeerListener listener;

    LocalNetwork(String name) {
      this.name = name;
    }

    @Override
    public String getLocalName() {
      return name;
    }

    @Override
    public <M> Network.Endpoint<M> openEndpoint(Class<M> type, BiConsumer<String, M> receiver) {
      receivers.put(name, (sender, message) -> receiver.accept(sender, type.cast(message)));
      return (server, _, message) -> {
        messageListener.accept(message);
        if (stoppedServers.contains(server)) {
          listener.onPeerReset(server, ResetCause.REFUSED);
        } else {
          receivers.get(server).accept(name, message);
        }
      };
    }

    @Override
    public void addPeerListener(PeerListener added) {
      listener = added;
    }
  }
}
