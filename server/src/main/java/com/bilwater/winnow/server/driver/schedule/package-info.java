/** Stages, tasks and attempts, and the recomputation of lost output. */
package com.bilwater.winnow.server.driver.schedule;
