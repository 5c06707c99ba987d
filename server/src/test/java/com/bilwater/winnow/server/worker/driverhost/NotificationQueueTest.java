package com.bilwater.winnow.server.worker.driverhost;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.message.AttemptStatus;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.TaskOutput;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NotificationQueueTest {
  private static final int HEAP_BYTES = 1200;
  private static final int SUMMARY_BYTES = 60;

  private final ExecutorService eventLoop = Executors.newSingleThreadExecutor();
  private final NotificationQueue queue = new NotificationQueue(eventLoop, HEAP_BYTES);
  private final List<String> events = new ArrayList<>();

  @Test
  void delaysAndThenDropsNotificationsWhileTheDriverIsBusy() throws Exception {
    try (eventLoop) {
      CompletableFuture<Boolean> driverFree = new CompletableFuture<>();
      eventLoop.execute(driverFree::join);
      List<Future<Message>> replies =
          IntStream.range(0, 3).mapToObj(this::postNotification).toList();
      List<Boolean> answered = replies.stream().map(Future::isDone).toList();
      driverFree.complete(true);

      assertThat(answered).containsExactly(true, false, true);
      assertThat(replies.get(0).get()).isEqualTo(new Message.Ack());
      assertThat(replies.get(1).get()).isEqualTo(new Message.Ack());
      assertThat(replies.get(2).get()).isInstanceOf(Message.Failure.class);
      assertThat(postNotification(3).resultNow()).isEqualTo(new Message.Ack());
    }
    assertThat(events).containsExactly("apply 0", "apply 1", "poll 2", "apply 3");
  }

  private Future<Message> postNotification(int attemptId) {
    TaskOutput output = new TaskOutput(List.of(), new byte[SUMMARY_BYTES], 0);
    AttemptStatus status =
        new AttemptStatus(attemptId, AttemptStatus.State.SUCCEEDED, 1, 0, output, null, List.of());
    return queue.postNotification(
        new DriverMessage.AttemptFinished(new JobLease(1, 1), status, false),
        () -> {
          events.add("apply " + attemptId);
          return new Message.Ack();
        },
        () -> events.add("poll " + attemptId));
  }
}
