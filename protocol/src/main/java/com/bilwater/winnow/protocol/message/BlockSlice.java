package com.bilwater.winnow.protocol.message;

import java.util.List;

/** A range of a block's records, and the addresses of the workers that hold the block. */
public record BlockSlice(
    long blockId, long firstRecord, long recordCount, List<String> addresses) {}
