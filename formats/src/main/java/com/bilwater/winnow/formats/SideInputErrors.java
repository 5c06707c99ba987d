package com.bilwater.winnow.formats;

import com.bilwater.winnow.core.data.SideDeclaration;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.formats.schema.MissingValues;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Corrects the remedies of the readers, which advise the options of a main input. */
final class SideInputErrors {
  /** {@code --id-type} is absent, because a side input has the id type of the main input. */
  private static final Pattern MAIN_INPUT_OPTION =
      Pattern.compile("--(columns|decimal-mark|delimiter|format|header|quoting|weight-column)\\b");

  private SideInputErrors() {}

  /**
   * Returns {@code refusal} with a remedy that applies to {@code side}; unchanged if that is null.
   */
  static WinnowException adaptRemedy(WinnowException refusal, @Nullable SideDeclaration side) {
    if (side == null) {
      return refusal;
    }
    String original = refusal.getReason().message();
    String message = original.replace(MissingValues.REMEDY, "");
    if (MAIN_INPUT_OPTION.matcher(message).find()) {
      message +=
          ". Those options apply only to the main input, so save the file of %s as Parquet, or as CSV with a header, commas and decimal points"
              .formatted(SideDeclaration.formatOption(side.name()));
    }
    return message.equals(original)
        ? refusal
        : new WinnowException(refusal.getCode(), message, refusal);
  }
}
