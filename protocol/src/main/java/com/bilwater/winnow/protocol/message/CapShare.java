package com.bilwater.winnow.protocol.message;

/**
 * The part of a machine's input-fraction cap that one worker process may store for a job. A worker
 * keeps the share with the highest version.
 *
 * @param version grows with each share that a driver of the job issues
 * @param storedRecords the limit for the worker's block files, open blocks and borrowed buffers
 * @param blockRecords the charge for a file whose record count cannot be read
 */
public record CapShare(long version, long storedRecords, long blockRecords) {}
