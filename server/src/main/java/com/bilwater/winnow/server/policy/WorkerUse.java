package com.bilwater.winnow.server.policy;

/** A kind of new work for a worker. */
public enum WorkerUse {
  TASK,
  FIRST_REPLICA,
  FURTHER_REPLICA,
  RELAY,
  DRIVER
}
