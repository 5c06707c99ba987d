package com.bilwater.winnow.protocol.api;

import java.util.List;

/** How a job's input was read. */
public record InputReport(List<String> columns, int fileCount, long byteCount, long recordCount) {}
