package com.bilwater.winnow.core.error;

/** Why a job or request was refused or failed. The message names the values and the remedy. */
public record Reason(ErrorCode code, String message) {}
