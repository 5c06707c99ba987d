package com.bilwater.winnow.protocol.api;

import java.util.List;

/** The reply to {@code GET /v1/jobs}, in submission order. */
public record JobList(List<JobStatus> jobs) {}
