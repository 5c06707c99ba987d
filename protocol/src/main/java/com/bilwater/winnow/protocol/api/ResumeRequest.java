package com.bilwater.winnow.protocol.api;

import java.util.List;

/**
 * The body of {@code POST /v1/cluster/resume}.
 *
 * @param without the indexes of the coordinators without which the others continue
 */
public record ResumeRequest(List<Integer> without) {}
