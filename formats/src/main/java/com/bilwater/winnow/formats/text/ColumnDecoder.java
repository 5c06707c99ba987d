package com.bilwater.winnow.formats.text;

import static com.bilwater.winnow.formats.text.DigitWords.applySign;
import static com.bilwater.winnow.formats.text.DigitWords.combineDigits;
import static com.bilwater.winnow.formats.text.DigitWords.countBytes;
import static com.bilwater.winnow.formats.text.DigitWords.getSignLength;
import static com.bilwater.winnow.formats.text.DigitWords.maskLeadingDigits;
import static com.bilwater.winnow.formats.text.DigitWords.toDigits;

/**
 * Decodes the plain numbers of one column of an indexed window with SIMD instructions.
 *
 * <p>A scalar loop copies the word at the start or the end of each field to an array. All other
 * loops are element-wise arithmetic, which C2 vectorizes as long as each stays short and has no
 * branch and no variable shift. A field that is not decoded leaves a nonzero defect. See
 * journal/csv-scanner.md.
 */
final class ColumnDecoder {
  /** A tail is the last 7 bytes of a field, and its terminator. */
  private static final int TAIL_DIGITS = 7;

  private static final long TAIL_MASK = -1L << Byte.SIZE;
  private static final long TAIL_RADIX = 10_000_000;

  private final SeparatorIndex index;
  private final long pointDigits;
  private final long[] bounds;
  private final long[] words;
  private final long[] values;
  private final long[] masks;
  private final long[] digitCounts;
  private final long[] signs;

  /** The count of bytes of each field that are not decoded, plus flags from bit 16. */
  private final long[] defects;

  private int count;
  private boolean hasDefects;

  ColumnDecoder(SeparatorIndex index, byte decimalPoint, int capacity) {
    this.index = index;
    pointDigits = toDigits(decimalPoint * DigitWords.ONES);
    bounds = new long[capacity];
    words = new long[capacity];
    values = new long[capacity];
    masks = new long[capacity];
    digitCounts = new long[capacity];
    signs = new long[capacity];
    defects = new long[capacity];
  }

  /** Returns the first field from {@code start} that was not decoded, or else the field count. */
  int findDefect(int start) {
    int row = hasDefects ? start : count;
    while (row < count && defects[row] == 0) {
      row++;
    }
    return row;
  }

  /** Decodes integers of at most 19 digits, with an optional minus sign, into {@code target}. */
  void decodeIntegers(
      int slot, int stride, int fieldCount, byte terminator, long[] target, int startRow) {
    loadTails(slot, stride, fieldCount, terminator);
    keepTrailingDigits();
    combineAll(words, values);
    if (checkForDefects()) {
      addUpperDigits(TAIL_DIGITS, TAIL_MASK, -1L, TAIL_RADIX);
    }
    if (hasDefects && checkForDefects()) {
      addUpperDigits(
          TAIL_DIGITS + Long.BYTES, -1L, -1L << Integer.SIZE, TAIL_RADIX * DigitWords.WORD_RADIX);
    }
    if (hasDefects && checkForDefects()) {
      index.gatherHeads(bounds, count, words);
      extractSigns(words);
      applyIntegerSigns();
      checkForDefects();
    }
    System.arraycopy(values, 0, target, startRow, count);
  }

  /** Decodes decimals with at most 7 bytes before the point and 7 after it into {@code target}. */
  void decodeDecimals(
      int slot, int stride, int fieldCount, byte terminator, double[] target, int startRow) {
    loadTails(slot, stride, fieldCount, terminator);
    index.gatherHeads(bounds, count, values);
    extractSigns(values);
    maskIntegerParts();
    findPoints();
    keepTrailingDigits();
    combineAll(values, values);
    combineAll(words, words);
    computeDenominators();
    divideMantissas(target, startRow);
    checkForDefects();
  }

  private void loadTails(int slot, int stride, int fieldCount, long terminator) {
    count = fieldCount;
    index.gatherTails(slot, stride, count, bounds, words);
    for (int row = 0; row < count; row++) {
      long tail = words[row];
      long length = SeparatorIndex.getLength(bounds[row]);
      defects[row] = length + (((tail >>> 56) ^ terminator) << Short.SIZE);
      digitCounts[row] = length;
      words[row] = toDigits(tail) << Byte.SIZE;
      masks[row] = TAIL_MASK;
    }
  }

