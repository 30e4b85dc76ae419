package dev.penstock.connectors.schemaregistry;

import com.google.protobuf.AnyProto;
import com.google.protobuf.ApiProto;
import com.google.protobuf.DescriptorProtos;
import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.EnumDescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DurationProto;
import com.google.protobuf.EmptyProto;
import com.google.protobuf.FieldMaskProto;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.SourceContextProto;
import com.google.protobuf.StructProto;
import com.google.protobuf.TimestampProto;
import com.google.protobuf.TypeProto;
import com.google.protobuf.WrappersProto;
import com.google.type.CalendarPeriodProto;
import com.google.type.ColorProto;
import com.google.type.DateProto;
import com.google.type.DateTimeProto;
import com.google.type.DayOfWeekProto;
import com.google.type.DecimalProto;
import com.google.type.ExprProto;
import com.google.type.FractionProto;
import com.google.type.IntervalProto;
import com.google.type.LatLngProto;
import com.google.type.MoneyProto;
import com.google.type.MonthProto;
import com.google.type.PhoneNumberProto;
import com.google.type.PostalAddressProto;
import com.google.type.QuaternionProto;
import com.google.type.TimeOfDayProto;
import com.squareup.wire.Syntax;
import com.squareup.wire.schema.Field;
import com.squareup.wire.schema.Location;
import com.squareup.wire.schema.ProtoType;
import com.squareup.wire.schema.internal.parser.EnumElement;
import com.squareup.wire.schema.internal.parser.FieldElement;
import com.squareup.wire.schema.internal.parser.MessageElement;
import com.squareup.wire.schema.internal.parser.OneOfElement;
import com.squareup.wire.schema.internal.parser.ProtoFileElement;
import com.squareup.wire.schema.internal.parser.ProtoParser;
import com.squareup.wire.schema.internal.parser.TypeElement;
import dev.penstock.core.format.FormatException;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Builds descriptors from the {@code .proto} text that a registry returns, which protobuf-java
 * cannot parse, or from a descriptor in base64. Services, extensions and options other than {@code
 * map_entry} are omitted, so an import that only defines options need not be registered.
 */
final class ProtoFiles {
  private static final String ROOT_NAME = "schema.proto";
  private static final String ENTRY_PREFIX = "_";

  /** Serializers do not register these imports. */
  private static final List<FileDescriptor> WELL_KNOWN_FILES =
      List.of(
          AnyProto.getDescriptor(),
          DurationProto.getDescriptor(),
          EmptyProto.getDescriptor(),
          FieldMaskProto.getDescriptor(),
          StructProto.getDescriptor(),
          TimestampProto.getDescriptor(),
          WrappersProto.getDescriptor(),
          ApiProto.getDescriptor(),
          DescriptorProtos.getDescriptor(),
          SourceContextProto.getDescriptor(),
          TypeProto.getDescriptor(),
          CalendarPeriodProto.getDescriptor(),
          ColorProto.getDescriptor(),
          DateProto.getDescriptor(),
          DateTimeProto.getDescriptor(),
          DayOfWeekProto.getDescriptor(),
          DecimalProto.getDescriptor(),
          ExprProto.getDescriptor(),
          FractionProto.getDescriptor(),
          IntervalProto.getDescriptor(),
          LatLngProto.getDescriptor(),
          MoneyProto.getDescriptor(),
          MonthProto.getDescriptor(),
          PhoneNumberProto.getDescriptor(),
          PostalAddressProto.getDescriptor(),
          QuaternionProto.getDescriptor(),
          TimeOfDayProto.getDescriptor());

  private static final Map<String, String> CONFLUENT_FILES =
      Map.of(
          "confluent/type/decimal.proto",
          "package confluent.type; message Decimal { bytes value = 1; uint32 precision = 2; int32 scale = 3; }",
          "confluent/type/variant.proto",
          "package confluent.type; message Variant { bytes metadata = 1; bytes value = 2; }");

  private final Map<String, FileDescriptor> filesByName = new HashMap<>();

  private ProtoFiles() {}

