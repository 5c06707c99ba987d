package com.bilwater.winnow.protocol.message;

/** One process of a worker. */
public record Holder(String address, long incarnation) {
  public static Holder create(WorkerInfo worker) {
    return new Holder(worker.address(), worker.incarnation());
  }
}
