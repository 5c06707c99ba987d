package com.bilwater.winnow.formats.parquet;

import org.apache.parquet.format.CompressionCodec;

/**
 * What the readers need of a column chunk's metadata. Its size is independent of the statistics.
 *
 * @param startByte the offset of the chunk's first page
 * @param minValue from the statistics; empty if it is absent or longer than 16 bytes
 * @param maxValue likewise
 */
@SuppressWarnings("ArrayRecordComponent")
record ChunkMetadata(
    CompressionCodec codec,
    long valueCount,
    long uncompressedBytes,
    long compressedBytes,
    long startByte,
    byte[] minValue,
    byte[] maxValue) {}
