package com.bilwater.winnow.protocol.transport;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The unsent output of a connection, whose monitor guards it. Frames precede pages, and streams
 * take turns by priority.
 */
final class FrameQueue {
  private static final int TURN_BYTES = 128 << 10;

  /** One in this many turns ignores the priorities, so that no stream starves. */
  private static final int FAIR_TURN_INTERVAL = 8;

  /** A frame, with an action that runs once it has been copied or discarded. */
  private record Frame(ByteBuffer bytes, @Nullable Runnable onSent) {}

  private final Deque<Frame> frames = new ArrayDeque<>(2);

  /** The streams that have pages to send, the longest waiting first. */
  private final SequencedSet<WireStream> readyStreams = new LinkedHashSet<>(2);

  private @Nullable WireStream currentStream;
  private int remainingTurnBytes;
  private int turnCount;

  boolean isEmpty() {
    return frames.isEmpty() && readyStreams.isEmpty();
  }

  void addFrame(ByteBuffer frame, @Nullable Runnable onSent) {
    frames.add(new Frame(frame, onSent));
  }

  /** Drops {@code frame} unless a part of it has been sent. */
  void withdrawFrame(ByteBuffer frame) {
    if (frame.position() == 0) {
      frame.limit(0);
    }
  }

  void addStream(WireStream stream) {
    readyStreams.add(stream);
  }

  void removeStream(WireStream stream) {
    readyStreams.remove(stream);
    if (stream == currentStream) {
      currentStream = null;
    }
  }

  /** Moves output to {@code destination}, and adds the due {@code onSent} actions to a list. */
  void drainOutput(ByteBuffer destination, List<Runnable> sentActions) {
    while (destination.hasRemaining()) {
      Frame frame = frames.peek();
      if (frame != null) {
        copyAvailable(frame.bytes(), destination);
        if (!frame.bytes().hasRemaining()) {
          finishFrame(frames.remove(), sentActions);
        }
      } else if (readyStreams.isEmpty() || destination.remaining() <= FrameType.HEADER_BYTES) {
        return;
      } else {
        WireStream stream = currentStream == null ? startTurn() : currentStream;
        remainingTurnBytes -= stream.drainPages(destination, remainingTurnBytes, sentActions);
        if (!stream.hasOutput()) {
          removeStream(stream);
        } else if (remainingTurnBytes == 0) {
          readyStreams.addLast(stream);
          currentStream = null;
        }
      }
    }
  }

  void discardOutput(List<Runnable> sentActions) {
    frames.forEach(frame -> finishFrame(frame, sentActions));
    frames.clear();
    List.copyOf(readyStreams).forEach(stream -> stream.discardOutput(sentActions));
  }

  static void copyAvailable(ByteBuffer source, ByteBuffer destination) {
    copyBytes(source, destination, Math.min(source.remaining(), destination.remaining()));
  }

  /** Allocates no slice; see "A null slice" in journal/multiplexed-transport.md. */
  static void copyBytes(ByteBuffer source, ByteBuffer destination, int byteCount) {
    int limit = source.limit();
    destination.put(source.limit(source.position() + byteCount));
    source.limit(limit);
  }

  private static void finishFrame(Frame frame, List<Runnable> sentActions) {
    if (frame.onSent() != null) {
      sentActions.add(frame.onSent());
    }
  }

  private WireStream startTurn() {
    WireStream chosen = readyStreams.getFirst();
    if (++turnCount % FAIR_TURN_INTERVAL != 0) {
      for (WireStream stream : readyStreams) {
        if (stream.getPriority().compareTo(chosen.getPriority()) < 0) {
          chosen = stream;
        }
      }
    }
    currentStream = chosen;
    remainingTurnBytes = TURN_BYTES;
    return chosen;
  }
}
