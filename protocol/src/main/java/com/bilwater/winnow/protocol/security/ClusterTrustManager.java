package com.bilwater.winnow.protocol.security;

import java.io.IOException;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;

/**
 * PKIX validation against the cluster's authorities, without host name verification. Each signs
 * only the node certificate, which all nodes share, so a valid chain identifies the cluster.
 */
final class ClusterTrustManager extends X509ExtendedTrustManager {
  private final Supplier<String> authoritiesPem;
  private String loadedPem;
  private X509TrustManager delegate;

  /** Each handshake uses the text that {@code authoritiesPem} returns at that time. */
  ClusterTrustManager(Supplier<String> authoritiesPem) throws CertificateException {
    this.authoritiesPem = authoritiesPem;
    loadedPem = authoritiesPem.get();
    delegate = createDelegate(loadedPem);
  }

  private synchronized X509TrustManager getDelegate() throws CertificateException {
    String pem = authoritiesPem.get();
    if (!pem.equals(loadedPem)) {
      delegate = createDelegate(pem);
      loadedPem = pem;
    }
    return delegate;
  }

  private static X509TrustManager createDelegate(String pem) throws CertificateException {
    try {
      KeyStore trustStore = KeyStore.getInstance("JKS");
      trustStore.load(null, null);
      for (X509Certificate authority : TlsSettings.parseCertificates(pem)) {
        trustStore.setCertificateEntry("authority-" + trustStore.size(), authority);
      }
      TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
      factory.init(trustStore);
      return (X509TrustManager) factory.getTrustManagers()[0];
    } catch (GeneralSecurityException | IOException e) {
      throw new CertificateException(e.getMessage(), e);
    }
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    getDelegate().checkClientTrusted(chain, authType);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkClientTrusted(chain, authType);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkClientTrusted(chain, authType);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    getDelegate().checkServerTrusted(chain, authType);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkServerTrusted(chain, authType);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkServerTrusted(chain, authType);
  }

  @Override
  public synchronized X509Certificate[] getAcceptedIssuers() {
    return delegate.getAcceptedIssuers();
  }
}
