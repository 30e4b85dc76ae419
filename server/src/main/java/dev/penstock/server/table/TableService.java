package dev.penstock.server.table;

import static dev.penstock.runtime.system.PendingReplies.awaitReply;
import static dev.penstock.runtime.system.PendingReplies.describeError;
import static dev.penstock.runtime.system.PendingReplies.restoreInterrupt;

import com.google.common.base.Ticker;
import com.google.common.hash.Hasher;
import com.google.common.primitives.Bytes;
import dev.penstock.operator.TableHashes;
import dev.penstock.operator.TableResolver;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Distributes lookup tables outside the consensus log. Control servers store every table, and other
 * servers cache those that they use. A table is named by its hash, so any copy can be verified.
 * Thread-safe; its methods block, so the event loop calls only the constructor.
 */
public final class TableService implements TableResolver {
  private static final Logger LOG = LoggerFactory.getLogger(TableService.class);
  private static final int CHUNK_BYTES = 1 << 20;
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration REPLICATE_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);
  private static final Duration REPAIR_INTERVAL = Duration.ofSeconds(10);

  private static final Duration COLLECTION_INTERVAL = Duration.ofMinutes(30);

  /** A plan stores an older table again, because another server may be about to delete it. */
  private static final Duration RENEWAL_AGE = Duration.ofHours(2);

  /** Repairs do not copy an older table. Servers would otherwise restore each other's deletions. */
  private static final Duration MAX_REPAIRED_AGE = Duration.ofHours(12);

  private static final Duration MAX_AGE = Duration.ofHours(24);

  private final String localName;
  private final List<String> controlServers;
  private final TableFiles files;
  private final TableAges ages;
  private final TableRequests requests;
  private final Set<Download> startedDownloads = ConcurrentHashMap.newKeySet();

  /** The unused tables above {@link #MAX_REPAIRED_AGE}. */
  private final Set<String> expiringHashes = ConcurrentHashMap.newKeySet();

  private record Download(String server, String hash) {}

  private record Outcome(String server, @Nullable Throwable error) {}

  public TableService(EventLoop loop, Network network, List<String> controlServers, Path directory)
      throws IOException {
    this(loop, network, controlServers, directory, Ticker.systemTicker());
  }

  TableService(
      EventLoop loop, Network network, List<String> controlServers, Path directory, Ticker ticker)
      throws IOException {
    this.controlServers = controlServers;
    ages = new TableAges(ticker);
    localName = network.getLocalName();
    files = new TableFiles(directory);
    requests = new TableRequests(loop, network, this::handleRequest);
  }

  /** Returns the hash of {@code content} once a majority of control servers has synced it. */
  public String storeTable(byte[] content) throws IOException {
    String hash = TableHashes.computeHash(content);
    markUsed(hash);
    files.writeTable(hash, content);
    BlockingQueue<Outcome> outcomes =
        askControlServers(server ->
            requests.sendRequest(
                server, REPLICATE_TIMEOUT, id -> new TableMessage.Replicate(id, hash)));
    List<String> errors = new ArrayList<>();
    for (int storedCount = 0; storedCount <= controlServers.size() / 2; ) {
      if (2 * errors.size() >= controlServers.size()) {
        throw new IOException("No majority of control servers stored the table: " + errors);
      }
      storedCount += awaitOutcome(outcomes, errors) == null ? 0 : 1;
    }
    return hash;
  }

  @Override
  public byte[] readTable(String hash) throws IOException {
    byte[] local = files.readVerified(hash);
    if (local != null) {
      return local;
    }
    // The first server to answer is the source, so a paused one costs nothing.
    BlockingQueue<Outcome> outcomes =
        askControlServers(server ->
            requests.sendRequest(
                server, READ_TIMEOUT, id -> new TableMessage.Read(id, hash, 0, 0)));
    List<String> errors = new ArrayList<>();
    while (errors.size() < controlServers.size()) {
      String source = awaitOutcome(outcomes, errors);
      try {
        if (source != null) {
          return cacheTable(hash, downloadTable(source, hash));
        }
      } catch (IOException e) {
        errors.add(source + ": " + e.getMessage());
      }
    }
    throw new IOException(
        "No control server has the table; upload it with 'penstock table upload': " + errors);
  }

  @Override
  public void retainTable(String hash) throws IOException {
    if (!files.hasTable(hash) || ages.isOlderThan(hash, RENEWAL_AGE)) {
      storeTable(readTable(hash));
    }
  }

  /** Keeps deleting the tables that {@code usedHashes} has not listed for {@link #MAX_AGE}. */
  public void startCollection(Supplier<CompletableFuture<List<String>>> usedHashes) {
    Thread.ofVirtual()
        .name("table-collection")
        .start(() -> {
          try {
            while (true) {
              Thread.sleep(COLLECTION_INTERVAL);
              deleteUnusedTables(usedHashes);
            }
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
        });
  }

  void deleteUnusedTables(Supplier<CompletableFuture<List<String>>> usedHashes) {
    try {
      List<String> storedHashes = files.listHashes();
      Set<String> used = storedHashes.isEmpty() ? Set.of() : Set.copyOf(usedHashes.get().join());
      for (String hash : storedHashes) {
        if (used.contains(hash)) {
          markUsed(hash);
        } else if (ages.deleteIfOlder(hash, MAX_AGE, files)) {
          expiringHashes.remove(hash);
          LOG.info("Deleted a table that no retained revision uses: hash={}", hash);
        } else if (ages.isOlderThan(hash, MAX_REPAIRED_AGE)) {
          expiringHashes.add(hash);
        }
      }
    } catch (IOException | CompletionException e) {
      LOG.warn("Deleting the unused tables failed: {}", e.toString());
    }
  }

  private void markUsed(String hash) {
    ages.resetAge(hash);
    expiringHashes.remove(hash);
  }

  /**
   * On a control server, verifies the stored tables and then keeps copying those that it lacks.
   *
   * @param isDiskIntact whether the disk is known to be neither emptied nor restored
   * @param onComplete runs once, when this server holds every table that was stored before the call
   */
  public void startRepair(boolean isDiskIntact, Runnable onComplete) {
    Thread.ofVirtual()
        .name("table-repair")
        .start(() -> {
          try {
            for (boolean verifies = true; !repairTables(verifies, isDiskIntact); verifies = false) {
              Thread.sleep(RETRY_INTERVAL);
            }
            onComplete.run();
            while (true) {
              Thread.sleep(REPAIR_INTERVAL);
              repairTables(false, true);
            }
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
        });
  }

  /** Copies the missing tables, and returns whether no other table can be missing. */
  boolean repairTables(boolean verifiesFiles, boolean isDiskIntact) {
    Set<String> present = new HashSet<>();
    try {
      for (String hash : files.listHashes()) {
        if (!verifiesFiles || files.verifyTable(hash)) {
          present.add(hash);
        }
      }
    } catch (IOException e) {
      LOG.warn("Reading the stored tables failed: {}", e.toString());
    }
    Set<String> expected = new HashSet<>();
    int answerCount = 0;
    for (String server : controlServers) {
      List<String> hashes = server.equals(localName) ? null : listRemoteHashes(server);
      if (hashes != null) {
        answerCount++;
        expected.addAll(hashes);
        copyMissingTables(server, hashes, present);
      }
    }
    // A table is on a majority, which may have included this server's previous disk.
    int requiredCount =
        Math.min(controlServers.size() - 1, controlServers.size() / 2 + (isDiskIntact ? 0 : 1));
    return answerCount >= requiredCount && present.containsAll(expected);
  }

  private void copyMissingTables(String source, List<String> hashes, Set<String> present) {
    for (String hash : hashes) {
      try {
        if (!present.contains(hash)) {
          copyTable(source, hash);
          present.add(hash);
        }
      } catch (IOException e) {
        LOG.warn(
            "Copying a table failed: hash={}, source={}, error={}", hash, source, e.getMessage());
        // Other tables may still fit or be intact, but each costs a timeout if source is down.
        if (listRemoteHashes(source) == null) {
          return;
        }
      }
    }
  }

  /** Returns null if {@code server} does not answer. */
  private @Nullable List<String> listRemoteHashes(String server) {
    try {
      return new String(
              awaitReply(requests.sendRequest(server, READ_TIMEOUT, TableMessage.ListHashes::new)),
              StandardCharsets.UTF_8)
          .lines()
          .toList();
    } catch (IOException e) {
      LOG.debug("Listing tables failed: server={}, error={}", server, e.getMessage());
      return null;
    }
  }

  private byte[] handleRequest(String sender, TableMessage request) throws IOException {
    return switch (request) {
      case TableMessage.Read read -> {
        // This deletes a corrupt copy, which a recovering peer would otherwise request for ever.
        // Hashing a large table can exceed the peer's timeout, so only a repetition does that.
        if (read.offset() == 0
            && read.length() > 0
            && controlServers.contains(sender)
            && isRepetition(new Download(sender, read.hash()))) {
          files.verifyTable(read.hash());
        }
        yield files.readRange(read.hash(), read.offset(), Math.min(read.length(), CHUNK_BYTES));
      }
      case TableMessage.ListHashes _ ->
          files.listHashes().stream()
              .filter(hash -> !expiringHashes.contains(hash))
              .collect(Collectors.joining("\n"))
              .getBytes(StandardCharsets.UTF_8);
      case TableMessage.Replicate(long _, String hash) -> {
        markUsed(hash);
        if (files.verifyTable(hash)) {
          // An earlier process may have died between the rename and this sync.
          files.syncDirectory();
        } else {
          copyTable(sender, hash);
        }
        yield new byte[0];
      }
      case TableMessage.Reply _ -> throw new IOException("A reply is not a request");
    };
  }

  /** Returns true for every second call with the same {@code download}. */
  private boolean isRepetition(Download download) {
    return !startedDownloads.add(download) && startedDownloads.remove(download);
  }

  private void copyTable(String source, String hash) throws IOException {
    files.writeTable(hash, consumer -> downloadChunks(source, hash, consumer));
  }

  private byte[] downloadTable(String source, String hash) throws IOException {
    List<byte[]> chunks = new ArrayList<>();
    downloadChunks(source, hash, chunks::add);
    return Bytes.concat(chunks.toArray(byte[][]::new));
  }

  private void downloadChunks(String source, String hash, TableFiles.ChunkConsumer consumer)
      throws IOException {
    Hasher hasher = TableHashes.createHasher();
    int sizeBytes = 0;
    byte[] chunk;
    do {
      int offset = sizeBytes;
      chunk =
          awaitReply(
              requests.sendRequest(
                  source,
                  READ_TIMEOUT,
                  id -> new TableMessage.Read(id, hash, offset, CHUNK_BYTES)));
      hasher.putBytes(chunk);
      consumer.acceptChunk(chunk);
      sizeBytes += chunk.length;
    } while (chunk.length == CHUNK_BYTES && sizeBytes <= TableHashes.MAX_TABLE_BYTES);
    if (!hasher.hash().toString().equals(hash)) {
      throw new IOException("the copy is corrupt");
    }
  }

  /** A full disk does not prevent the use of a table. */
  private byte[] cacheTable(String hash, byte[] content) {
    try {
      files.writeTable(hash, content);
    } catch (IOException e) {
      LOG.warn("Caching a table failed: hash={}, error={}", hash, e.getMessage());
    }
    return content;
  }

  /** Returns a queue that receives one outcome per control server, in order of completion. */
  private BlockingQueue<Outcome> askControlServers(
      Function<String, CompletableFuture<byte[]>> request) {
    BlockingQueue<Outcome> outcomes = new LinkedBlockingQueue<>(controlServers.size());
    for (String server : controlServers) {
      var _ =
          request
              .apply(server)
              .whenComplete((_, error) -> outcomes.add(new Outcome(server, error)));
    }
    return outcomes;
  }

  /** Returns the next server if it succeeded, or else adds its error and returns null. */
  private static @Nullable String awaitOutcome(BlockingQueue<Outcome> outcomes, List<String> errors)
      throws IOException {
    try {
      Outcome outcome = outcomes.take();
      Throwable error = outcome.error();
      if (error != null) {
        errors.add(outcome.server() + ": " + describeError(error));
      }
      return error == null ? outcome.server() : null;
    } catch (InterruptedException e) {
      throw restoreInterrupt();
    }
  }
}
