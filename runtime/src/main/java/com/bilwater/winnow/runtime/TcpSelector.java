package com.bilwater.winnow.runtime;

import static java.nio.channels.SelectionKey.OP_CONNECT;
import static java.nio.channels.SelectionKey.OP_READ;
import static java.nio.channels.SelectionKey.OP_WRITE;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.nio.channels.CancelledKeyException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.time.Duration;
import java.util.function.Consumer;

/** A selector of the operating system. */
final class TcpSelector implements StreamSelector {
  private final Selector selector;
  private final Consumer<SelectionKey> dispatcher = this::dispatchKey;

  TcpSelector() throws IOException {
    selector = Selector.open();
  }

  @Override
  public Registration registerSocket(StreamSocket socket, Handler handler) throws IOException {
    TcpSocket tcpSocket = (TcpSocket) socket;
    SelectionKey key = tcpSocket.startNonBlockingMode().register(selector, 0);
    SocketRegistration registration = new SocketRegistration(key, tcpSocket, handler);
    key.attach(registration);
    registration.setInterest(true, false);
    return registration;
  }

  @Override
  public void selectSockets(Duration timeout) throws IOException {
    if (timeout.isPositive()) {
      selector.select(dispatcher, Math.ceilDiv(NANOSECONDS.convert(timeout), 1_000_000));
    } else {
      selector.selectNow(dispatcher);
    }
  }

  @Override
  public void wakeUp() {
    selector.wakeup();
  }

  @Override
  public void close() throws IOException {
    selector.close();
  }

  private void dispatchKey(SelectionKey key) {
    // An earlier handler of this selection may have closed the channel.
    if (key.isValid()) {
      ((Runnable) key.attachment()).run();
    }
  }

  private static void setOperations(SelectionKey key, int operations) {
    try {
      key.interestOps(operations);
    } catch (CancelledKeyException _) {
      // The channel is closed, which ends the registration.
    }
  }

  private static final class SocketRegistration implements Registration, Runnable {
    private final SelectionKey key;
    private final TcpSocket socket;
    private final Handler handler;
    private int operations;

    SocketRegistration(SelectionKey key, TcpSocket socket, Handler handler) {
      this.key = key;
      this.socket = socket;
      this.handler = handler;
    }

    @Override
    public void setInterest(boolean readable, boolean writable) {
      operations = (readable ? OP_READ : 0) | (writable ? OP_WRITE : 0);
      setOperations(key, socket.isConnected() || operations == 0 ? operations : OP_CONNECT);
    }

    @Override
    public void run() {
      int readyOperations;
      try {
        readyOperations = key.readyOps() & operations;
      } catch (CancelledKeyException _) {
        return;
      }
      if (!socket.isConnected() && operations != 0) {
        // A failure has closed the channel, so this is the handler's only call.
        readyOperations = socket.finishConnecting() ? 0 : operations;
        setInterest((operations & OP_READ) != 0, (operations & OP_WRITE) != 0);
      }
      if (readyOperations != 0) {
        handler.handleReadiness(
            (readyOperations & OP_READ) != 0, (readyOperations & OP_WRITE) != 0);
      }
    }
  }
}
