package com.bilwater.winnow.server.node;

import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The resources of a node, which are closed in the reverse order of their creation. */
public final class ResourceStack implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ResourceStack.class);

  private final Deque<AutoCloseable> resources = new ConcurrentLinkedDeque<>();

  /** Takes ownership of {@code resource} and returns it. */
  public <T extends AutoCloseable> T add(T resource) {
    resources.push(resource);
    return resource;
  }

  /** Closes every resource, and logs the failures. */
  @Override
  public void close() {
    for (AutoCloseable next = resources.poll(); next != null; next = resources.poll()) {
      try {
        next.close();
      } catch (Exception e) {
        LOG.warn("Cannot close {}", next.getClass().getSimpleName(), e);
      }
    }
  }
}
