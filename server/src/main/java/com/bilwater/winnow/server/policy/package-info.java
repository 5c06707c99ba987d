/** Pure rules that drivers, workers and the leader share: topology, eligibility and placement. */
package com.bilwater.winnow.server.policy;
