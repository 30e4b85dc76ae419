package dev.penstock.server.config;

import dev.penstock.control.api.TrustPolicy;
import dev.penstock.control.protocol.AgentMessage;
import dev.penstock.control.protocol.ObservedState;
import dev.penstock.control.protocol.StoredTokens;
import dev.penstock.protocol.RecordCodec;
import dev.penstock.protocol.Release;
import dev.penstock.runtime.system.FileDisk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A server's data directory, locked and stamped with its owner and format version. */
public final class DataDirectory implements Closeable {
  private static final int FORMAT_VERSION = 2;
  private static final int OLDEST_FORMAT_VERSION = 1;
  private static final String STAMP_FILE = "identity";
  private static final String FEATURE_LEVEL_FILE = "feature-level";
  private static final String OBSERVED_STATE_FILE = "observed-state";
  private static final String HISTORY_FILE_PREFIX = "history-";
  private static final String TOKEN_FILE = "token-hashes";
  private static final String TOKEN_DELTA_FILE = "token-edits";
  private static final String TRUST_FILE = "trust";
  private static final String CHECKSUM_PREFIX = " checksum=";
  private static final Pattern VERSION_PATTERN = Pattern.compile("formatVersion=([\\w.-]{1,32})");
  private static final long LOCK_RETRY_NANOS = 50_000_000;
  private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);

  private final Path path;
  private final FileChannel lockChannel;
  private AgentMessage.@Nullable Directory recordedTokenBase;

  private DataDirectory(Path path, FileChannel lockChannel) {
    this.path = path;
    this.lockChannel = lockChannel;
  }

  /**
   * Opens {@code configuredPath}, which may be absent or empty.
   *
   * @param lockTimeout how long to wait for a killed predecessor to release the lock
   * @throws IOException if it is in use, or belongs to another server, cluster or format version
   */
  public static DataDirectory open(
      Path configuredPath, String clusterId, String name, Duration lockTimeout) throws IOException {
    Path path = findExistingDirectory(configuredPath, clusterId, name);
    FileDisk disk = new FileDisk(path);
    FileChannel channel =
        FileChannel.open(path.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      long startNanos = System.nanoTime();
      while (channel.tryLock() == null) {
        if (System.nanoTime() - startNanos > lockTimeout.toNanos()) {
          throw new IOException("Another process uses dataDirectory=" + path);
        }
        LockSupport.parkNanos(LOCK_RETRY_NANOS);
      }
      String expected = formatStamp(FORMAT_VERSION, clusterId, name);
      String actual = readStamp(path.resolve(STAMP_FILE));
      // The new stamp keeps release 0.1.0 from starting on records that it cannot read.
      if (actual == null || actual.equals(formatStamp(OLDEST_FORMAT_VERSION, clusterId, name))) {
        disk.replaceFile(STAMP_FILE, appendChecksum(expected).getBytes(StandardCharsets.UTF_8));
      } else if (!actual.equals(expected)) {
        throw new IOException(
            "dataDirectory=%s has %s, but this server has %s".formatted(path, actual, expected));
      }
      DataDirectory directory = new DataDirectory(path, channel);
      directory.checkFeatureLevel();
      return directory;
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  /** Returns the recorded level, or 0. */
  public int readFeatureLevel() throws IOException {
    String stamp = readStamp(path.resolve(FEATURE_LEVEL_FILE));
    return stamp == null ? 0 : Integer.parseInt(stamp);
  }

  /** Records the cluster's level, so that an older release explains why it cannot start here. */
  public void recordFeatureLevel(int level) throws IOException {
    new FileDisk(path)
        .replaceFile(
            FEATURE_LEVEL_FILE, appendChecksum("" + level).getBytes(StandardCharsets.UTF_8));
  }

  /**
   * Returns the control history that created the logs. Release 0.2.0 recorded none, and had id 0.
   */
  public long readHistoryId() throws IOException {
    List<String> names = listHistoryFiles();
    return names.isEmpty()
        ? 0
        : Long.parseUnsignedLong(names.getFirst().substring(HISTORY_FILE_PREFIX.length()), 16);
  }

  /** Records the id as the name of an empty file, which has no content that could be corrupted. */
  public void recordHistoryId(long historyId) throws IOException {
    FileDisk disk = new FileDisk(path);
    for (String name : listHistoryFiles()) {
      disk.deleteFile(name);
    }
    disk.replaceFile(HISTORY_FILE_PREFIX + Long.toHexString(historyId), new byte[0]);
  }

  /** Records the hashes of the newest tokens that this server has heard of. */
  @SuppressWarnings("ReferenceEquality") // An unchanged base is the same instance.
  public synchronized void recordTokens(StoredTokens tokens) throws IOException {
    if (tokens.base() != null && tokens.base() != recordedTokenBase) {
      writeValue(TOKEN_FILE, AgentMessage.class, tokens.base());
      recordedTokenBase = tokens.base();
    }
    if (tokens.delta() == null) {
      new FileDisk(path).deleteFile(TOKEN_DELTA_FILE);
    } else {
      writeValue(TOKEN_DELTA_FILE, AgentMessage.class, tokens.delta());
    }
  }

  /** Returns what {@link #recordTokens} has written, without a part that is absent or corrupt. */
  public synchronized StoredTokens readTokens() throws IOException {
    recordedTokenBase = (AgentMessage.Directory) readValue(TOKEN_FILE, AgentMessage.class);
    return new StoredTokens(
        recordedTokenBase,
        (AgentMessage.Directory) readValue(TOKEN_DELTA_FILE, AgentMessage.class));
  }

  void recordTrust(TrustPolicy policy) throws IOException {
    writeValue(TRUST_FILE, TrustPolicy.class, policy);
  }

  /** The leader sends the policy again, so a corrupt file counts as an empty one. */
  TrustPolicy readTrust() throws IOException {
    return Objects.requireNonNullElse(readValue(TRUST_FILE, TrustPolicy.class), TrustPolicy.EMPTY);
  }

  /** Returns the recorded state, or {@link ObservedState#NONE} if the file is absent or corrupt. */
  public ObservedState readObservedState() throws IOException {
    return Objects.requireNonNullElse(
        readValue(OBSERVED_STATE_FILE, ObservedState.class), ObservedState.NONE);
  }

  public void recordObservedState(ObservedState observed) throws IOException {
    if (observed.equals(ObservedState.NONE)) {
      new FileDisk(path).deleteFile(OBSERVED_STATE_FILE);
    } else {
      writeValue(OBSERVED_STATE_FILE, ObservedState.class, observed);
    }
  }

  private <T> void writeValue(String fileName, Class<T> type, T value) throws IOException {
    String text = Base64.getEncoder().encodeToString(RecordCodec.of(type).encode(value));
    new FileDisk(path).replaceFile(fileName, appendChecksum(text).getBytes(StandardCharsets.UTF_8));
  }

  private <T> @Nullable T readValue(String fileName, Class<T> type) throws IOException {
    String text = readStamp(path.resolve(fileName));
    return text == null ? null : RecordCodec.of(type).decode(Base64.getDecoder().decode(text));
  }

  private List<String> listHistoryFiles() throws IOException {
    return new FileDisk(path)
        .listFiles().stream()
            .filter(name -> name.matches(HISTORY_FILE_PREFIX + "[0-9a-f]{1,16}"))
            .toList();
  }

  /** Returns the file that names the node which allocates most of the heap. */
  public Path getAllocatorFile() {
    return path.resolve("top-allocator");
  }

  /** Returns the directory of the write-ahead log. */
  public Path getLogDirectory() {
    return path.resolve("log");
  }

  /** Returns the directory of the Raft log and its snapshots. */
  public Path getControlDirectory() {
    return path.resolve("control");
  }

  /** Returns the directory of the metrics history. */
  public Path getMetricsDirectory() {
    return path.resolve("metrics");
  }

  /** Returns the directory of spilled keyed state, which each start empties. */
  public Path getStateDirectory() {
    return path.resolve("state");
  }

  /** Returns the directory of lookup tables. */
  public Path getTableDirectory() {
    return path.resolve("tables");
  }

  @Override
  public void close() throws IOException {
    lockChannel.close();
  }

  /**
   * Both PATH and PATH/NAME are in use as data directories, and a copied configuration can replace
   * one by the other. The server would then start empty beside its data.
   */
  private static Path findExistingDirectory(Path path, String clusterId, String name)
      throws IOException {
    Path other =
        path.endsWith(name)
            ? Objects.requireNonNull(path.toAbsolutePath().getParent())
            : path.resolve(name);
    if (Files.exists(path.resolve(STAMP_FILE))
        || !formatStamp(FORMAT_VERSION, clusterId, name)
            .equals(readStamp(other.resolve(STAMP_FILE)))) {
      return path;
    }
    LOG.warn("dataDirectory={} holds no data; using this server's data in {}", path, other);
    return other;
  }

  /** The level may have risen since it was recorded, so the leader checks it too. */
  private void checkFeatureLevel() throws IOException {
    int level = readFeatureLevel();
    if (level > Release.CURRENT.maxFeatureLevel()) {
      throw new IOException(Release.CURRENT.describeMismatch(level));
    }
  }

  /** Returns null for an absent or corrupt stamp. Replicas are distrusted after a start anyway. */
  private static @Nullable String readStamp(Path file) throws IOException {
    if (!Files.exists(file)) {
      return null;
    }
    String content = new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
    Matcher version = VERSION_PATTERN.matcher(content);
    // Another version may compute its checksum differently, so the version is checked first.
    if (version.lookingAt()
        && !version.group(1).equals(String.valueOf(FORMAT_VERSION))
        && !version.group(1).equals(String.valueOf(OLDEST_FORMAT_VERSION))) {
      throw new IOException(
          "%s has formatVersion=%s, but this server has formatVersion=%d"
              .formatted(file, version.group(1), FORMAT_VERSION));
    }
    String stamp = content.substring(0, Math.max(0, content.indexOf(CHECKSUM_PREFIX)));
    if (!content.equals(appendChecksum(stamp)) || stamp.isEmpty()) {
      LOG.warn("Replacing the corrupt file {}", file);
      return null;
    }
    return stamp;
  }

  private static String formatStamp(int version, String clusterId, String name) {
    return "formatVersion=%s clusterId=%s server=%s".formatted(version, clusterId, name);
  }

  private static String appendChecksum(String stamp) {
    return stamp + CHECKSUM_PREFIX + Integer.toHexString(stamp.hashCode()) + "\n";
  }
}
