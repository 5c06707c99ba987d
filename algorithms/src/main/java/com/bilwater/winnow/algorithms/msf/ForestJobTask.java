package com.bilwater.winnow.algorithms.msf;

/** The arguments of any task of a forest job. */
sealed interface ForestJobTask permits MsfTask, ComponentTask, LinkScanTask, KeepLinksTask {}
