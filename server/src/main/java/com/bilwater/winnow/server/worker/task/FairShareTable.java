package com.bilwater.winnow.server.worker.task;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;

/**
 * The core time that each group with queued or running tasks has had. A group that arrives starts
 * just below the lowest time of its priority, so it is served next but has no credit. Not
 * thread-safe.
 */
final class FairShareTable {
  private static final class Account {
    long serviceNanos;
    int taskCount;
  }

  private final Map<ShareGroup, Account> accounts = new HashMap<>();

  void addTask(ShareGroup group) {
    Account account = accounts.get(group);
    if (account == null) {
      account = new Account();
      account.serviceNanos =
          accounts.entrySet().stream()
              .filter(entry -> entry.getKey().priority() == group.priority())
              .mapToLong(entry -> entry.getValue().serviceNanos - 1)
              .min()
              .orElse(0);
      accounts.put(group, account);
    }
    account.taskCount++;
  }

  void removeTask(ShareGroup group) {
    if (--getAccount(group).taskCount == 0) {
      accounts.remove(group);
    }
  }

  void addService(ShareGroup group, long coreNanos) {
    getAccount(group).serviceNanos += coreNanos;
  }

  long getServiceNanos(ShareGroup group) {
    return getAccount(group).serviceNanos;
  }

  private Account getAccount(ShareGroup group) {
    return requireNonNull(accounts.get(group));
  }
}
