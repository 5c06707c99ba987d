package com.bilwater.winnow.protocol.transport;

import java.io.IOException;
import java.security.SecureRandom;
import javax.crypto.Cipher;
import org.bouncycastle.tls.AlertDescription;
import org.bouncycastle.tls.EncryptionAlgorithm;
import org.bouncycastle.tls.TlsFatalAlert;
import org.bouncycastle.tls.crypto.TlsCipher;
import org.bouncycastle.tls.crypto.TlsCryptoParameters;
import org.bouncycastle.tls.crypto.impl.TlsAEADCipher;
import org.bouncycastle.tls.crypto.impl.TlsImplUtils;
import org.bouncycastle.tls.crypto.impl.bc.BcTlsCrypto;

/** Bouncy Castle's TLS primitives with a {@link JdkGcmCipher}. */
final class NodeTlsCrypto extends BcTlsCrypto {
  static final NodeTlsCrypto INSTANCE = new NodeTlsCrypto();

  private static final int KEY_BYTES = 16;
  private static final int TAG_BYTES = 16;

  private NodeTlsCrypto() {
    super(new SecureRandom());
  }

  @Override
  public TlsCipher createCipher(
      TlsCryptoParameters parameters, int encryptionAlgorithm, int macAlgorithm)
      throws IOException {
    if (encryptionAlgorithm != EncryptionAlgorithm.AES_128_GCM
        || !TlsImplUtils.isTLSv13(parameters)) {
      throw new TlsFatalAlert(
          AlertDescription.internal_error, "Only TLS 1.3 with AES-128-GCM is supported");
    }
    return new TlsAEADCipher(
        parameters,
        new JdkGcmCipher(Cipher.ENCRYPT_MODE),
        new JdkGcmCipher(Cipher.DECRYPT_MODE),
        KEY_BYTES,
        TAG_BYTES,
        TlsAEADCipher.AEAD_GCM,
        null);
  }
}
