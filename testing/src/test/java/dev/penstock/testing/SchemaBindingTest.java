package dev.penstock.testing;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaCodeUnit;
import com.tngtech.archunit.core.domain.JavaMethodCall;
import com.tngtech.archunit.core.domain.ReferencedClassObject;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.penstock.control.state.StorageFormat;
import dev.penstock.protocol.RecordCodec;
import dev.penstock.runtime.Network;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Binds every type that the servers encode, so a record that differs from its schema fails here.
 */
final class SchemaBindingTest {
  @Test
  void everyEncodedTypeMatchesItsSchema() {
    List<JavaClass> types =
        new ClassFileImporter()
                .withImportOption(new ImportOption.DoNotIncludeTests())
                .importPackages("dev.penstock")
                .stream()
                .flatMap(type -> type.getCodeUnits().stream())
                .filter(SchemaBindingTest::createsCodec)
                .flatMap(code -> code.getReferencedClassObjects().stream())
                .map(ReferencedClassObject::getValue)
                .filter(type -> type.isRecord() || type.reflect().isSealed())
                .distinct()
                .toList();
    assertThat(types).hasSizeGreaterThan(20).allSatisfy(type -> RecordCodec.of(type.reflect()));
  }

  private static boolean createsCodec(JavaCodeUnit code) {
    return code.getMethodCallsFromSelf().stream().anyMatch(SchemaBindingTest::takesEncodedType);
  }

  private static boolean takesEncodedType(JavaMethodCall call) {
    JavaClass owner = call.getTargetOwner();
    return owner.isEquivalentTo(StorageFormat.class)
        || (owner.isEquivalentTo(RecordCodec.class) && call.getName().equals("of"))
        || (owner.isAssignableTo(Network.class) && call.getName().equals("openEndpoint"));
  }
}
