package com.bilwater.winnow.protocol.security;

import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import org.jspecify.annotations.Nullable;

/** Presents the node certificate to HTTPS clients, and lets a rotation replace it. */
final class NodeKeyManager extends X509ExtendedKeyManager {
  private record Identity(String alias, X509Certificate certificate, PrivateKey key) {}

  /** The present identity, and then the previous one, which a handshake may have chosen. */
  private volatile List<Identity> identities;

  NodeKeyManager(NodeCertificate certificate) throws GeneralSecurityException {
    identities = List.of(parseIdentity(certificate));
  }

  void replaceCertificate(NodeCertificate certificate) throws GeneralSecurityException {
    identities = List.of(parseIdentity(certificate), identities.getFirst());
  }

  X509Certificate getCertificate() {
    return identities.getFirst().certificate();
  }

  private static Identity parseIdentity(NodeCertificate pem) throws GeneralSecurityException {
    X509Certificate certificate = pem.parseCertificate();
    return new Identity(certificate.getSerialNumber().toString(), certificate, pem.parseKey());
  }

  private Optional<Identity> findIdentity(String alias) {
    return identities.stream().filter(identity -> identity.alias().equals(alias)).findFirst();
  }

  private @Nullable String chooseAlias(String keyType) {
    Identity identity = identities.getFirst();
    return identity.key().getAlgorithm().equals(keyType) ? identity.alias() : null;
  }

  @Override
  public @Nullable String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
    return chooseAlias(keyType);
  }

  @Override
  public @Nullable String chooseEngineServerAlias(
      String keyType, Principal[] issuers, SSLEngine engine) {
    return chooseAlias(keyType);
  }

  @Override
  public String[] getServerAliases(String keyType, Principal[] issuers) {
    return Stream.ofNullable(chooseAlias(keyType)).toArray(String[]::new);
  }

  @Override
  public X509Certificate[] getCertificateChain(String alias) {
    return findIdentity(alias).stream().map(Identity::certificate).toArray(X509Certificate[]::new);
  }

  @Override
  public @Nullable PrivateKey getPrivateKey(String alias) {
    return findIdentity(alias).map(Identity::key).orElse(null);
  }

  @Override
  public String[] getClientAliases(String keyType, Principal[] issuers) {
    return new String[0];
  }

  @Override
  public @Nullable String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
    return null;
  }
}
