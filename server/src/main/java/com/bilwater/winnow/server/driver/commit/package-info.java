/** A driver's log entries and the manifests in them. */
package com.bilwater.winnow.server.driver.commit;
