/** The workers as a driver sees them, and its clock, calls and timeouts. */
package com.bilwater.winnow.server.driver.cluster;
