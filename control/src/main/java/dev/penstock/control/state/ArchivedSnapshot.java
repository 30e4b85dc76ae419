package dev.penstock.control.state;

import dev.penstock.control.api.Token;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeKind;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** A {@link StoredSnapshot} in a backup. It is compressed, so that one message can hold it. */
public final class ArchivedSnapshot {
  private ArchivedSnapshot() {}

  public static byte[] compress(byte[] snapshot) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (GZIPOutputStream output = new GZIPOutputStream(bytes)) {
      output.write(snapshot);
    }
    return bytes.toByteArray();
  }

  /** Returns the id of each partition's ingestor, by the id of the partition. */
  public static Map<Long, String> readIngestorIds(byte[] archived) {
    ControlState state = StoredSnapshot.restoreState(decompress(archived));
    Map<Long, String> ingestorIds = new HashMap<>();
    for (Assignment instance : state.getAssignments().getAll()) {
      NodeRecord node = state.findNode(FlowNode.getNodeKey(instance.id()));
      if (instance.isLog() && node != null && node.definition().kind() == NodeKind.INGESTOR) {
        ingestorIds.put(instance.id(), node.definition().nodeId());
      }
    }
    return ingestorIds;
  }

  /** Returns the tokens that a restore makes valid, the most privileged first. */
  public static List<Token> readTokens(byte[] archived) {
    return StoredSnapshot.restoreState(decompress(archived))
        .getAccess()
        .getTokens()
        .listTokens()
        .stream()
        .filter(token -> !token.name().equals(Token.BOOTSTRAP.name()))
        .sorted(Comparator.comparing(Token::role).reversed().thenComparing(Token::name))
        .toList();
  }

  public static byte[] decompress(byte[] archived) {
    try (InputStream input = new GZIPInputStream(new ByteArrayInputStream(archived))) {
      return input.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
