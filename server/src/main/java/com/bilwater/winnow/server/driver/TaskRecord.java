package com.bilwater.winnow.server.driver;

import com.bilwater.winnow.protocol.message.TaskOutput;

/** The output of one task. */
record TaskRecord(TaskOutput output, int localityGroup) {}
