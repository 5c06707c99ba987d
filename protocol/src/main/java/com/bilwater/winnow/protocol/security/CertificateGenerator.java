package com.bilwater.winnow.protocol.security;

import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/**
 * Creates a P-256 certificate authority and the one node certificate that it signs. The authority's
 * private key is discarded, so it can never sign another.
 */
final class CertificateGenerator {
  private static final String NODE_NAME = "winnow-node";
  private static final Duration VALIDITY = Duration.ofDays(3650);
  private static final Duration MAX_CLOCK_SKEW = Duration.ofDays(7);

  private CertificateGenerator() {}

  static NodeCertificate generateCertificate(List<String> hostNames) throws IOException {
    return generateCertificate(hostNames, Instant.now());
  }

  static NodeCertificate generateCertificate(List<String> hostNames, Instant now)
      throws IOException {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      KeyPair authorityKeys = generator.generateKeyPair();
      KeyPair nodeKeys = generator.generateKeyPair();
      // During a rotation clients trust two authorities, which some tell apart only by name.
      X500Name authorityName =
          new X500Name(
              "CN=Winnow cluster authority " + CredentialFile.generateSecret().substring(0, 8));
      ContentSigner signer =
          new JcaContentSignerBuilder("SHA256withECDSA").build(authorityKeys.getPrivate());
      byte[] authority =
          createBuilder(authorityName, authorityKeys, authorityName, authorityKeys, now)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign))
              .build(signer)
              .getEncoded();
      KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
      byte[] certificate =
          createBuilder(
                  new X500Name("CN=" + NODE_NAME), nodeKeys, authorityName, authorityKeys, now)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
              .addExtension(Extension.subjectAlternativeName, false, createNames(hostNames))
              .build(signer)
              .getEncoded();
      return new NodeCertificate(
          formatPem("CERTIFICATE", certificate),
          formatPem("PRIVATE KEY", nodeKeys.getPrivate().getEncoded()),
          formatPem("CERTIFICATE", authority));
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("Cannot generate certificates for " + hostNames, e);
    }
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Name subject,
      KeyPair subjectKeys,
      X500Name authorityName,
      KeyPair authorityKeys,
      Instant now)
      throws GeneralSecurityException, IOException {
    JcaX509ExtensionUtils extensions = new JcaX509ExtensionUtils();
    return new JcaX509v3CertificateBuilder(
            authorityName,
            new BigInteger(127, new SecureRandom()),
            Date.from(now.minus(MAX_CLOCK_SKEW)),
            Date.from(now.plus(VALIDITY)),
            subject,
            subjectKeys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            extensions.createSubjectKeyIdentifier(subjectKeys.getPublic()))
        .addExtension(
            Extension.authorityKeyIdentifier,
            false,
            extensions.createAuthorityKeyIdentifier(authorityKeys.getPublic()));
  }

  private static GeneralNames createNames(List<String> hostNames) {
    return new GeneralNames(
        Stream.concat(
                Stream.of(NODE_NAME, "localhost", "127.0.0.1", "0:0:0:0:0:0:0:1"),
                hostNames.stream())
            .distinct()
            .map(
                name ->
                    new GeneralName(
                        IPAddress.isValid(name) ? GeneralName.iPAddress : GeneralName.dNSName,
                        name))
            .toArray(GeneralName[]::new));
  }

  private static String formatPem(String label, byte[] content) {
    String encoded = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(content);
    return "-----BEGIN " + label + "-----\n" + encoded + "\n-----END " + label + "-----\n";
  }
}
