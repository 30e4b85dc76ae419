package dev.penstock.cli.source;

import dev.penstock.core.data.RestoreGap;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds the checkpoint of one file in the state directory. Each history of the data has its own for
 * each period of the ingestor's lineage, and nothing else changes it. A history is named after its
 * latest restore, or without one after its cluster. A checkpoint starts as a copy of that of its
 * nearest ancestor.
 */
final class CheckpointDirectory {
  /**
   * The file under one period of the ingestor.
   *
   * @param rootName the checkpoint of the history before the first restore
   * @param formerClusterId the id that the previous run saw with the same token, or empty
   */
  private record Subject(String text, String rootName, String formerClusterId) {
    String getName(String history) {
      return SourceFile.hashText(history + text);
    }
  }

  /** A checkpoint of the cluster {@code clusterId}, which is empty if that is unknown. */
  private record Candidate(String name, String clusterId, long savedNanos) {}

  private final Path directory;
  private final Destination destination;
  private final List<RestoreGap> gaps;
  private final List<Subject> subjects = new ArrayList<>();

  /**
   * Registers {@code file} for the cluster.
   *
   * @param clusterId empty if the server reports none; the id last seen with {@code token}, or else
   *     the token, then identifies the cluster
   */
  CheckpointDirectory(
      Path directory, String clusterId, Destination destination, String token, Path file)
      throws IOException {
    this.directory = Files.createDirectories(directory);
    this.destination = destination;
    gaps = destination.getRestoreGaps();
    for (String period : destination.getLineage()) {
      subjects.add(registerSubject("\n" + period + "\n" + file.toRealPath(), clusterId, token));
    }
  }

  /** Opens the checkpoint. Unless {@code again}, throws if its ancestor is ambiguous. */
  CheckpointFile openCheckpoint(boolean again) throws IOException {
    String name =
        gaps.isEmpty()
            ? subjects.getFirst().rootName
            : subjects.getFirst().getName(getHistory(gaps.getLast()));
    for (RestoreGap gap : gaps.reversed()) {
      copyFromHistory(getHistory(gap), name);
    }
    // An archive from before release 0.5.0 does not name its cluster.
    boolean isRootUnknown = !gaps.isEmpty() && gaps.getFirst().originalClusterId().isEmpty();
    List<Candidate> ambiguous = isRootUnknown ? copyFromOriginal(name) : List.of();
    copyFromEarlierRelease(name);
    for (Subject subject : subjects) {
      copyIfAbsent(subject.rootName, name);
    }
    for (Subject subject : subjects) {
      if (isRootUnknown && !subject.formerClusterId.isEmpty()) {
        copyIfAbsent(subject.getName(subject.formerClusterId), name);
      }
    }
    if (!again && !ambiguous.isEmpty() && !hasCheckpoint(name)) {
      throw new IOException(
          "The restored backup does not name its cluster, and has no receipt for this file, which was sent to clusterIds=%s; write the id of the backup's cluster to %s, or pass --again to send all of the file\nNothing was sent."
              .formatted(ambiguous.stream().map(Candidate::clusterId).toList(), getOriginalPath()));
    }
    return new CheckpointFile(directory, name);
  }

  /**
   * Copies the checkpoint of the first backup's cluster, which a receipt for any file identifies.
   * Without one, returns the checkpoints whose receipts may have expired there.
   */
  private List<Candidate> copyFromOriginal(String name) throws IOException {
    if (Files.exists(getOriginalPath())) {
      copyFromHistory(Files.readString(getOriginalPath()).strip(), name);
      return List.of();
    }
    List<Candidate> ambiguous = new ArrayList<>();
    for (Candidate candidate : hasCheckpoint(name) ? List.<Candidate>of() : listCandidates()) {
      RequestJournal.Evidence evidence;
      try (CheckpointFile file = new CheckpointFile(directory, candidate.name)) {
        evidence = file.openJournal(destination).probeBackup(gaps.getFirst(), file);
      }
      if (evidence == RequestJournal.Evidence.PRESENT) {
        if (!candidate.clusterId.isEmpty()) {
          CheckpointFile.replaceFile(
              getOriginalPath(), candidate.clusterId.getBytes(StandardCharsets.UTF_8));
        }
        copyIfAbsent(candidate.name, name);
        return List.of();
      }
      if (evidence == RequestJournal.Evidence.UNKNOWN && !candidate.clusterId.isEmpty()) {
        ambiguous.add(candidate);
      }
    }
    return ambiguous;
  }

