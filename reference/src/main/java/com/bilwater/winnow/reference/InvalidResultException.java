package com.bilwater.winnow.reference;

/** The result is not a valid answer for the input; the message names a counterexample. */
public final class InvalidResultException extends RuntimeException {
  InvalidResultException(String message) {
    super(message);
  }
}
