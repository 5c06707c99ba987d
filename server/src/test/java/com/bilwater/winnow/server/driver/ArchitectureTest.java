package com.bilwater.winnow.server.driver;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.fields;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The driver's classes keep their state private and their dependency cycles small. */
class ArchitectureTest {
  private static final String ROOT = JobDriver.class.getPackageName();
  private static final int MAX_CYCLE_FILES = 3;

  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages(ROOT);

  @Test
  void onlyItsOwnPackageAssignsAField() {
    fields().that().arePublic().or().areProtected().should().beFinal().check(CLASSES);
  }

  @Test
  void dependencyCyclesAreSmall() {
    Map<String, Set<String>> reachableFiles = new HashMap<>();
    for (JavaClass type : CLASSES) {
      Set<String> targets = reachableFiles.computeIfAbsent(getFileName(type), _ -> new HashSet<>());
      type.getDirectDependenciesFromSelf().stream()
          .map(dependency -> dependency.getTargetClass().getBaseComponentType())
          .filter(target -> target.getPackageName().startsWith(ROOT))
          .forEach(target -> targets.add(getFileName(target)));
    }
    reachableFiles.forEach(
        (intermediate, targets) ->
            reachableFiles.values().stream()
                .filter(files -> files.contains(intermediate))
                .forEach(files -> files.addAll(targets)));

    reachableFiles.forEach(
        (file, targets) ->
            assertThat(targets)
                .filteredOn(target -> reachableFiles.get(target).contains(file))
                .hasSizeLessThanOrEqualTo(MAX_CYCLE_FILES));
  }

  private static String getFileName(JavaClass type) {
    return type.getName().replaceFirst("[$].*", "");
  }
}
