package dev.penstock.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares the schemas with those of every release. {@code docs/development.md} has the rules. */
final class SchemaCompatibilityTest {
  private static final int FIRST_TEST_PROTOCOL_ID = 1000;

  private final Set<String> problems = new TreeSet<>();
  private final Set<List<Descriptor>> comparedPairs = new HashSet<>();

  @Test
  void readsWhatRelease010Stored() {
    compareWithVersion1(Schemas.CURRENT);
    assertThat(problems).isEmpty();
  }

  @Test
  void readsWhatLaterReleasesStoredAndSent() throws Exception {
    try (Stream<Path> files = Files.list(Path.of("released"))) {
      for (Path file : files.toList()) {
        Schemas released = Schemas.link(FileDescriptorSet.parseFrom(Files.readAllBytes(file)));
        for (String roots :
            List.of("Protocols", "StoredValues", "ExchangedValues", "v1.StoredValues")) {
          compareMessages(
              released.getMessage("penstock." + roots),
              Schemas.CURRENT.getMessage("penstock." + roots));
        }
      }
    }
    assertThat(comparedPairs).hasSizeGreaterThan(100);
    assertThat(problems).isEmpty();
  }

  @Test
  void detectsIncompatibleEdits() throws Exception {
    assertThat(editMark(mark -> mark.removeField(0))).containsExactly("removed Mark.position");
    assertThat(editMark(mark -> mark.getFieldBuilder(0).setNumber(99)))
        .containsExactly("removed Mark.position", "renumbered Mark.position");
    assertThat(
            editMark(mark -> {
              mark.getFieldBuilder(0).setNumber(2);
              mark.getFieldBuilder(1).setNumber(1);
            }))
        .containsExactly("renumbered Mark.next_offset", "renumbered Mark.position");
    assertThat(
            editMark(mark -> mark.getFieldBuilder(0).setType(FieldDescriptorProto.Type.TYPE_INT64)))
        .containsExactly("retyped Mark.position");
  }

  @Test
  void acceptsCompatibleEdits() throws Exception {
    assertThat(editMark(mark -> mark.getFieldBuilder(0).setName("renamed"))).isEmpty();
    assertThat(
            editMark(
                mark -> mark.addField(mark.getField(0).toBuilder().setName("added").setNumber(99))))
        .isEmpty();
    assertThat(
            editMark(mark -> mark.removeField(0).addReservedRangeBuilder().setStart(1).setEnd(2)))
        .isEmpty();
  }

  /** Returns the problems after {@code edit} of the current schema of {@code Mark}. */
  private Set<String> editMark(Consumer<DescriptorProto.Builder> edit)
      throws IOException, DescriptorValidationException {
    try (InputStream input = Schemas.class.getResourceAsStream("schemas.binpb")) {
      FileDescriptorSet.Builder set = FileDescriptorSet.parseFrom(input).toBuilder();
      set.getFileBuilderList().stream()
          .filter(file -> file.getPackage().equals("penstock"))
          .flatMap(file -> file.getMessageTypeBuilderList().stream())
          .filter(message -> message.getName().equals("Mark"))
          .forEach(edit);
      problems.clear();
      compareWithVersion1(Schemas.link(set.build()));
      return problems;
    }
  }

  private void compareWithVersion1(Schemas schemas) {
    compareMessages(
        schemas.getMessage("penstock.v1.StoredValues"),
        schemas.getMessage("penstock.StoredValues"));
  }

  private void compareMessages(Descriptor released, Descriptor current) {
    if (!comparedPairs.add(List.of(released, current))) {
      return;
    }
    boolean isRoots =
        released.getFile().getName().endsWith("roots.proto")
            || released.getName().equals("StoredValues");
    for (FieldDescriptor before : released.getFields()) {
      if (isRoots && before.getNumber() >= FIRST_TEST_PROTOCOL_ID) {
        continue;
      }
      String name = released.getName() + "." + before.getName();
      FieldDescriptor namesake = current.findFieldByName(before.getName());
      if (namesake != null && namesake.getNumber() != before.getNumber()) {
        problems.add("renumbered " + name);
      }
      FieldDescriptor after = current.findFieldByNumber(before.getNumber());
      if (after == null) {
        // An unknown field is skipped, but an unknown variant cannot be.
        if (!current.isReservedNumber(before.getNumber()) || before.getContainingOneof() != null) {
          problems.add("removed " + name);
        }
      } else if (!isRoots && !describeType(before).equals(describeType(after))) {
        problems.add("retyped " + name);
      } else if (before.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
        compareMessages(before.getMessageType(), after.getMessageType());
      } else if (before.getJavaType() == FieldDescriptor.JavaType.ENUM) {
        compareEnums(before, after);
      }
    }
    for (FieldDescriptor added : current.getFields()) {
      if (released.isReservedNumber(added.getNumber())) {
        problems.add("reused the number of " + current.getName() + "." + added.getName());
      }
    }
  }

  private void compareEnums(FieldDescriptor before, FieldDescriptor after) {
    for (EnumValueDescriptor value : before.getEnumType().getValues()) {
      EnumValueDescriptor namesake = after.getEnumType().findValueByName(value.getName());
      if (after.getEnumType().findValueByNumber(value.getNumber()) == null) {
        problems.add("removed " + value.getName());
      } else if (namesake != null && namesake.getNumber() != value.getNumber()) {
        problems.add("renumbered " + value.getName());
      }
    }
  }

  private static List<Object> describeType(FieldDescriptor field) {
    return List.of(field.getType(), field.isRepeated(), field.getContainingOneof() != null);
  }
}
