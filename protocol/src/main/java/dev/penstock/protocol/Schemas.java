package dev.penstock.protocol;

import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The compiled {@code .proto} files of one release. Immutable. */
public final class Schemas {
  /** The schemas of this build. */
  public static final Schemas CURRENT = readResource("schemas.binpb");

  private final Map<String, Descriptor> messagesByName = new HashMap<>();

  private Schemas() {}

  /** Reads a descriptor set from this package's resources. */
  static Schemas readResource(String name) {
    try (InputStream input = Schemas.class.getResourceAsStream(name)) {
      return link(FileDescriptorSet.parseFrom(Objects.requireNonNull(input, name)));
    } catch (IOException | DescriptorValidationException e) {
      throw new IllegalStateException("Cannot read the descriptor set resource=" + name, e);
    }
  }

  /** Links files, each of which follows its imports. */
  static Schemas link(FileDescriptorSet set) throws DescriptorValidationException {
    Schemas schemas = new Schemas();
    Map<String, FileDescriptor> files = new HashMap<>();
    for (FileDescriptorProto file : set.getFileList()) {
      FileDescriptor[] imports =
          file.getDependencyList().stream().map(files::get).toArray(FileDescriptor[]::new);
      FileDescriptor linked = FileDescriptor.buildFrom(file, imports);
      files.put(file.getName(), linked);
      schemas.addMessages(linked.getMessageTypes());
    }
    return schemas;
  }

  /** Returns the message with the name of {@code type}, with or without its enclosing classes. */
  public Descriptor getMessage(Class<?> type) {
    String nestedName = type.getName().substring(type.getPackageName().length()).replace('$', '.');
    Descriptor nested = messagesByName.get("penstock" + nestedName);
    return nested != null ? nested : getMessage("penstock." + type.getSimpleName());
  }

  Descriptor getMessage(String fullName) {
    Descriptor message = messagesByName.get(fullName);
    if (message == null) {
      throw new IllegalArgumentException("No schema in the protocol module: message=" + fullName);
    }
    return message;
  }

  /** Returns the id of the protocol whose messages have {@code type}. */
  public int getProtocolId(Class<?> type) {
    FieldDescriptor field = findRoot("penstock.Protocols", getMessage(type));
    if (field == null) {
      throw new IllegalArgumentException("Protocols in roots.proto lacks type=" + type.getName());
    }
    return field.getNumber();
  }

  /** Returns the layout in which release 0.1.0 stored {@code message}, or null if it did not. */
  public @Nullable Descriptor findVersion1Layout(Descriptor message) {
    FieldDescriptor root = findRoot("penstock.StoredValues", message);
    FieldDescriptor layout =
        root == null
            ? null
            : getMessage("penstock.v1.StoredValues").findFieldByNumber(root.getNumber());
    return layout == null ? null : layout.getMessageType();
  }

  private @Nullable FieldDescriptor findRoot(String rootsName, Descriptor message) {
    return getMessage(rootsName).getFields().stream()
        .filter(field -> field.getMessageType().equals(message))
        .findFirst()
        .orElse(null);
  }

  private void addMessages(List<Descriptor> messages) {
    for (Descriptor message : messages) {
      messagesByName.put(message.getFullName(), message);
      addMessages(message.getNestedTypes());
    }
  }
}
