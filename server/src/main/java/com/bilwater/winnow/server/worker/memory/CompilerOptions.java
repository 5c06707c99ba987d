package com.bilwater.winnow.server.worker.memory;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * JVM options that give per-message code plain C1 code and keep C2 for per-record code.
 *
 * <p>A worker handles a few thousand messages per night. C2 would spend more time on their methods
 * than it can save. A node limit of 1 makes it reject a method at once, after which the JVM
 * compiles that method without profiling.
 *
 * <p>No package has thresholds of its own, because the JVM matches a method against every such
 * pattern whenever one of its counters overflows. See journal/worker-start.md.
 */
final class CompilerOptions {
  private static final List<String> PER_MESSAGE_CLASSES =
      List.of(
          "com.bilwater.winnow.server.*",
          "com.bilwater.winnow.protocol.*",
          "com.bilwater.winnow.runtime.*",
          "com.bilwater.winnow.core.codec.*",
          "java.util.concurrent.*",
          "java.util.stream.*",
          "java.util.Spliterators*",
          "java.util.TreeMap*",
          "java.lang.invoke.MethodType*",
          "sun.nio.ch.*",
          "org.bouncycastle.tls.*",
          "sun.security.jca.*",
          "java.security.*",
          "javax.crypto.*",
          "sun.nio.fs.*",
          "jdk.internal.classfile.*",
          "jdk.internal.constant.*");

  /** HTTPS and input metadata. */
  private static final List<String> PER_REQUEST_CLASSES =
      List.of(
          "sun.security.ssl.*",
          "sun.security.x509.*",
          "sun.security.util.*",
          "sun.security.ec.*",
          "sun.net.*",
          "java.net.*",
          "com.bilwater.winnow.stores.source.*",
          "com.bilwater.winnow.stores.local.*",
          "com.bilwater.winnow.stores.s3.*",
          "org.apache.parquet.*",
          "shaded.parquet.*");

  /** A reduce task calls a method with long loops only a few times, which C1 must still compile. */
  private static final List<String> C1_THRESHOLDS =
      List.of("-XX:Tier3MinInvocationThreshold=2", "-XX:Tier3BackEdgeThreshold=10000");

  /**
   * A third less code, for 5% to 10% more CPU time in a night. Otherwise TLS would overflow the
   * code cache of a small worker. See journal/first-night.md.
   */
  private static final List<String> COMPACT_C1_OPTIONS =
      List.of("-XX:C1MaxInlineSize=12", "-XX:C1InlineStackLimit=3");

  /**
   * A kernel is called once per batch, so by default C2 compiles it twice: for on-stack
   * replacement, then for calls. These put the second compilation first, and leave short loops and
   * per-batch methods without loops to C1.
   */
  private static final List<String> C2_THRESHOLDS =
      List.of(
          // Each notification matches the method against every CompileCommand.
          "-XX:Tier3InvokeNotifyFreqLog=13",
          "-XX:Tier4MinInvocationThreshold=2",
          "-XX:Tier4InvocationThreshold=40000",
          "-XX:Tier4CompileThreshold=100000",
          "-XX:Tier4BackEdgeThreshold=4000000");

  /**
   * Per-record helpers that C2 must inline. {@code InlineSmallCode} would otherwise reject any that
   * has two or more {@code MemorySegment} accesses, once it has been compiled on its own.
   */
  private static final List<String> INLINED_METHODS =
      List.of(
          "algorithms.graph.EdgeBatch::copyEdge",
          "algorithms.matching.DenseVertexSet::setBits",
          "algorithms.matching.ProbeBatch::findCell",
          "algorithms.kmeans.search.ListScanner::scanList",
          "algorithms.kmeans.search.SpherePatch::compute*",
          "algorithms.kmeans.points.KeyedIndexes::setEntry",
          "algorithms.kmeans.points.KeyedIndexes::swapEntries",
          "algorithms.kmeans.totals.BinnedSums::addToField",
          "algorithms.kmeans.totals.BinnedSums::addHeader");

  /** Per-batch methods with much code, which C2 would otherwise compile again for each caller. */
  private static final List<String> NOT_INLINED_METHODS =
      List.of(
          "com.bilwater.winnow.server.*::*Batch",
          "java.lang.foreign.MemorySegment::copy",
          "jdk.internal.foreign.AbstractMemorySegmentImpl::asSlice",
          "jdk.internal.foreign.AbstractMemorySegmentImpl::asByteBuffer",
          "jdk.internal.foreign.AbstractMemorySegmentImpl::fill",
          "*VertexTable::findValues",
          "*VertexTable::findSlots",
          "*.LabelTable::addLabel");

  /** Callers of kernels. C2 takes 10 to 60 ms for each during a night, and saves less. */
  private static final List<String> C1_ONLY_METHODS =
      List.of(
          "AssignTask::assignRows",
          "CachedSearch::searchBatch",
          "CandidatePositions::create",
          "CellBounds::computeBounds",
          "CellTotals::writeShuffle",
          "CenterGrid::findNearest",
          "CenterIndex$Search::findNearest",
          "CenterRuns::readRuns",
          "CentralCube::create",
          "DenseSearch::findNearest",
          "DenseSearch::searchMatrix",
          "ExactSum::computeSum",
          "InputStatisticsCollector::addBatch",
          "LloydTask::runTask",
          "PageEncoder::encodePage",
          "PageEncoder::getMaxByteCount",
          "PageFormat::isValidPage",
          "PointReader::collectRows",
          "PointReader::readBatch",
          "RecordDigest::hashBatch",
          "RecordScanner::scanRecords",
          "WindowCostModel::chooseSchedule");

  private CompilerOptions() {}

  /** Returns the options; of those that match a method, the last one applies. */
  static List<String> listTierOptions(boolean reserveScarce) {
    List<String> options = new ArrayList<>(C1_THRESHOLDS);
    if (reserveScarce) {
      options.addAll(COMPACT_C1_OPTIONS);
    }
    options.addAll(C2_THRESHOLDS);
    for (String pattern :
        Stream.concat(PER_MESSAGE_CLASSES.stream(), PER_REQUEST_CLASSES.stream()).toList()) {
      options.add("-XX:CompileCommand=MaxNodeLimit," + pattern + "::*,1");
    }
    for (String method : C1_ONLY_METHODS) {
      options.add("-XX:CompileCommand=MaxNodeLimit,*." + method + ",1");
    }
    for (String method : NOT_INLINED_METHODS) {
      options.add("-XX:CompileCommand=dontinline," + method);
    }
    for (String method : INLINED_METHODS) {
      options.add("-XX:CompileCommand=inline,com.bilwater.winnow." + method);
    }
    return options;
  }
}
