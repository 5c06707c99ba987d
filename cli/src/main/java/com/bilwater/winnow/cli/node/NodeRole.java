package com.bilwater.winnow.cli.node;

import java.util.Locale;

/** The two kinds of node. */
public enum NodeRole {
  COORDINATOR,
  WORKER;

  /** Returns the name of the role in commands and node ids. */
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
