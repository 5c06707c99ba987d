package com.bilwater.winnow.protocol.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** The symmetric key with which nodes authenticate each other. Thread-safe. */
public final class NodeKey {
  private static final String MAC_ALGORITHM = "HmacSHA256";

  private final byte[] key;
  private final Mac mac;

  NodeKey(byte[] key) {
    this.key = key;
    try {
      mac = Mac.getInstance(MAC_ALGORITHM);
      mac.init(new SecretKeySpec(key, MAC_ALGORITHM));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(MAC_ALGORITHM + " is unavailable", e);
    }
  }

  /** Returns the HMAC-SHA256 of {@code message}. */
  public synchronized byte[] computeMac(byte[] message) {
    return mac.doFinal(message);
  }

  /** Returns the TLS key of node ports. */
  public byte[] derivePreSharedKey() {
    return computeMac("pre-shared-key".getBytes(UTF_8));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof NodeKey otherKey && MessageDigest.isEqual(key, otherKey.key);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(key);
  }
}
