package com.bilwater.winnow.simulation;

import com.bilwater.winnow.runtime.NodeRuntime;

/** Runs a contract test on the production runtime, or under several seeds. */
enum RuntimeImplementation {
  PRODUCTION,
  SIMULATED;

  @FunctionalInterface
  interface Check {
    void checkRuntime(NodeRuntime runtime) throws Exception;
  }

  void runCheck(Check check) throws Exception {
    if (this == PRODUCTION) {
      check.checkRuntime(NodeRuntime.getCurrent());
      return;
    }
    for (long seed = 0; seed < 20; seed++) {
      Simulation.runSeed(seed, _ -> check.checkRuntime(NodeRuntime.getCurrent()));
    }
  }
}
