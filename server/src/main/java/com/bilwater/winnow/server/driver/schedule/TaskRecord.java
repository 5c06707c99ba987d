package com.bilwater.winnow.server.driver.schedule;

import com.bilwater.winnow.protocol.message.TaskOutput;

/** The output of one task. */
public record TaskRecord(TaskOutput output, int localityGroup) {}
