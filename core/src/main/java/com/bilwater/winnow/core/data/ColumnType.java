package com.bilwater.winnow.core.data;

/** The type of the values of one column. */
public enum ColumnType {
  INT64,
  FLOAT64,
  STRING
}
