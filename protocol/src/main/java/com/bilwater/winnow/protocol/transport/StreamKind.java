package com.bilwater.winnow.protocol.transport;

/** Who receives a stream. */
enum StreamKind {
  /** The server's {@link FrameHandler}. */
  APPLICATION,
  /** The payload of a message, call or reply that exceeds a frame; see {@link LargeFrames}. */
  LARGE_FRAME
}
