package com.bilwater.winnow.algorithms.kmeans.planning;

import com.bilwater.winnow.algorithms.kmeans.points.PointReader;
import com.bilwater.winnow.algorithms.kmeans.search.CenterIndex;
import com.bilwater.winnow.core.job.RoundBound;

/**
 * The tasks of one round on a given cluster. No output depends on it.
 *
 * @param index the position of the round among those of its phase
 * @param reclusters whether the map tasks recluster the candidates of the previous round
 * @param scanBuffers the buffers of each split of a map task
 * @param optionalIndexBytes the optional memory of the {@link CenterIndex} of a map task
 * @param splitBytes the memory of each split of a map task
 * @param shuffleBufferBytes the reader buffer of each split of a reduce task
 */
public record RoundLayout(
    Phase phase,
    int index,
    boolean reclusters,
    Tasks mapTasks,
    PointReader.Buffers scanBuffers,
    long optionalIndexBytes,
    long splitBytes,
    Tasks reduceTasks,
    int shuffleBufferBytes,
    RoundBound bound) {
  /**
   * The equal tasks of one stage.
   *
   * @param splitCount the threads that read the inputs of each task
   * @param threadCount the most threads of each task, for splits or for reclustering
   */
  public record Tasks(int taskCount, int splitCount, int threadCount, long memoryBytes) {}
}
