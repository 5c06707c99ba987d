/** The phases of a job: recovery or loading, the rounds, and publication. */
package com.bilwater.winnow.server.driver.phase;
