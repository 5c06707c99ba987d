package com.bilwater.winnow.stores.source;

import com.bilwater.winnow.core.input.InputFile;
import java.io.IOException;

/** Opens listed input files. */
@FunctionalInterface
public interface ByteSourceOpener {
  ByteSource openFile(InputFile file) throws IOException;
}
