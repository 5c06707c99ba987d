package com.bilwater.winnow.server.node;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;

/** A node's options contradict its cluster or its stored data, so a restart cannot help. */
public final class ConfigurationRejectedException extends WinnowException {
  public ConfigurationRejectedException(String message) {
    this(ErrorCode.INVALID_PARAMETER, message);
  }

  ConfigurationRejectedException(ErrorCode code, String message) {
    super(code, message);
  }
}
