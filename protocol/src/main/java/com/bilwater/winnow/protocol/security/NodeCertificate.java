package com.bilwater.winnow.protocol.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.Collection;
import java.util.List;

/** The PEM texts of the node certificate, its private key and the trusted authorities. */
record NodeCertificate(String certificatePem, String keyPem, String authoritiesPem) {
  private static final List<CredentialFile> FILES =
      List.of(CredentialFile.NODE_CERTIFICATE, CredentialFile.NODE_KEY, CredentialFile.AUTHORITY);

  static boolean existsIn(Path directory) {
    return FILES.stream().allMatch(file -> Files.isReadable(file.resolvePath(directory)));
  }

  static NodeCertificate readFiles(Path directory) throws IOException {
    return new NodeCertificate(
        CredentialFile.NODE_CERTIFICATE.read(directory),
        CredentialFile.NODE_KEY.read(directory),
        CredentialFile.AUTHORITY.read(directory));
  }

  void writeFiles(Path directory) throws IOException {
    CredentialFile.AUTHORITY.write(directory, authoritiesPem);
    CredentialFile.NODE_CERTIFICATE.write(directory, certificatePem);
    CredentialFile.NODE_KEY.write(directory, keyPem);
  }

  NodeCertificate withAuthorities(String pem) {
    return new NodeCertificate(certificatePem, keyPem, pem);
  }

  X509Certificate parseCertificate() throws GeneralSecurityException {
    return TlsSettings.parseCertificates(certificatePem).getFirst();
  }

  byte[] decodeKey() {
    return Base64.getMimeDecoder().decode(keyPem.replaceAll("-----.*-----", ""));
  }

  PrivateKey parseKey() throws GeneralSecurityException {
    return KeyFactory.getInstance(parseCertificate().getPublicKey().getAlgorithm())
        .generatePrivate(new PKCS8EncodedKeySpec(decodeKey()));
  }

  /** Throws unless the key belongs to the certificate, as it may not while files are copied. */
  void checkKeyPair() throws GeneralSecurityException {
    PrivateKey key = parseKey();
    Signature signature =
        Signature.getInstance(
            switch (key.getAlgorithm()) {
              case "EC" -> "SHA256withECDSA";
              case "RSA" -> "SHA256withRSA";
              default -> key.getAlgorithm();
            });
    signature.initSign(key);
    byte[] signed = signature.sign();
    signature.initVerify(parseCertificate().getPublicKey());
    if (!signature.verify(signed)) {
      throw new GeneralSecurityException("node.key does not belong to node.pem");
    }
  }

  /** Throws if the certificate has expired or is not valid yet. */
  void checkValidity() throws GeneralSecurityException {
    X509Certificate certificate = parseCertificate();
    try {
      certificate.checkValidity();
    } catch (CertificateException e) {
      throw new GeneralSecurityException(
          "node.pem is valid from %s to %s, which excludes this node's time; check the clocks, and create a new certificate"
              .formatted(
                  certificate.getNotBefore().toInstant(), certificate.getNotAfter().toInstant()),
          e);
    }
  }

  /** Returns the authority that signed the certificate, or throws if there is none. */
  String getIssuerPem() throws GeneralSecurityException {
    X509Certificate certificate = parseCertificate();
    for (String pem : authoritiesPem.split("(?<=-----END CERTIFICATE-----)", 0)) {
      if (isSignedBy(certificate, TlsSettings.parseCertificates(pem).getFirst())) {
        return pem;
      }
    }
    throw new GeneralSecurityException("ca.pem lacks the authority that signed node.pem");
  }

  private static boolean isSignedBy(X509Certificate certificate, X509Certificate authority) {
    try {
      certificate.verify(authority.getPublicKey());
      return true;
    } catch (GeneralSecurityException _) {
      return false;
    }
  }

  /** Returns the DNS names and IP addresses of the certificate. */
  List<String> listHostNames() throws GeneralSecurityException {
    Collection<List<?>> names = parseCertificate().getSubjectAlternativeNames();
    return names == null
        ? List.of()
        : names.stream().map(name -> String.valueOf(name.get(1))).toList();
  }

  @Override
  public String toString() {
    return certificatePem;
  }
}
