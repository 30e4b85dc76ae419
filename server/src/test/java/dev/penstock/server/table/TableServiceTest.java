package dev.penstock.server.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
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
  @TempDir private Path directory;

  @BeforeEach
  void startServers() throws IOException {
    for (String name : List.of("c1", "c2", "c3", "d1", "d2")) {
      services.put(
          name,
          loop.call(() ->
              new TableService(
                  loop, new LocalNetwork(name), CONTROL_SERVERS, directory.resolve(name))));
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
