package com.bilwater.winnow.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.Dependency;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The product's packages depend on each other in one direction. */
class LayeringTest {
  private static final String PREFIX = "com.bilwater.winnow.";

  /** Each package may use only the earlier ones. */
  private static final List<String> LAYERS =
      List.of(
          "runtime",
          "core.codec",
          "core.data",
          "core.error",
          "core.hash",
          "core.io",
          "core.statistics",
          "core.job",
          "core.input",
          "core.round",
          "core.names",
          "core.page",
          "core.result",
          "core.system",
          "core.memory",
          "algorithms.graph",
          "algorithms.changes",
          "algorithms.kmeans.points",
          "algorithms.kmeans.search",
          "algorithms.kmeans.reclustering",
          "algorithms.kmeans.seeding",
          "algorithms.kmeans.totals",
          "algorithms.kmeans.sites",
          "algorithms.kmeans.planning",
          "algorithms.kmeans",
          "algorithms.attributes",
          "algorithms.matching",
          "algorithms.msf",
          "algorithms.pairs",
          "algorithms.names",
          "protocol.api",
          "protocol.security",
          "stores.listing",
          "protocol.message",
          "protocol.transport",
          "stores.source",
          "stores.local",
          "stores.s3",
          "stores",
          "formats.compression",
          "formats.result",
          "formats.schema",
          "formats.parquet",
          "formats.text",
          "formats.detection",
          "formats.table",
          "formats",
          "server.node",
          "server.http",
          "server.policy",
          "server.storage.store",
          "server.storage.replication",
          "server.storage.read",
          "server.storage.write",
          "server.storage",
          "server.driver.cluster",
          "server.driver.output",
          "server.driver.schedule",
          "server.driver.export",
          "server.driver.input",
          "server.driver.commit",
          "server.coordinator.catalog",
          "server.coordinator.health",
          "server.coordinator.term",
          "server.coordinator.fleet",
          "server.coordinator.admission",
          "server.migration",
          "server.driver.phase",
          "server.driver",
          "server.coordinator.jobs",
          "server.coordinator.progress",
          "server.coordinator.raft",
          "server.coordinator.repair",
          "server.coordinator.leader",
          "server.coordinator.service",
          "server.coordinator.api",
          "server.coordinator",
          "server.worker.relay",
          "server.worker.health",
          "server.worker.membership",
          "server.worker.driverhost",
          "server.worker.memory",
          "server.worker.result",
          "server.worker.download",
          "server.worker.export",
          "server.worker.task",
          "server.worker.input",
          "server.worker",
          "client.http",
          "client.download",
          "client.upload",
          "client",
          "reference",
          "generator",
          "cli.console",
          "cli.options",
          "cli.node",
          "cli.cluster",
          "cli.output",
          "cli.job",
          "cli.batch",
          "cli");

  private static final List<JavaClass> CLASSES =
      new ClassFileImporter()
              .withImportOption(
                  location ->
                      !location.contains("/system-tests/target/")
                          && !location.contains("/mock-s3/"))
              .importPackages("com.bilwater.winnow")
              .stream()
              .toList();

  @Test
  void listsEveryPackage() {
    assertThat(CLASSES).map(LayeringTest::getLayerName).hasSameElementsAs(LAYERS);
  }

  @Test
  void packagesUseOnlyLowerLayers() {
    List<String> upwardDependencies =
        CLASSES.stream()
            .flatMap(type -> type.getDirectDependenciesFromSelf().stream())
            .filter(
                dependency ->
                    getLayerIndex(dependency.getTargetClass())
                        > getLayerIndex(dependency.getOriginClass()))
            .map(Dependency::getDescription)
            .toList();

    assertThat(upwardDependencies).isEmpty();
  }

  /** Returns -1 for a library's class. */
  private static int getLayerIndex(JavaClass type) {
    return LAYERS.indexOf(getLayerName(type));
  }

  private static String getLayerName(JavaClass type) {
    return type.getBaseComponentType().getPackageName().replace(PREFIX, "");
  }
}
