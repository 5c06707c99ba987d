package com.bilwater.winnow.stores.source;

import com.bilwater.winnow.core.input.InputFile;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The lookups with which the metadata of a table is read. They apply none of the rules for the
 * parts of an input.
 */
public interface MetadataStore {
  /** Returns the file at {@code location}, if it exists. */
  Optional<InputFile> findFile(String location);

  /**
   * Passes the names of the entries of {@code directory}, which ends in a slash, in any order; none
   * if it is absent.
   */
  void visitNames(String directory, Consumer<String> visitor);
}
