package dev.penstock.bench.history;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** The client records of a run, or of some of its processes. A file holds one as gzipped JSON. */
public record History(
    int version,
    List<ControlHistory> controls,
    List<SourceHistory> sources,
    List<SinkHistory> sinks,
    List<DelayHistory> delays) {
  public static final String FILE_SUFFIX = ".history.json.gz";
  private static final int VERSION = 1;
  private static final JsonMapper MAPPER = new JsonMapper();

  public History {
    if (version != VERSION) {
      throw new IllegalArgumentException(
          "Unsupported history: version=%d, expectedVersion=%d".formatted(version, VERSION));
    }
    delays = Objects.requireNonNullElse(delays, List.of());
  }

  public static History of(
      List<ControlHistory> controls, List<SourceHistory> sources, List<SinkHistory> sinks) {
    return new History(VERSION, controls, sources, sinks, List.of());
  }

  public History withDelays(List<DelayHistory> newDelays) {
    return new History(version, controls, sources, sinks, newDelays);
  }

  /** Merges the given files and all history files under the given directories. */
  public static History readFiles(List<Path> paths) throws IOException {
    Set<Path> files = new TreeSet<>();
    for (Path path : paths) {
      if (!Files.exists(path)) {
        throw new IOException("No such file or directory: path=" + path);
      }
      try (Stream<Path> tree = Files.walk(path)) {
        tree.filter(Files::isRegularFile)
            .filter(file -> file.equals(path) || file.toString().endsWith(FILE_SUFFIX))
            .forEach(file -> files.add(file.toAbsolutePath().normalize()));
      }
    }
    History merged =
        of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>()).withDelays(new ArrayList<>());
    for (Path file : files) {
      try (InputStream compressed = Files.newInputStream(file)) {
        History part = MAPPER.readValue(new GZIPInputStream(compressed), History.class);
        merged.controls.addAll(part.controls);
        merged.sources.addAll(part.sources);
        merged.sinks.addAll(part.sinks);
        merged.delays.addAll(part.delays);
      } catch (JacksonException | IOException e) {
        throw new IOException(
            "Invalid history: file=%s, cause=%s".formatted(file, e.getMessage()), e);
      }
    }
    return merged;
  }

  /** Writes the file {@code name} with {@link #FILE_SUFFIX} in {@code directory}. */
  public void writeFile(Path directory, String name) throws IOException {
    Files.createDirectories(directory);
    try (OutputStream output =
        new GZIPOutputStream(Files.newOutputStream(directory.resolve(name + FILE_SUFFIX)))) {
      MAPPER.writeValue(output, this);
    }
  }
}
