package com.bilwater.winnow.core.job;

/**
 * One file or object of an input.
 *
 * @param location its path or URI, as error messages name it
 * @param version its modification time or entity tag, which must not change during loading
 */
public record InputFile(String location, long sizeBytes, String version) {}
