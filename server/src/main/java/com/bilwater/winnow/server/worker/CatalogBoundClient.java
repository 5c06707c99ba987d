package com.bilwater.winnow.server.worker;

import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.transport.DelegatingRpcClient;
import com.bilwater.winnow.protocol.transport.MessageStream;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.StreamHandler;
import com.bilwater.winnow.protocol.transport.StreamPriority;
import com.bilwater.winnow.protocol.transport.TransportException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** Sends every request as a {@link Message.ForCatalog}, so only workers of that catalog obey it. */
final class CatalogBoundClient extends DelegatingRpcClient<Message> {
  private final LongSupplier catalogId;

  CatalogBoundClient(RpcClient<Message> client, LongSupplier catalogId) {
    super(client);
    this.catalogId = catalogId;
  }

  @Override
  public Message call(String address, Message request, Duration timeout) throws TransportException {
    return client.call(address, wrapRequest(request), timeout);
  }

  @Override
  public CompletableFuture<Message> callAsync(String address, Message request, Duration timeout) {
    return client.callAsync(address, wrapRequest(request), timeout);
  }

  @Override
  public void sendMessage(String address, Message message) {
    client.sendMessage(address, wrapRequest(message));
  }

  @Override
  public MessageStream<Message> openStream(
      String address,
      Message request,
      StreamPriority priority,
      long expectedBytes,
      StreamHandler<Message> handler) {
    return client.openStream(address, wrapRequest(request), priority, expectedBytes, handler);
  }

  private Message wrapRequest(Message request) {
    return Message.ForCatalog.wrapRequest(catalogId.getAsLong(), request);
  }
}
