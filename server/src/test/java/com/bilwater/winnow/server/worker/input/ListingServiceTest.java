package com.bilwater.winnow.server.worker.input;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.job.FileSelection;
import com.bilwater.winnow.protocol.message.Holder;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.ListingMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.RelayMessage;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.worker.relay.RelayEnvironment;
import com.bilwater.winnow.server.worker.relay.RelayLimits;
import com.bilwater.winnow.server.worker.relay.RelayTree;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ListingServiceTest implements RelayEnvironment {
  private static final int QUERY_COUNT = 40;

  private final Map<Long, CompletableFuture<byte[]>> listingsByJobId = new LinkedHashMap<>();
  private final List<Runnable> timers = new ArrayList<>();
  private int answerCount;

  @BeforeEach
  void startPass() {
    WorkerInfo worker = new WorkerInfo("a", 1, "a:1", "", "a", "", 1, 1, 1, WorkerInfo.State.UP);
    Holder holder = Holder.create(worker);
    var work =
        new TaskWork.ListInput("worker:///input", 1000, null, null, false, FileSelection.ALL);
    new ListingService(
            worker,
            new RelayTree(holder, RelayLimits.DEFAULTS, this, (_, _, _) -> {}),
            this,
            query ->
                listingsByJobId.computeIfAbsent(
                    query.lease().jobId(), _ -> new CompletableFuture<>()))
        .listLocations(
            new ListingMessage.ListLocations(
                LongStream.range(0, QUERY_COUNT)
                    .mapToObj(
                        jobId -> new ListingMessage.Query(holder, new JobLease(jobId, 1), 1, work))
                    .toList()),
            RelayMessage.Route.createDirect(holder));
  }

  @Test
  void listsOneLocationPerCoreInTheOrderOfTheQueries() {
    for (long jobId = 0; jobId < QUERY_COUNT; jobId++) {
      assertThat(listingsByJobId).hasSize((int) jobId + 1);
      listingsByJobId.get(jobId).complete(new byte[0]);
    }

    assertThat(answerCount).isEqualTo(QUERY_COUNT);
  }

  @Test
  void answersTheLastQueryWhileAllOthersHang() {
    for (int count = 0; count < 3; count++) {
      runTimers();
    }
    listingsByJobId.get(QUERY_COUNT - 1L).complete(new byte[0]);
    runTimers();

    assertThat(answerCount).isEqualTo(1);
  }

  private void runTimers() {
    List<Runnable> dueTimers = List.copyOf(timers);
    timers.clear();
    dueTimers.forEach(Runnable::run);
  }

  @Override
  public long getTimeMillis() {
    return 0;
  }

  @Override
  public void scheduleAction(long delayMillis, Runnable action) {
    timers.add(action);
  }

  @Override
  public void sendMessage(String address, RelayMessage message) {
    answerCount += ((RelayMessage.Distribute) message).envelopes().size();
  }

  @Override
  public CompletableFuture<Message> startCall(String address, Message request, long timeoutMillis) {
    throw new UnsupportedOperationException("A listing makes no call to " + address);
  }

  @Override
  public boolean isSuspect(String address) {
    return false;
  }
}
