/** What the job types share to stay close to a previous result. */
package com.bilwater.winnow.algorithms.changes;
