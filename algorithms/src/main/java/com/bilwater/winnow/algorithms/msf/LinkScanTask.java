package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.changes.LinkSearch;
import com.bilwater.winnow.core.round.TaskSplits;

/** A map task of a {@link LinkSearch}. */
record LinkScanTask(LinkSearch search, TaskSplits splits) implements ForestJobTask {}
