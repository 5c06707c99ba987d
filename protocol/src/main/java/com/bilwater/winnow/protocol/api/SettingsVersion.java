package com.bilwater.winnow.protocol.api;

/** A change of the settings names the version that it follows, so a delayed copy has no effect. */
public record SettingsVersion(long version) {}
