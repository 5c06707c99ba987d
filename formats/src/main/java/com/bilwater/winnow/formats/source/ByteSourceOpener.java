package com.bilwater.winnow.formats.source;

import com.bilwater.winnow.core.job.InputFile;
import java.io.IOException;

/** Opens listed input files. */
@FunctionalInterface
public interface ByteSourceOpener {
  ByteSource openFile(InputFile file) throws IOException;
}
