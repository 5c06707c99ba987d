package com.bilwater.winnow.stores.s3;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A request for an object or, with an empty {@code key}, for the bucket. */
record S3Request(
    String method,
    String key,
    Map<String, String> query,
    Map<String, String> headers,
    @Nullable Payload payload) {}
