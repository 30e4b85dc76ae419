package dev.penstock.server.backup;

import dev.penstock.control.state.ArchivedSnapshot;
import dev.penstock.log.LogCut;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Finds where a backup has cut each ingestor, which tells the sources what to send again. */
public final class ArchiveSummary {
  private final ArchivePart.Manifest manifest;
  private final Map<Long, PartitionHead> headsByPartitionId = new HashMap<>();
  private final Map<String, List<PartitionHead>> headsByIngestorId = new TreeMap<>();

  ArchiveSummary(ArchivePart.Manifest manifest) {
    this.manifest = manifest;
    Map<Long, String> ingestorIds = ArchivedSnapshot.readIngestorIds(manifest.controlState());
    for (LogCut log : manifest.logs()) {
      String ingestorId = ingestorIds.get(log.logId());
      if (ingestorId != null) {
        PartitionHead head = new PartitionHead(log.logId());
        headsByPartitionId.put(log.logId(), head);
        headsByIngestorId.computeIfAbsent(ingestorId, _ -> new ArrayList<>()).add(head);
      }
    }
  }

  /** Reads a whole archive, and returns the document that its restore would. */
  public static ObjectNode summarizeArchive(InputStream input) throws IOException {
    ArchiveReader archive = new ArchiveReader(input);
    ArchiveSummary summary = new ArchiveSummary(archive.getManifest());
    for (ArchivePart part = archive.readPart(); part != null; part = archive.readPart()) {
      summary.addPart(part);
    }
    return summary.createDocument();
  }

  void addPart(ArchivePart part) {
    if (part instanceof ArchivePart.Entries entries) {
      PartitionHead head = headsByPartitionId.get(entries.logId());
      if (head != null) {
        entries.payloads().forEach(head::readEntry);
      }
    }
  }

  /** {@code nextIds} has the lowest id of each partition that the backup does not have. */
  ObjectNode createDocument() {
    ObjectNode document =
        JsonMapper.shared()
            .createObjectNode()
            .put("revision", manifest.revision())
            .put("time", manifest.getCutTime().toString());
    ArrayNode tokens = document.putArray("tokens");
    ArchivedSnapshot.readTokens(manifest.controlState()).forEach(token -> tokens.add(token.name()));
    ArrayNode ingestors = document.putArray("ingestors");
    headsByIngestorId.forEach((id, heads) -> {
      ArrayNode nextIds =
          ingestors
              .addObject()
              .put("id", id)
              .put("records", heads.stream().mapToLong(PartitionHead::getRecordCount).sum())
              .putArray("nextIds");
      heads.forEach(head -> nextIds.add(head.getNextRecordId()));
    });
    return document;
  }
}
