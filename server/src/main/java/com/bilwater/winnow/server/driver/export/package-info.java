/** Writing a published result to the objects of the job's output. */
package com.bilwater.winnow.server.driver.export;
