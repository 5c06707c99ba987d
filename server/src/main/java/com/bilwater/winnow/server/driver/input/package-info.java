/** The listing, upload, loading and reloading of a job's source files. */
package com.bilwater.winnow.server.driver.input;
