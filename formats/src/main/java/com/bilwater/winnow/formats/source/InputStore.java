package com.bilwater.winnow.formats.source;

import com.bilwater.winnow.core.job.InputFile;
import java.util.List;

/** A file system or object store that holds inputs. Thread-safe. */
public interface InputStore extends ByteSourceOpener {
  /** Returns the files of a file, directory or glob in name order; there is at least one. */
  List<InputFile> listFiles(String location);
}
