package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.VertexDomain;

/** The part of the graph whose forest a {@link Pass} computes. */
sealed interface Scope {
  /** All edges. */
  record WholeGraph() implements Scope {}

  /**
   * At most {@code edgeCount} of the lightest edges. Their forest is the beginning of the result.
   */
  record Prefix(long edgeCount) implements Scope {}

  /**
   * The graph in which each component of a prefix's forest is one vertex. Its forest is the rest of
   * the result.
   *
   * <p>Its vertices are named by labels. The components have labels 1 to {@code componentCount},
   * the largest first. Each task gives further labels to the vertices that the prefix lacks.
   *
   * @param domain the vertices of the whole graph
   * @param vertexCount the vertices of the prefix
   * @param largestSize the vertices that have {@link #LARGEST_LABEL}
   * @param packed whether a {@link LabelTable} uses the larger, faster {@link PackedVertexTable}
   */
  record Contraction(
      VertexDomain domain, long vertexCount, int componentCount, long largestSize, boolean packed)
      implements Scope {
    static final int LARGEST_LABEL = 1;

    /** Returns an upper bound on the labels, and so on the records of a forest. */
    long getMaxLabel() {
      return domain.maxVertexCount() - vertexCount + componentCount;
    }

    /** Returns this contraction with a packed table, if its domain supports one. */
    Contraction withPackedTable() {
      return new Contraction(
          domain,
          vertexCount,
          componentCount,
          largestSize,
          PackedVertexTable.supportsDomain(domain));
    }

    VertexDomain getLabelDomain() {
      return new VertexDomain(0, getMaxLabel(), getMaxLabel() + 1);
    }

    /** Returns the part of {@link #getExtraBytes} that each split of a scan needs for itself. */
    long getSplitBytes() {
      return ContractionFilter.getRequiredBytes(this)
          + VertexTable.getRequiredBytes(getLabelDomain());
    }

    @Override
    public VertexDomain getForestDomain(VertexDomain edgeDomain) {
      return getLabelDomain();
    }

    @Override
    public long getExtraBytes() {
      return LabelTable.getRequiredBytes(this) + getSplitBytes();
    }
  }

  /** Returns the domain of the union-find structure for edges on {@code edgeDomain}. */
  default VertexDomain getForestDomain(VertexDomain edgeDomain) {
    return edgeDomain;
  }

  /** Returns the memory that each task needs in addition to that of its {@link Operation}. */
  default long getExtraBytes() {
    return 0;
  }
}
