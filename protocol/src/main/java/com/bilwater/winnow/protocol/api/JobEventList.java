package com.bilwater.winnow.protocol.api;

import java.util.List;

/** The reply to {@code GET /v1/jobs/ID/events}, oldest first. */
public record JobEventList(List<JobEvent> events) {}