  static FileDescriptor parseSchema(RegisteredSchema schema) {
    ProtoFiles files = new ProtoFiles();
    WELL_KNOWN_FILES.forEach(file -> files.filesByName.put(file.getName(), file));
    CONFLUENT_FILES.forEach((name, text) -> files.addFile(name, "syntax = \"proto3\"; " + text));
    schema.references().forEach(files::addFile);
    FileDescriptorProto root = parseFile(ROOT_NAME, schema.text());
    // The message indexes of a file that only exports another one refer to that.
    FileDescriptor exported =
        root.getMessageTypeCount() + root.getEnumTypeCount() == 0
                && root.getPublicDependencyCount() == 1
            ? files.filesByName.get(root.getDependency(root.getPublicDependency(0)))
            : null;
    return exported == null ? files.buildFile(ROOT_NAME, root) : exported;
  }

  private void addFile(String name, String text) {
    if (!filesByName.containsKey(name)) {
      filesByName.put(name, buildFile(name, parseFile(name, text)));
    }
  }

  /** Returns false for the entry type of a {@code map<>}. */
  static boolean isDeclared(Descriptor type) {
    return !type.getOptions().getMapEntry() || !type.getName().startsWith(ENTRY_PREFIX);
  }

  private static FileDescriptorProto parseFile(String name, String text) {
    // A declaration has a space, which base64 has not.
    if (text.strip().matches("[A-Za-z0-9+/]++={0,2}")) {
      try {
        FileDescriptorProto.Builder file =
            FileDescriptorProto.parseFrom(Base64.getDecoder().decode(text.strip())).toBuilder();
        file.getMessageTypeBuilderList().forEach(ProtoFiles::renameEntryTypes);
        return file.build();
      } catch (InvalidProtocolBufferException e) {
        throw new FormatException("%s is no descriptor: %s".formatted(name, e.getMessage()));
      }
    }
    ProtoFileElement parsed = ProtoParser.Companion.parse(Location.get(name), text);
    FileDescriptorProto.Builder file =
        FileDescriptorProto.newBuilder()
            .setSyntax(parsed.getSyntax() == Syntax.PROTO_3 ? "proto3" : "proto2");
    parsed
        .getPublicImports()
        .forEach(path -> file.addPublicDependency(file.getDependencyCount()).addDependency(path));
    if (parsed.getPackageName() != null) {
      file.setPackage(parsed.getPackageName());
    }
    DescriptorProto.Builder types = convertTypes(parsed.getTypes());
    return file.addAllMessageType(types.getNestedTypeList())
        .addAllEnumType(types.getEnumTypeList())
        .build();
  }

  private FileDescriptor buildFile(String name, FileDescriptorProto parsed) {
    FileDescriptorProto.Builder file =
        parsed.toBuilder()
            .setName(name)
            .clearService()
            .clearExtension()
            .clearPublicDependency()
            .clearWeakDependency()
            .clearDependency()
            .addAllDependency(filesByName.keySet());
    try {
      return FileDescriptor.buildFrom(
          file.build(), filesByName.values().toArray(FileDescriptor[]::new));
    } catch (DescriptorValidationException e) {
      throw new FormatException(String.valueOf(e.getMessage()));
    }
  }

  /** Returns an unnamed message in which {@code types} are nested. */
  private static DescriptorProto.Builder convertTypes(List<TypeElement> types) {
    DescriptorProto.Builder parent = DescriptorProto.newBuilder();
    for (TypeElement type : types) {
      if (type instanceof MessageElement message) {
        parent.addNestedType(convertMessage(message));
      } else if (type instanceof EnumElement enumeration) {
        EnumDescriptorProto.Builder converted = parent.addEnumTypeBuilder().setName(type.getName());
        enumeration
            .getConstants()
            .forEach(constant ->
                converted
                    .addValueBuilder()
                    .setName(constant.getName())
                    .setNumber(constant.getTag()));
      }
    }
    return parent;
  }

