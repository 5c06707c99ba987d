/** A job's blocks: quotas, replicas, placement and repair. */
package com.bilwater.winnow.server.driver.output;
