/** A job's blocks: grants, replicas, placement and repair. */
package com.bilwater.winnow.server.driver.output;