  private static DescriptorProto convertMessage(MessageElement element) {
    DescriptorProto.Builder message =
        convertTypes(element.getNestedTypes()).setName(element.getName());
    // A serializer that registers a generated class writes each map as such a nested message.
    if (element.getOptions().stream()
        .anyMatch(option ->
            option.getName().equals("map_entry") && option.getValue().toString().equals("true"))) {
      message.getOptionsBuilder().setMapEntry(true);
    }
    for (OneOfElement oneOf : element.getOneOfs()) {
      int index = message.getOneofDeclCount();
      message.addOneofDeclBuilder().setName(oneOf.getName());
      oneOf.getFields().forEach(field -> addField(message, field).setOneofIndex(index));
    }
    for (FieldElement field : element.getFields()) {
      FieldDescriptorProto.Builder added = addField(message, field);
      if (field.getLabel() == Field.Label.OPTIONAL) {
        // A descriptor of proto3 expresses presence as a oneof of one field.
        added.setOneofIndex(message.getOneofDeclCount());
        message.addOneofDeclBuilder().setName("_" + field.getName());
      }
    }
    sortNestedTypes(message, element);
    return message.build();
  }

  /** As in a compiler's descriptor, the entry type of a map has the position of its field. */
  private static void sortNestedTypes(DescriptorProto.Builder message, MessageElement element) {
    Map<String, Location> locationsByName = new HashMap<>();
    element
        .getFields()
        .forEach(field -> locationsByName.put(formatEntryName(field), field.getLocation()));
    element
        .getNestedTypes()
        .forEach(type -> locationsByName.put(type.getName(), type.getLocation()));
    List<DescriptorProto> sorted =
        message.getNestedTypeList().stream()
            .sorted(
                Comparator.comparing(
                    type -> locationsByName.getOrDefault(type.getName(), element.getLocation()),
                    Comparator.comparingInt(Location::getLine)
                        .thenComparingInt(Location::getColumn)))
            .toList();
    message.clearNestedType().addAllNestedType(sorted);
  }

  /** Gives the entry types of a descriptor the prefix that those of a schema's text get. */
  private static void renameEntryTypes(DescriptorProto.Builder message) {
    for (DescriptorProto.Builder nested : message.getNestedTypeBuilderList()) {
      if (nested.getOptions().getMapEntry()) {
        String name = nested.getName();
        nested.setName(ENTRY_PREFIX + name);
        message.getFieldBuilderList().stream()
            .filter(field ->
                field.getTypeName().equals(name)
                    || field.getTypeName().endsWith(message.getName() + "." + name))
            .forEach(field -> field.setTypeName(ENTRY_PREFIX + name));
      }
      renameEntryTypes(nested);
    }
  }

  private static String formatEntryName(FieldElement map) {
    return ENTRY_PREFIX + map.getName() + "Entry";
  }

  private static FieldDescriptorProto.Builder addField(
      DescriptorProto.Builder message, FieldElement element) {
    FieldDescriptorProto.Builder field =
        message.addFieldBuilder().setName(element.getName()).setNumber(element.getTag());
    ProtoType type = ProtoType.get(element.getType());
    if (type.isMap()) {
      DescriptorProto.Builder entry =
          message.addNestedTypeBuilder().setName(formatEntryName(element));
      entry.getOptionsBuilder().setMapEntry(true);
      setType(entry.addFieldBuilder().setName("key").setNumber(1), type.getKeyType());
      setType(entry.addFieldBuilder().setName("value").setNumber(2), type.getValueType());
      field.setTypeName(entry.getName());
    } else {
      setType(field, type);
    }
    if (type.isMap() || element.getLabel() == Field.Label.REPEATED) {
      field.setLabel(FieldDescriptorProto.Label.LABEL_REPEATED);
    }
    if (element.getDefaultValue() != null) {
      field.setDefaultValue(element.getDefaultValue());
    }
    return field;
  }

  private static void setType(FieldDescriptorProto.Builder field, @Nullable ProtoType type) {
    if (Objects.requireNonNull(type).isScalar()) {
      field.setType(
          FieldDescriptorProto.Type.valueOf("TYPE_" + type.toString().toUpperCase(Locale.ROOT)));
    } else {
      field.setTypeName(type.toString());
    }
  }
}
