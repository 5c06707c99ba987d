package com.bilwater.winnow.stores.listing;

import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.InputFile;
import java.io.Serial;
import java.util.List;

/** A refusal by {@link PartNames}, with the listed files for their comparison with a seal. */
final class AmbiguousPartsException extends WinnowException {
  @Serial private static final long serialVersionUID = 1;

  private final transient List<InputFile> files;

  AmbiguousPartsException(WinnowException refusal, List<InputFile> files) {
    super(refusal.getReason());
    this.files = files;
  }

  List<InputFile> getFiles() {
    return files;
  }
}
