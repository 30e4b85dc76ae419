package dev.penstock.testing;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.Dependency;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.Test;

/** The dependency rules of {@code docs/architecture.md}. */
final class ArchitectureTest {
  private static final String ROOT_PACKAGE = "dev.penstock.";
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("dev.penstock");

  /** A module may use the listed modules, and whatever those may use. */
  private static final Map<String, List<String>> DIRECT_DEPENDENCIES =
      Map.ofEntries(
          Map.entry("core", List.of()),
          Map.entry("protocol", List.of()),
          Map.entry("runtime", List.of("core", "protocol")),
          Map.entry("simulation", List.of("runtime")),
          Map.entry("consensus", List.of("runtime")),
          Map.entry("operator", List.of("core")),
          Map.entry("graph", List.of("operator")),
          Map.entry("log", List.of("runtime")),
          Map.entry("slice", List.of("graph", "log")),
          Map.entry("control", List.of("slice")),
          Map.entry("engine", List.of("slice")),
          Map.entry("client", List.of("core")),
          Map.entry("ingest", List.of("engine", "client")),
          Map.entry("connectors", List.of("client")),
          Map.entry("server", List.of("consensus", "control", "ingest", "connectors")),
          Map.entry("bench", List.of("client", "runtime")),
          Map.entry("cli", List.of("server", "bench")));

  private static final String[] PROTOCOL_PACKAGES = {
    "dev.penstock.log..", "dev.penstock.slice..", "dev.penstock.engine..", "dev.penstock.control.."
  };

  @Test
  void modulesUseOnlyTheirDeclaredDependencies() {
    Set<String> modules = new HashSet<>();
    for (JavaClass source : CLASSES) {
      modules.add(getModule(source));
      Set<String> allowedModules = listAllowedModules(getModule(source));
      assertThat(source.getDirectDependenciesFromSelf())
          .filteredOn(dependency -> isForbidden(dependency, allowedModules))
          .isEmpty();
    }
    assertThat(modules).isEqualTo(DIRECT_DEPENDENCIES.keySet());
  }

  @Test
  void packagesHaveNoCycles() {
    slices().matching("dev.penstock.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void onlyConsensusUsesRatis() {
    noClasses()
        .that()
        .resideOutsideOfPackage("dev.penstock.consensus..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("org.apache.ratis..")
        .check(CLASSES);
  }

  @Test
  void protocolLogicUsesOnlyTheInjectedNetworkAndDisk() {
    noClasses()
        .that()
        .resideInAnyPackage(PROTOCOL_PACKAGES)
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "dev.penstock.runtime.system..",
            "dev.penstock.runtime.mesh..",
            "io.netty.channel..",
            "java.nio.channels..")
        .check(CLASSES);
  }

  @Test
  void protocolLogicUsesOnlyTheInjectedClockAndRandomness() {
    noClasses()
        .that()
        .resideInAnyPackage(PROTOCOL_PACKAGES)
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(ThreadLocalRandom.class, "current")
        .check(CLASSES);
  }

  private static boolean isForbidden(Dependency dependency, Set<String> allowedModules) {
    JavaClass target = dependency.getTargetClass().getBaseComponentType();
    return target.getName().startsWith(ROOT_PACKAGE) && !allowedModules.contains(getModule(target));
  }

  private static Set<String> listAllowedModules(String module) {
    assertThat(DIRECT_DEPENDENCIES).containsKey(module);
    Set<String> modules = new HashSet<>(Set.of(module));
    DIRECT_DEPENDENCIES.get(module).forEach(direct -> modules.addAll(listAllowedModules(direct)));
    return modules;
  }

  private static String getModule(JavaClass type) {
    return type.getName().substring(ROOT_PACKAGE.length()).split("\\.", -1)[0];
  }
}
