/** Converts the stored data of earlier releases. */
package com.bilwater.winnow.server.migration;
