package com.bilwater.winnow.simulation.disk;

import java.nio.file.FileStore;
import java.nio.file.attribute.FileAttributeView;
import java.nio.file.attribute.FileStoreAttributeView;
import org.jspecify.annotations.Nullable;

/** The space of a simulated disk. Reading it neither blocks nor fails. */
final class SimulatedFileStore extends FileStore {
  private final InodeTable inodes;

  SimulatedFileStore(InodeTable inodes) {
    this.inodes = inodes;
  }

  @Override
  public String name() {
    return "device-" + inodes.getDeviceId();
  }

  @Override
  public String type() {
    return SimulatedFileProvider.SCHEME;
  }

  @Override
  public boolean isReadOnly() {
    return false;
  }

  @Override
  public long getTotalSpace() {
    return inodes.getCapacityBytes();
  }

  @Override
  public long getUsableSpace() {
    return inodes.getFreeBytes();
  }

  @Override
  public long getUnallocatedSpace() {
    return inodes.getFreeBytes();
  }

  @Override
  public long getBlockSize() {
    return FileInode.PAGE_BYTES;
  }

  @Override
  public boolean supportsFileAttributeView(Class<? extends FileAttributeView> type) {
    return false;
  }

  @Override
  public boolean supportsFileAttributeView(String name) {
    return false;
  }

  @Override
  public <V extends FileStoreAttributeView> @Nullable V getFileStoreAttributeView(Class<V> type) {
    return null;
  }

  @Override
  public Object getAttribute(String attribute) {
    throw new UnsupportedOperationException("A simulated disk has no attribute " + attribute);
  }
}
