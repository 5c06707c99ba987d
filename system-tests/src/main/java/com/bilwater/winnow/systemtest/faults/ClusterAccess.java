package com.bilwater.winnow.systemtest.faults;

import com.bilwater.winnow.client.WinnowClient;
import com.bilwater.winnow.protocol.security.ClientCredentials;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;

/** What a client needs to reach a cluster. */
record ClusterAccess(List<URI> coordinatorUrls, ClientCredentials credentials) {
  WinnowClient createClient(Duration retryTimeout) throws IOException {
    return new WinnowClient(coordinatorUrls, credentials, retryTimeout);
  }
}