  /**
   * The {@code send} of release 0.4.0 saves under the ingestor's id also after a rename. Copies
   * that checkpoint if it is the latest, unless another ingestor has been renamed from that id.
   */
  private void copyFromEarlierRelease(String name) throws IOException {
    List<String> periods = destination.getLineage();
    String ingestorId = periods.getFirst().replaceFirst("#.*", "");
    int index = periods.indexOf(ingestorId);
    if (index <= 0
        || hasCheckpoint(name)
        || periods.stream().skip(1).anyMatch(period -> period.startsWith(ingestorId + "#"))) {
      return;
    }
    String earlierName = subjects.get(index).rootName;
    List<String> latestNames =
        listCandidates().stream()
            .map(Candidate::name)
            .filter(candidate ->
                subjects.stream().anyMatch(subject -> subject.rootName.equals(candidate)))
            .limit(1)
            .toList();
    if (latestNames.contains(earlierName)) {
      try (CheckpointFile source = new CheckpointFile(directory, earlierName)) {
        if (source.hasJournal()) {
          return;
        }
      }
      copyIfAbsent(earlierName, name);
    }
  }

  /** Returns the file's checkpoints of histories without a restore, the latest first. */
  private List<Candidate> listCandidates() throws IOException {
    Set<String> clusterIds = new TreeSet<>();
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory, "*.cluster")) {
      for (Path path : paths) {
        clusterIds.add(Files.readString(path));
      }
    }
    Map<String, String> clusterIdsByName = new LinkedHashMap<>();
    for (Subject subject : subjects) {
      Files.readAllLines(getRootsPath(subject.text))
          .forEach(name -> clusterIdsByName.put(name, ""));
      clusterIds.forEach(id -> clusterIdsByName.put(subject.getName(id), id));
    }
    List<Candidate> candidates = new ArrayList<>();
    for (Map.Entry<String, String> entry : clusterIdsByName.entrySet()) {
      if (hasCheckpoint(entry.getKey())) {
        try (CheckpointFile file = new CheckpointFile(directory, entry.getKey())) {
          if (!file.isPlaceholder()) {
            candidates.add(new Candidate(entry.getKey(), entry.getValue(), file.getSavedNanos()));
          }
        }
      }
    }
    candidates.sort(Comparator.comparingLong(Candidate::savedNanos).reversed());
    return candidates;
  }

  private Subject registerSubject(String text, String clusterId, String token) throws IOException {
    String tokenName = SourceFile.hashText(token + text);
    Path idPath = directory.resolve(tokenName + ".cluster");
    String knownId = Files.exists(idPath) ? Files.readString(idPath) : "";
    String id = clusterId.isEmpty() ? knownId : clusterId;
    String rootId =
        gaps.stream()
            .map(RestoreGap::originalClusterId)
            .filter(originalId -> !originalId.isEmpty())
            .findFirst()
            .orElse(id);
    String rootName = rootId.isEmpty() ? tokenName : SourceFile.hashText(rootId + text);
    Path rootsPath = getRootsPath(text);
    if (!Files.exists(rootsPath) || !Files.readAllLines(rootsPath).contains(rootName)) {
      Files.writeString(
          rootsPath,
          "\n" + rootName,
          StandardOpenOption.CREATE,
          StandardOpenOption.APPEND,
          StandardOpenOption.DSYNC);
    }
    if (!id.equals(knownId)) {
      if (knownId.isEmpty()) {
        copyIfAbsent(tokenName, rootName);
      }
      try (CheckpointFile source = new CheckpointFile(directory, tokenName)) {
        CheckpointFile.replaceFile(idPath, id.getBytes(StandardCharsets.UTF_8));
        source.writePlaceholder();
      }
    }
    return new Subject(text, rootName, knownId);
  }

  private void copyFromHistory(String history, String name) throws IOException {
    for (Subject subject : subjects) {
      copyIfAbsent(subject.getName(history), name);
    }
  }

  private void copyIfAbsent(String sourceName, String targetName) throws IOException {
    if (!hasCheckpoint(targetName) && hasCheckpoint(sourceName)) {
      try (CheckpointFile source = new CheckpointFile(directory, sourceName);
          CheckpointFile target = new CheckpointFile(directory, targetName)) {
        source.copyTo(target);
      }
    }
  }

  private boolean hasCheckpoint(String name) {
    return Files.exists(directory.resolve(name + ".json"));
  }

  /** Returns the list of the names of a subject's checkpoints of histories without a restore. */
  private Path getRootsPath(String subjectText) {
    return directory.resolve(SourceFile.hashText(subjectText) + ".roots");
  }

  /** Returns the file that holds the id of the first backup's cluster, once that is known. */
  private Path getOriginalPath() {
    return directory.resolve(SourceFile.hashText(getHistory(gaps.getFirst())) + ".original");
  }

  private static String getHistory(RestoreGap gap) {
    return gap.cutNanos() + "/" + gap.restoreNanos();
  }
}
