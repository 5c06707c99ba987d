package com.bilwater.winnow.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Nodes get clocks, timed waits, threads, randomness and sockets only from their NodeRuntime. */
class RuntimeUsageTest {
  private static final String ROOT = "com.bilwater.winnow.";

  /** The classes that the simulation cannot run yet. Remove names, and never add one. */
  private static final Set<String> UNCONVERTED_CLASSES =
      Set.of(
          "BackupFile",
          "CertificateGenerator",
          "DiskMonitor",
          "ElectionTrigger",
          "EmbeddedCluster",
          "FlushMonitor",
          "GateFile",
          "GatedRpc",
          "HttpEndpoint",
          "HttpRelay",
          "MemberLock",
          "OutageDiagnosis",
          "PeerMonitor",
          "RatisLog",
          "TlsHandshake");

  /** Each matches the full name of a method or constructor, such as {@code a.B.c(long, a.D)}. */
  private static final List<String> FORBIDDEN_CALLS =
      List.of(
          // Clocks.
          "java.lang.System.(nanoTime|currentTimeMillis)\\(",
          "java.time.\\w+.(now|system\\w*)\\(",
          "java.util.Date.<init>\\(\\)",
          // Timed waits, and waits in a monitor.
          "java.lang.Thread.(sleep\\(|join\\([^)])",
          "[\\w.$]+\\.wait\\(",
          "java.util.concurrent.TimeUnit.(sleep|timedWait|timedJoin)\\(",
          "java.util.concurrent.locks.\\w+.(parkNanos|parkUntil|awaitNanos|awaitUntil)\\(",
          "java.util.concurrent.(?!ScheduledExecutorService.schedule|TimeUnit)[\\w.]+\\(.*TimeUnit",
          // Threads.
          "java.lang.Thread.(<init>|ofPlatform|ofVirtual|startVirtualThread)\\(",
          "java.util.concurrent.(Executors.new|ForkJoin|\\w*ThreadPoolExecutor.<init>)",
          "java.util.concurrent.Complet\\w+.\\w+Async\\((?!.*Executor)",
          "java.util.(Timer.<init>|stream.Gatherers.mapConcurrent)",
          "java.util.[\\w.]+\\.parallel\\w*\\(",
          // Randomness without a seed.
          "java.util.(Random|SplittableRandom).<init>\\(\\)",
          "java.util.(concurrent.ThreadLocalRandom.current|UUID.randomUUID)\\(",
          "java.util.random.RandomGenerator.(getDefault|of)\\(",
          "java.util.Collections.shuffle\\(java.util.List\\)",
          "java.security.SecureRandom.(<init>|getInstance)",
          "java.lang.(Strict)?Math.random\\(",
          // Sockets.
          "java.nio.channels.(\\w*SocketChannel|DatagramChannel|Selector).open\\(",
          "java.net.(\\w*Socket.<init>|URL.open|http.HttpClient.new)",
          "com.sun.net.httpserver.Https?Server.create\\(");

  private static final Pattern FORBIDDEN_CALL = Pattern.compile(String.join("|", FORBIDDEN_CALLS));

  /** Simulated nodes would share such a static field; it must be a NodeLocal. */
  private static final Pattern FORBIDDEN_STATIC_TYPE =
      Pattern.compile("java.util.concurrent\\..*|.*(Executor|ScopedLock)");

  @Test
  void onlyListedClassesBypassTheRuntime() {
    JavaClasses classes =
        new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages(ROOT + "protocol", ROOT + "server");
    Map<String, Set<String>> violationsByClass = findViolations(classes);

    assertThat(violationsByClass.keySet())
        .as("Remove each converted class from UNCONVERTED_CLASSES")
        .containsAll(UNCONVERTED_CLASSES);
    violationsByClass.keySet().removeAll(UNCONVERTED_CLASSES);
    assertThat(violationsByClass).as("Use NodeRuntime.getCurrent() for these").isEmpty();
  }

  @Test
  void eachKindOfViolationIsFound() {
    JavaClasses classes = new ClassFileImporter().importClasses(ViolatingExample.class);

    assertThat(findViolations(classes).get("RuntimeUsageTest"))
        .containsExactlyInAnyOrder(
            "static field PERMITS",
            "java.lang.System.nanoTime()",
            "java.lang.Thread.sleep(java.time.Duration)",
            "java.lang.Math.random()",
            "java.util.concurrent.Semaphore.tryAcquire(long, java.util.concurrent.TimeUnit)",
            "java.util.concurrent.CompletableFuture.runAsync(java.lang.Runnable)");
  }

  /** Returns the violations by the simple name of their top-level class. */
  private static Map<String, Set<String>> findViolations(JavaClasses classes) {
    Map<String, Set<String>> violationsByClass = new TreeMap<>();
    for (JavaClass type : classes) {
      Set<String> violations = streamViolations(type).collect(Collectors.toSet());
      if (!violations.isEmpty()) {
        String name = type.getName().replaceFirst("[$].*", "").replaceFirst(".*[.]", "");
        violationsByClass.computeIfAbsent(name, _ -> new TreeSet<>()).addAll(violations);
      }
    }
    return violationsByClass;
  }

  private static Stream<String> streamViolations(JavaClass type) {
    return Stream.concat(
        type.getCodeUnitAccessesFromSelf().stream()
            .map(access -> access.getTarget().getFullName())
            .filter(name -> FORBIDDEN_CALL.matcher(name).lookingAt()),
        type.getFields().stream()
            .filter(field -> field.getModifiers().contains(JavaModifier.STATIC))
            .filter(field -> FORBIDDEN_STATIC_TYPE.matcher(field.getRawType().getName()).matches())
            .map(field -> "static field " + field.getName()));
  }

  private static final class ViolatingExample {
    private static final Semaphore PERMITS = new Semaphore(1);

    LongSupplier bypassRuntime() throws InterruptedException {
      Thread.sleep(Duration.ofMillis((long) Math.random()));
      PERMITS.tryAcquire(1, TimeUnit.SECONDS);
      CompletableFuture.runAsync(PERMITS::release);
      CompletableFuture.runAsync(PERMITS::release, Runnable::run);
      return System::nanoTime;
    }
  }
}
