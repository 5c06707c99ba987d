package com.bilwater.winnow.server.worker.health;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import com.bilwater.winnow.core.system.NativeFunctions;
import com.bilwater.winnow.runtime.NodeRuntime;
import java.io.File;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The counters that Linux keeps for each TCP connection of this process. The JDK exposes neither
 * them nor a socket's descriptor, so every open descriptor is queried.
 */
final class TcpCounters {
  private static final int SOL_SOCKET = 1;
  private static final int SO_COOKIE = 57;
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_INFO = 11;
  private static final int AF_INET = 2;
  private static final int TCP_ESTABLISHED = 1;

  // Offsets in struct tcp_info. Kernels before 4.19 return a shorter one, which is ignored.
  private static final int STATE_OFFSET = 0;
  private static final int TIMEOUT_COUNT_OFFSET = 2;
  private static final int PENDING_RETRANSMISSIONS_OFFSET = 36;
  private static final int TOTAL_RETRANSMISSIONS_OFFSET = 100;
  private static final int DATA_SEGMENTS_IN_OFFSET = 152;
  private static final int DATA_SEGMENTS_OUT_OFFSET = 156;
  private static final int DUPLICATE_SEGMENTS_OFFSET = 216;
  private static final int INFO_BYTES = 224;

  /**
   * A connection's totals, which wrap around.
   *
   * @param id unique on this machine, unlike a descriptor
   * @param lostCount the retransmitted segments, less those that the peer received twice
   * @param recovering whether a retransmission is unacknowledged, as on a broken path
   */
  record Connection(
      long id,
      String localHost,
      String peerHost,
      int sentCount,
      int receivedCount,
      int lostCount,
      boolean recovering) {}

  private TcpCounters() {}

  /** Returns the established connections, or none on another system than Linux. */
  static List<Connection> readConnections() {
    String[] descriptors =
        NativeFunctions.LINUX && NodeRuntime.getCurrent().hasNativeAccess()
            ? new File("/proc/self/fd").list()
            : null;
    List<Connection> connections = new ArrayList<>();
    try (Arena arena = Arena.ofConfined()) {
      Query query = new Query(arena.allocate(INFO_BYTES, Long.BYTES), arena.allocate(JAVA_INT));
      for (String descriptor : Objects.requireNonNullElse(descriptors, new String[0])) {
        Connection connection = query.readConnection(Integer.parseInt(descriptor));
        if (connection != null) {
          connections.add(connection);
        }
      }
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot read the counters of the TCP connections", e);
    }
    return connections;
  }

  private record Query(MemorySegment buffer, MemorySegment length) {
    /** Returns null for another kind of file, or if the descriptor is closed meanwhile. */
    @Nullable Connection readConnection(int descriptor) throws Throwable {
      long id = readId(descriptor);
      String localHost = id == 0 ? null : readHost(Libc.GETSOCKNAME, descriptor);
      String peerHost = localHost == null ? null : readHost(Libc.GETPEERNAME, descriptor);
      if (localHost == null
          || peerHost == null
          || !readOption(descriptor, IPPROTO_TCP, TCP_INFO, INFO_BYTES)
          || buffer.get(JAVA_BYTE, STATE_OFFSET) != TCP_ESTABLISHED) {
        return null;
      }
      Connection connection =
          new Connection(
              id,
              localHost,
              peerHost,
              buffer.get(JAVA_INT, DATA_SEGMENTS_OUT_OFFSET),
              buffer.get(JAVA_INT, DATA_SEGMENTS_IN_OFFSET),
              buffer.get(JAVA_INT, TOTAL_RETRANSMISSIONS_OFFSET)
                  - buffer.get(JAVA_INT, DUPLICATE_SEGMENTS_OFFSET),
              buffer.get(JAVA_BYTE, TIMEOUT_COUNT_OFFSET) != 0
                  || buffer.get(JAVA_INT, PENDING_RETRANSMISSIONS_OFFSET) != 0);
      return readId(descriptor) == id ? connection : null;
    }

    private long readId(int descriptor) throws Throwable {
      return readOption(descriptor, SOL_SOCKET, SO_COOKIE, Long.BYTES)
          ? buffer.get(JAVA_LONG, 0)
          : 0;
    }

    private boolean readOption(int descriptor, int level, int option, int byteCount)
        throws Throwable {
      length.set(JAVA_INT, 0, byteCount);
      return (int) Libc.GETSOCKOPT.invokeExact(descriptor, level, option, buffer, length) == 0
          && length.get(JAVA_INT, 0) == byteCount;
    }

    private @Nullable String readHost(MethodHandle function, int descriptor) throws Throwable {
      length.set(JAVA_INT, 0, INFO_BYTES);
      return (int) function.invokeExact(descriptor, buffer, length) == 0 ? parseHost() : null;
    }

    /** Parses a {@code sockaddr_in}, or else a {@code sockaddr_in6}. */
    private String parseHost() throws UnknownHostException {
      MemorySegment address =
          buffer.get(JAVA_SHORT, 0) == AF_INET ? buffer.asSlice(4, 4) : buffer.asSlice(8, 16);
      return InetAddress.getByAddress(address.toArray(JAVA_BYTE)).getHostAddress();
    }
  }

  /** Linked on first use. */
  private static final class Libc {
    static final MethodHandle GETSOCKOPT =
        NativeFunctions.linkFunction(
            "getsockopt",
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, ADDRESS));
    static final MethodHandle GETSOCKNAME = linkAddressFunction("getsockname");
    static final MethodHandle GETPEERNAME = linkAddressFunction("getpeername");

    private static MethodHandle linkAddressFunction(String name) {
      return NativeFunctions.linkFunction(
          name, FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS, ADDRESS));
    }
  }
}
