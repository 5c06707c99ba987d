package com.bilwater.winnow.protocol.security;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayInputStream;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;

/** Builds TLS contexts and parameters from PEM files. */
public final class TlsSettings {
  private static final String PROTOCOL = "TLSv1.3";

  /** The JDK's default of 20,480 cached sessions would not fit a worker's heap. */
  private static final int SESSION_CACHE_SIZE = 256;

  private TlsSettings() {}

  /** Returns the parameters of HTTPS ports, whose clients authenticate with the bearer token. */
  public static SSLParameters createHttpsParameters() {
    return new SSLParameters(new String[] {"TLS_AES_128_GCM_SHA256"}, new String[] {PROTOCOL});
  }

  /**
   * Returns a context that trusts only certificates signed by one of the current authorities.
   *
   * @param keyManager null for a client
   */
  static SSLContext createContext(@Nullable KeyManager keyManager, Supplier<String> authoritiesPem)
      throws GeneralSecurityException {
    SSLContext context = SSLContext.getInstance(PROTOCOL);
    context.init(
        keyManager == null ? new KeyManager[0] : new KeyManager[] {keyManager},
        new TrustManager[] {new ClusterTrustManager(authoritiesPem)},
        null);
    context.getClientSessionContext().setSessionCacheSize(SESSION_CACHE_SIZE);
    context.getServerSessionContext().setSessionCacheSize(SESSION_CACHE_SIZE);
    return context;
  }

  /** Returns the certificates of a PEM text; there is at least one. */
  static List<X509Certificate> parseCertificates(String pem) throws CertificateException {
    List<X509Certificate> certificates =
        CertificateFactory.getInstance("X.509")
            .generateCertificates(new ByteArrayInputStream(pem.getBytes(US_ASCII)))
            .stream()
            .map(X509Certificate.class::cast)
            .toList();
    if (certificates.isEmpty()) {
      throw new CertificateException("The PEM text has no certificate");
    }
    return certificates;
  }
}
