package com.bilwater.winnow.protocol.transport;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.bouncycastle.tls.AlertDescription;
import org.bouncycastle.tls.TlsFatalAlert;
import org.bouncycastle.tls.crypto.impl.TlsAEADCipherImpl;
import org.jspecify.annotations.Nullable;

/**
 * The JDK's AES-GCM, which uses the AES instructions, for one direction of Bouncy Castle's record
 * layer.
 */
@SuppressWarnings("ByteBufferBackingArray")
final class JdkGcmCipher implements TlsAEADCipherImpl {
  private final int mode;
  private final Cipher cipher;
  private @Nullable SecretKeySpec key;

  JdkGcmCipher(int mode) throws IOException {
    this.mode = mode;
    try {
      cipher = Cipher.getInstance("AES/GCM/NoPadding", "SunJCE");
    } catch (GeneralSecurityException e) {
      throw new TlsFatalAlert(AlertDescription.internal_error, e);
    }
  }

  @Override
  public void setKey(byte[] bytes, int offset, int length) {
    key = new SecretKeySpec(bytes, offset, length, "AES");
  }

  @Override
  public void init(byte[] nonce, int tagBytes) throws IOException {
    try {
      cipher.init(mode, key, new GCMParameterSpec(Byte.SIZE * tagBytes, nonce));
    } catch (GeneralSecurityException e) {
      throw new TlsFatalAlert(AlertDescription.internal_error, e);
    }
  }

  @Override
  public int getOutputSize(int inputLength) {
    return cipher.getOutputSize(inputLength);
  }

  @Override
  public int doFinal(
      byte[] associatedData,
      byte[] input,
      int inputOffset,
      int inputLength,
      byte[] output,
      int outputOffset)
      throws IOException {
    cipher.updateAAD(associatedData);
    try {
      if (mode == Cipher.ENCRYPT_MODE) {
        return cipher.doFinal(input, inputOffset, inputLength, output, outputOffset);
      }
      // In place, the JDK decrypts in two passes, at 60% of the speed.
      ByteBuffer ciphertext = TlsBuffers.SMALL.borrowBuffer().put(input, inputOffset, inputLength);
      int outputLength =
          cipher.doFinal(
              ciphertext.array(), ciphertext.arrayOffset(), inputLength, output, outputOffset);
      TlsBuffers.SMALL.returnBuffer(ciphertext);
      return outputLength;
    } catch (AEADBadTagException e) {
      throw new TlsFatalAlert(AlertDescription.bad_record_mac, e);
    } catch (GeneralSecurityException e) {
      throw new TlsFatalAlert(AlertDescription.internal_error, e);
    }
  }
}
