package com.bilwater.winnow.protocol.security;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.TrustManager;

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

  /** Returns a context that trusts only certificates signed by the one in {@code authorityFile}. */
  public static SSLContext createClientContext(Path authorityFile) throws IOException {
    try {
      return createContext(new KeyManager[0], readCertificate(authorityFile));
    } catch (GeneralSecurityException e) {
      throw new IOException("Invalid certificate in " + authorityFile + ": " + e.getMessage(), e);
    }
  }

  static SSLContext createNodeContext(Path directory) throws IOException {
    try {
      X509Certificate authority = readCertificate(CredentialFile.AUTHORITY.resolvePath(directory));
      X509Certificate certificate =
          readCertificate(CredentialFile.NODE_CERTIFICATE.resolvePath(directory));
      certificate.checkValidity();

      PrivateKey key =
          KeyFactory.getInstance(certificate.getPublicKey().getAlgorithm())
              .generatePrivate(new PKCS8EncodedKeySpec(readEncodedNodeKey(directory)));
      // The store exists only in memory. JKS avoids the 10,000 PBKDF2 iterations of PKCS12.
      KeyStore keyStore = KeyStore.getInstance("JKS");
      keyStore.load(null, null);
      keyStore.setKeyEntry("node", key, new char[0], new X509Certificate[] {certificate});
      KeyManagerFactory factory = KeyManagerFactory.getInstance("SunX509");
      factory.init(keyStore, new char[0]);
      return createContext(factory.getKeyManagers(), authority);
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new IOException("Invalid certificate or key in " + directory + ": " + e, e);
    }
  }

  static byte[] readEncodedNodeKey(Path directory) throws IOException {
    return Base64.getMimeDecoder()
        .decode(CredentialFile.NODE_KEY.read(directory).replaceAll("-----.*-----", ""));
  }

  private static SSLContext createContext(KeyManager[] keyManagers, X509Certificate authority)
      throws GeneralSecurityException, IOException {
    SSLContext context = SSLContext.getInstance(PROTOCOL);
    context.init(keyManagers, new TrustManager[] {new ClusterTrustManager(authority)}, null);
    context.getClientSessionContext().setSessionCacheSize(SESSION_CACHE_SIZE);
    context.getServerSessionContext().setSessionCacheSize(SESSION_CACHE_SIZE);
    return context;
  }

  static X509Certificate readCertificate(Path path) throws IOException, GeneralSecurityException {
    byte[] pem = CredentialFile.readCredential(path).getBytes(US_ASCII);
    return (X509Certificate)
        CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(pem));
  }
}
