/**
 * A worker's probes of its disk and of a few peers. They have threads of their own, so a hung disk
 * delays no heartbeat.
 *
 * <ul>
 *   <li>The disk probe also creates a file in the block directory, which shows an unmounted disk.
 *       Without direct I/O it reads from the page cache, and always fsyncs.
 *   <li>Pings show unreachable peers, transfers show slow links, and the kernel's TCP counters show
 *       packet loss.
 *   <li>Where several workers share a host, probes are small. They then find errors and hangs at
 *       once, but a merely low rate only while the disk or link is in use.
 * </ul>
 */
package com.bilwater.winnow.server.worker.health;
