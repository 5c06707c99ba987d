# W3: An exception in a driver fails its job

**Found by** a model review of release 4.0.0, by reading.

**Symptom.** Any unexpected exception in a driver's pass ended the job with `INTERNAL_ERROR`, although it may depend on one rare order of messages.

**Cause.** `DriverContext.runAction` logged the failure as final. The same exception in a request only replaced the driver.

**Fix.** The driver logs the failure as retryable and stops. The catalog records a `DRIVER_ERROR` event, and ends the job at the third since the last commit, with the exception in the reason.
It counts those events rather than the drivers, so killed hosts do not use up the attempts. An exception in a request still only stops the driver, up to the limit of 20 drivers.

**Cost.** A deterministic defect takes two more changes of driver to fail its job. `FailJob` has a new last component, which is false in earlier logs.

**Tests.** `DriverErrorTest`, and `JobLifeCycleTest.repeatedReportOfOneDriverErrorCountsOnce`. The simulations still fail on any exception that a test has not injected.
