package com.bilwater.winnow.server.worker.task;

import com.bilwater.winnow.runtime.NodeRuntime;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * Lets other threads see whether the creating thread is runnable. {@link Thread#getState} reports a
 * thread that is blocked on a socket or the disk as runnable, so on Linux this asks the kernel.
 */
final class ThreadStateProbe implements AutoCloseable {
  private final Thread thread = Thread.currentThread();
  private final @Nullable RandomAccessFile statusFile = openStatusFile();

  /** Holds the start of the file: the thread id, its name in parentheses, and its state. */
  private final byte[] buffer = new byte[32];

  synchronized boolean isRunnable() {
    if (statusFile == null || thread.getState() != Thread.State.RUNNABLE) {
      return thread.getState() == Thread.State.RUNNABLE;
    }
    try {
      statusFile.seek(0);
      statusFile.readFully(buffer);
    } catch (IOException e) {
      return true;
    }
    int index = buffer.length - 3;
    while (index > 0 && buffer[index] != ')') {
      index--;
    }
    return buffer[index + 2] == 'R';
  }

  /** Returns the kernel's id of the thread, or -1 if the kernel does not report it. */
  synchronized int readThreadId() {
    String line = readStatusLine();
    return line == null ? -1 : Integer.parseInt(line.substring(0, line.indexOf(' ')));
  }

  /** Returns the CPU time of the thread in clock ticks, or -1 if the kernel does not report it. */
  synchronized long readCpuTicks() {
    String line = readStatusLine();
    if (line == null) {
      return -1;
    }
    // The user and system times are the 12th and 13th fields after the name.
    String[] fields = line.substring(line.lastIndexOf(')') + 2).split(" ", 14);
    return Long.parseLong(fields[11]) + Long.parseLong(fields[12]);
  }

  private @Nullable String readStatusLine() {
    if (statusFile == null) {
      return null;
    }
    try {
      statusFile.seek(0);
      return statusFile.readLine();
    } catch (IOException e) {
      return null;
    }
  }

  @Override
  public synchronized void close() {
    try {
      if (statusFile != null) {
        statusFile.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static @Nullable RandomAccessFile openStatusFile() {
    if (!NodeRuntime.getCurrent().hasNativeAccess()) {
      return null;
    }
    try {
      return new RandomAccessFile("/proc/thread-self/stat", "r");
    } catch (FileNotFoundException e) {
      return null;
    }
  }
}
