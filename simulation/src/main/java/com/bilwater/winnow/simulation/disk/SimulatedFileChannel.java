package com.bilwater.winnow.simulation.disk;

import com.bilwater.winnow.simulation.disk.SimulatedDisk.Operation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.NonReadableChannelException;
import java.nio.channels.NonWritableChannelException;
import java.nio.channels.OverlappingFileLockException;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An open file, or an open directory for its fsync. As in the JDK, an interrupt closes it. */
final class SimulatedFileChannel extends FileChannel {
  private static final int MAX_TRANSFER_BYTES = 64 << 10;

  private final SimulatedDisk disk;
  private final Inode inode;
  private final boolean readable;
  private final boolean writable;
  private final boolean appending;
  private long offset;

  SimulatedFileChannel(
      SimulatedDisk disk, Inode inode, boolean readable, boolean writable, boolean appending) {
    this.disk = disk;
    this.inode = inode;
    this.readable = readable;
    this.writable = writable;
    this.appending = appending;
  }

  @Override
  public int read(ByteBuffer destination) throws IOException {
    int byteCount = beginRead().readBytes(destination, offset);
    offset += Math.max(0, byteCount);
    return byteCount;
  }

  @Override
  public int read(ByteBuffer destination, long position) throws IOException {
    return beginRead().readBytes(destination, position);
  }

  @Override
  public long read(ByteBuffer[] destinations, int start, int length) throws IOException {
    long totalBytes = 0;
    for (int index = start; index < start + length; index++) {
      int byteCount = read(destinations[index]);
      if (byteCount < 0) {
        return totalBytes == 0 ? -1 : totalBytes;
      }
      totalBytes += byteCount;
    }
    return totalBytes;
  }

  @Override
  public int write(ByteBuffer source) throws IOException {
    FileInode file = beginWrite();
    long position = appending ? file.getSize() : offset;
    int byteCount = disk.getInodes().writeFile(file, source, position);
    offset = position + byteCount;
    return byteCount;
  }

  @Override
  public int write(ByteBuffer source, long position) throws IOException {
    return disk.getInodes().writeFile(beginWrite(), source, position);
  }

  @Override
  public long write(ByteBuffer[] sources, int start, int length) throws IOException {
    long totalBytes = 0;
    for (int index = start; index < start + length; index++) {
      totalBytes += write(sources[index]);
      if (sources[index].hasRemaining()) {
        break;
      }
    }
    return totalBytes;
  }

  @Override
  public long position() throws IOException {
    requireOpen();
    return offset;
  }

  @Override
  public FileChannel position(long newPosition) throws IOException {
    requireOpen();
    offset = newPosition;
    return this;
  }

  @Override
  public long size() throws IOException {
    requireOpen();
    return inode.getSize();
  }

  @Override
  public FileChannel truncate(long newSize) throws IOException {
    disk.getInodes().truncateFile(beginWrite(), newSize);
    offset = Math.min(offset, newSize);
    return this;
  }

  @Override
  public void force(boolean metadata) throws IOException {
    requireOpen();
    disk.syncInode(inode);
    requireOpen();
  }

  @Override
  public long transferTo(long position, long count, WritableByteChannel target) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(Math.clamp(count, 0, MAX_TRANSFER_BYTES));
    return read(buffer, position) <= 0 ? 0 : target.write(buffer.flip());
  }

  @Override
  public long transferFrom(ReadableByteChannel source, long position, long count)
      throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(Math.clamp(count, 0, MAX_TRANSFER_BYTES));
    source.read(buffer);
    for (buffer.flip(); buffer.hasRemaining(); ) {
      write(buffer, position + buffer.position());
    }
    return buffer.limit();
  }

  @Override
  public MappedByteBuffer map(MapMode mode, long position, long size) {
    throw new UnsupportedOperationException("A simulated file cannot be mapped");
  }

  @Override
  public FileLock lock(long position, long size, boolean shared) {
    throw new UnsupportedOperationException("A simulated file has only tryLock");
  }

  @Override
  public @Nullable FileLock tryLock(long position, long size, boolean shared) throws IOException {
    FileInode file = beginOperation(Operation.METADATA);
    if (file.lock == null || !file.lock.isValid()) {
      file.lock = new SimulatedFileLock(this, disk.findCallingProcess());
      return file.lock;
    } else if (Objects.equals(file.lock.getOwner(), disk.findCallingProcess())) {
      throw new OverlappingFileLockException();
    }
    return null;
  }

  @Override
  protected void implCloseChannel() {}

  private FileInode beginRead() throws IOException {
    if (!readable) {
      throw new NonReadableChannelException();
    }
    return beginOperation(Operation.READ);
  }

  private FileInode beginWrite() throws IOException {
    if (!writable) {
      throw new NonWritableChannelException();
    }
    return beginOperation(Operation.WRITE);
  }

  private FileInode beginOperation(Operation operation) throws IOException {
    requireOpen();
    disk.beginOperation(operation);
    requireOpen();
    if (inode instanceof FileInode file) {
      return file;
    }
    throw new IOException("Is a directory");
  }

  private void requireOpen() throws IOException {
    if (!isOpen()) {
      throw new ClosedChannelException();
    } else if (Thread.currentThread().isInterrupted()) {
      close();
      throw new ClosedByInterruptException();
    }
  }
}
