package com.bilwater.winnow.protocol.security;

import com.bilwater.winnow.runtime.NodeRuntime;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reloads a node's credentials when their files change. A copy of several files is not atomic, so
 * it applies only what two successive reads agree on, and keeps its credentials after an error.
 */
final class CredentialWatcher implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CredentialWatcher.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(3);
  private static final Duration CONFIRMATION_INTERVAL = Duration.ofSeconds(1);

  private final Path directory;
  private final ClusterCredentials credentials;
  private final Thread thread;
  private List<CredentialSet> appliedSets;
  private List<CredentialSet> lastReadSets;
  private String lastProblem = "";

  CredentialWatcher(Path directory, List<CredentialSet> sets, ClusterCredentials credentials) {
    this.directory = directory;
    this.credentials = credentials;
    appliedSets = sets;
    lastReadSets = sets;
    thread = NodeRuntime.getCurrent().startServiceThread("credential-watcher", this::pollFiles);
  }

  private void pollFiles() {
    try {
      while (true) {
        NodeRuntime.getCurrent()
            .sleep(
                lastReadSets.equals(appliedSets) && lastProblem.isEmpty()
                    ? POLL_INTERVAL
                    : CONFIRMATION_INTERVAL);
        checkFiles();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void checkFiles() {
    try {
      List<CredentialSet> sets = CredentialSet.readGenerations(directory);
      if (!ClusterCredentials.readClusterId(directory, sets).equals(credentials.getClusterId())) {
        throw new IOException(
            "cluster.id is missing, or differs from " + credentials.getClusterId());
      }
      if (sets.equals(lastReadSets) && !sets.equals(appliedSets)) {
        credentials.replaceSets(sets);
        appliedSets = sets;
        LOG.info("Loaded the credentials {} from {}", credentials.getCredentialsId(), directory);
      }
      lastReadSets = sets;
      lastProblem = "";
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      String problem = String.valueOf(e.getMessage());
      if (!problem.equals(lastProblem) && !Thread.currentThread().isInterrupted()) {
        LOG.warn(
            "Keeping the credentials {}, because those in {} are invalid: {}",
            credentials.getCredentialsId(),
            directory,
            problem);
      }
      lastProblem = problem;
    }
    credentials.setFilesValid(lastProblem.isEmpty());
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
