package dev.penstock.runtime.system;

import dev.penstock.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** A {@link Disk} on a directory of the file system. Thread-safe. */
public final class FileDisk implements Disk {
  /** Bounds the direct buffer that the JDK caches per thread for I/O on heap buffers. */
  private static final int MAX_TRANSFER_BYTES = 1 << 20;

  private final Path directory;
  private final FileStore fileStore;
  private final Runnable beforeSync;

  /** Opens {@code directory}, creating it durably if it is absent. */
  public FileDisk(Path directory) throws IOException {
    this(directory, () -> {});
  }

  /** {@code beforeSync} runs before each sync of a file, on the thread that syncs. */
  public FileDisk(Path directory, Runnable beforeSync) throws IOException {
    this.beforeSync = beforeSync;
    this.directory = directory.toAbsolutePath();
    if (!Files.isDirectory(directory)) {
      Files.createDirectories(directory);
      syncPath(Objects.requireNonNull(this.directory.getParent()));
    }
    this.fileStore = Files.getFileStore(directory);
  }

  @Override
  public List<String> listFiles() throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.filter(Files::isRegularFile).map(p -> p.toFile().getName()).sorted().toList();
    }
  }

  @Override
  public File openFile(String name) throws IOException {
    return new ChannelFile(
        FileChannel.open(
            directory.resolve(name),
            StandardOpenOption.CREATE,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE),
        beforeSync);
  }

  @Override
  public void deleteFile(String name) throws IOException {
    Files.deleteIfExists(directory.resolve(name));
  }

  @Override
  public void renameFile(String sourceName, String targetName) throws IOException {
    Files.move(
        directory.resolve(sourceName),
        directory.resolve(targetName),
        StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void syncDirectory() throws IOException {
    syncPath(directory);
  }

  @Override
  public long getUsableBytes() throws IOException {
    return InodeCounts.readCounts(directory).isExhausted() ? 0 : fileStore.getUsableSpace();
  }

  /** Replaces the file {@code name} with {@code content}, atomically and durably. */
  public void replaceFile(String name, byte[] content) throws IOException {
    replaceFile(name, file -> file.write(0, ByteBuffer.wrap(content)));
  }

  /** Writes the content of an empty file. */
  public interface ContentWriter {
    void writeContent(File file) throws IOException;
  }

  /** Replaces the file {@code name}, atomically and durably, unless {@code writer} throws. */
  public void replaceFile(String name, ContentWriter writer) throws IOException {
    String temporaryName = name + ".tmp";
    try (File file = openFile(temporaryName)) {
      file.truncate(0);
      writer.writeContent(file);
      file.sync();
    } catch (IOException e) {
      // A partial file would keep a full disk full.
      deleteFile(temporaryName);
      throw e;
    }
    renameFile(temporaryName, name);
    syncDirectory();
  }

  private static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  private record ChannelFile(FileChannel channel, Runnable beforeSync) implements File {
    @Override
    public void write(long position, ByteBuffer source) throws IOException {
      for (long next = position; source.hasRemaining(); ) {
        int count = channel.write(sliceTransfer(source), next);
        source.position(source.position() + count);
        next += count;
      }
    }

    @Override
    public int read(long position, ByteBuffer target) throws IOException {
      int total = 0;
      while (target.hasRemaining()) {
        int count = channel.read(sliceTransfer(target), position + total);
        if (count < 0) {
          break;
        }
        target.position(target.position() + count);
        total += count;
      }
      return total;
    }

    @Override
    public void sync() throws IOException {
      beforeSync.run();
      channel.force(false);
    }

    @Override
    public long getSize() throws IOException {
      return channel.size();
    }

    @Override
    public void truncate(long size) throws IOException {
      channel.truncate(size);
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }

    private static ByteBuffer sliceTransfer(ByteBuffer buffer) {
      int maxBytes = buffer.isDirect() ? Integer.MAX_VALUE : MAX_TRANSFER_BYTES;
      return buffer.slice(buffer.position(), Math.min(buffer.remaining(), maxBytes));
    }
  }
}