  /** Narrows each mask to the digits at the end of its word, and clears the other bytes. */
  private void keepTrailingDigits() {
    for (int row = 0; row < count; row++) {
      long digits = words[row];
      long mask = Long.reverseBytes(maskLeadingDigits(Long.reverseBytes(digits))) & masks[row];
      defects[row] -= countBytes(mask);
      words[row] = digits & mask;
      masks[row] = mask;
    }
  }

  /** Flags the fields without a digit, and returns whether any field has a defect. */
  private boolean checkForDefects() {
    long union = 0;
    for (int row = 0; row < count; row++) {
      long defect = defects[row] | ((digitCounts[row] - 1) & Long.MIN_VALUE);
      defects[row] = defect;
      union |= defect;
    }
    hasDefects = union != 0;
    return hasDefects;
  }

  /** Extends each number whose mask is {@code fullMask} by the word before its last digits. */
  private void addUpperDigits(int digitCount, long fullMask, long nextMask, long radix) {
    index.gatherBeforeEnds(bounds, count, digitCount + Long.BYTES, words);
    for (int row = 0; row < count; row++) {
      long missingBytes = masks[row] ^ fullMask;
      words[row] = toDigits(words[row]);
      masks[row] = (((missingBytes >>> 1) - 1) >> 63) & nextMask;
    }
    keepTrailingDigits();
    accumulateWords(radix);
  }

  private void accumulateWords(long radix) {
    for (int row = 0; row < count; row++) {
      long value = values[row] + combineDigits(words[row]) * radix;
      defects[row] |= value & Long.MIN_VALUE;
      values[row] = value;
    }
  }

  /** Converts each head to digits, with a minus sign replaced by a leading zero. */
  private void extractSigns(long[] heads) {
    for (int row = 0; row < count; row++) {
      long head = heads[row];
      long signLength = getSignLength(head);
      digitCounts[row] -= signLength;
      heads[row] = toDigits(head + (-signLength & ('0' - '-')));
      signs[row] = signLength;
    }
  }

  private void applyIntegerSigns() {
    for (int row = 0; row < count; row++) {
      long value = applySign(values[row], signs[row]);
      defects[row] -= signs[row];
      values[row] = value;
    }
  }

  private void maskIntegerParts() {
    for (int row = 0; row < count; row++) {
      long mask = maskLeadingDigits(values[row]) & (TAIL_MASK >>> Byte.SIZE);
      defects[row] -= countBytes(mask);
      masks[row] = mask;
    }
  }

  /**
   * Moves each integer part to the end of its word, and allows a fraction if a point follows it.
   */
  private void findPoints() {
    for (int row = 0; row < count; row++) {
      long digits = values[row];
      long nextByte = masks[row] + 1;
      long mismatch = (digits ^ pointDigits) & ((nextByte << Byte.SIZE) - nextByte);
      long minusPointLength = ((mismatch - 1) & ~mismatch) >> 63;
      long defect = defects[row] + minusPointLength;
      digitCounts[row] += minusPointLength;
      defects[row] = defect;
      values[row] = (digits << Byte.SIZE) * Long.reverseBytes(nextByte);
      masks[row] = minusPointLength << Byte.SIZE;
    }
  }

  /** Replaces the mask of each fraction of n digits by 10^n. */
  private void computeDenominators() {
    for (int row = 0; row < count; row++) {
      masks[row] = combineDigits((~masks[row] >>> Byte.SIZE) + 1);
    }
  }

  /** Both operands are exact doubles, so the quotient is the nearest double. */
  private void divideMantissas(double[] target, int startRow) {
    for (int row = 0; row < count; row++) {
      long mantissa = applySign(values[row] * masks[row] + words[row], signs[row]);
      target[startRow + row] = (double) mantissa / (double) masks[row];
    }
  }

  private void combineAll(long[] digits, long[] numbers) {
    for (int row = 0; row < count; row++) {
      numbers[row] = combineDigits(digits[row]);
    }
  }
}
