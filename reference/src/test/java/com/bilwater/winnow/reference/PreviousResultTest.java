package com.bilwater.winnow.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.stores.InputStores;
import com.bilwater.winnow.stores.source.InputStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tests the checks of results with candidates or a previous result. A space separates two rows. */
class PreviousResultTest {
  private final InputStore store = InputStores.createUnrestricted(Map.of());

  @TempDir Path directory;

  private String writeTable(String name, String rows) throws IOException {
    return Files.writeString(directory.resolve(name), rows.strip().replace(' ', '\n') + "\n")
        .toString();
  }

  private Record verifyTables(JobSpec job, String result, String changes) throws IOException {
    String location = writeTable("result.csv", result);
    Record report = ResultVerifier.verifyResult(store, job, location);
    ResultVerifier.verifyTable(
        store, job, location, "changes", Path.of(writeTable("result.changes.csv", changes)));
    return report;
  }

  private void assertOutcome(JobSpec job, String result, String changes, String error)
      throws IOException {
    if (error.isEmpty()) {
      verifyTables(job, result, changes);
    } else {
      assertThatThrownBy(() -> verifyTables(job, result, changes))
          .isInstanceOf(InvalidResultException.class)
          .hasMessageContaining(error);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "msf|0.1|2,3,9 3,4,9.5 1,2,10|added,2,3 added,3,4 removed,8,9|''",
        "msf|0.1|2,3,9 1,3,9.2 3,4,9.5|added,2,3|not minimum",
        "msf|0.05|2,3,9 3,4,9.5 1,2,10|added,2,3|not minimum",
        "msf|0.1|1,2,9 2,3,9 3,4,9.5|added,2,3|has the weight 10.0 in the input",
        "msf|0.1|1,2,10 2,3,9 3,4,9.5|added,2,3|not in (weight",
        "msf|0.1|2,3,9 3,4,9.5 1,2,10|added,2,3 added,3,4|do not list (8, 9) as removed",
        "msf|0.1|2,3,9 3,4,9.5 1,2,10|added,1,2|list (1, 2) as added",
        "matching|0.1|1,2,10 3,4,9.5|removed,8,9 added,3,4|''",
        "matching|0.1|2,3,9|removed,8,9 removed,1,2 added,2,3|without a sufficient gain",
        "matching|0.05|2,3,9|removed,8,9 removed,1,2 added,2,3|''",
        "matching|0.05|1,2,10 3,4,9.5|removed,8,9 added,3,4|not in weight order",
        "matching|0.1|1,2,10|removed,8,9|not maximal"
      })
  void checksGraphsWithReducedWeights(
      String type, String threshold, String result, String changes, String error)
      throws IOException {
    String input = writeTable("edges.csv", "source,target,weight 1,2,10 2,3,9 1,3,9.2 3,4,9.5");
    JobSpec job =
        JobSpec.builder(type, input)
            .parameter("change_threshold", threshold)
            .sideInput("previous", writeTable("previous.csv", "source,target,weight 2,1,7 8,9,1"))
            .build();

    assertOutcome(job, "source,target,weight " + result, "change,source,target " + changes, error);
  }

  private JobSpec createSiteJob() throws IOException {
    return JobSpec.builder("kmeans", writeTable("points.csv", "x,y 0.5,0 1.5,0 2.5,0 9.5,0"))
        .parameters(Map.of("k", "2", "max_load", "2"))
        .sideInput(
            "candidates",
            writeTable(
                "sites.csv", "id,x,y,capacity,fixed a,1,0,,true b,9,0,5, c,8,0,,false d,2,0,,"))
        .sideInput(
            "previous", writeTable("previous.csv", "center,x,y,point_count,id 0,1,0,1,a 1,7,0,1,z"))
        .build();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "0,1,0,3,a 1,9,0,1,b|removed,1,7,0,z added,1,9,0,b|''",
        "0,1,0,3,a 1,9,0,1,c|removed,1,7,0,z added,1,9,0,c|is no candidate",
        "0,1,0,4,a 1,1,0,0,a|removed,1,7,0,z added,1,1,0,a|repeats one",
        "0,2,0,3,d 1,9,0,1,b|removed,1,7,0,z|lacks the fixed candidate a",
        "0,1,0,3,a 1,9,0,1,b|added,1,9,0,b|as removed",
        "0,9,0,1,b 1,1,0,3,a|removed,1,7,0,z added,0,9,0,b|no longer center 0",
        "0,1,0,3,a 1,9,0,1,b|removed,1,7,0,z|do not list 1 added",
        "0,1,0,3,a 1,9,0,1,b|removed,0,1,0,a added,0,1,0,a|is no change"
      })
  void checksSites(String result, String changes, String error) throws IOException {
    assertOutcome(
        createSiteJob(),
        "center,x,y,point_count,id " + result,
        "change,center,x,y,id " + changes,
        error);
  }

  /** The site at 10.5 costs 10, of which 2 remain beside one at 9.5 or 10. Those gain 0 and 1. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "1 10.5|0,1,2 1,10.5,4|1|''",
        "1 10.5|0,1,2 1,10,4|0.1|''",
        "1 10.5|0,1,2 1,10,4|0.75|gains at most 1.0, but --change-threshold 0.75 requires 1.5",
        "1 10.5|0,1,2 1,9.5,4|0.1|replaces 1 valid previous sites",
        "1 10.5|0,1,2 1,9.5,4|0|''",
        "1 10.5|0,1,2 1,12,4|0|gains at most -15.0",
        "1 10.5|0,1.5,2 1,10,4|0.3|replaces 2 valid previous sites",
        "1|0,1,2 1,12,4|1|''",
        "1 10.5 50|0,1,2 1,10.5,4|1|''",
        "1.2 10.5 11.4|0,10.5,6 1,50,0|0.1|gains at most 0.0"
      })
  void checksTheGainOfReplacedSites(String previous, String result, String threshold, String error)
      throws IOException {
    JobSpec job =
        JobSpec.builder("kmeans", writeTable("points.csv", "x 0.5 1.5 8.5 8.5 11.5 11.5"))
            .parameters(Map.of("k", "2", "change_threshold", threshold))
            .sideInput("previous", writeTable("previous.csv", "x " + previous))
            .build();

    assertResult(job, "center,x,point_count " + result, error);
  }

  @ParameterizedTest
  @CsvSource({"3, ''", "4, replaces 1 valid"})
  void acceptsAReplacementForLessOverflow(int capacity, String error) throws IOException {
    JobSpec job =
        JobSpec.builder("kmeans", writeTable("points.csv", "x 0.5 1.5 8.5 8.5 11.5 11.5"))
            .parameters(Map.of("k", "2"))
            .sideInput(
                "candidates",
                writeTable("sites.csv", "id,x,capacity a,1, b,10.5,%d c,12,".formatted(capacity)))
            .sideInput("previous", writeTable("previous.csv", "x 1 10.5"))
            .build();

    assertResult(job, "center,x,point_count,id 0,1,2,a 1,12,4,c", error);
  }

  /**
   * The row at 5 is equidistant from both previous sites, and overflows b only if b is center 0.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"10 0|0,13,1,c 1,0,2,a|''", "0 10|0,0,2,a 1,13,1,c|replaces 1 valid"})
  void assignsTiesOfPreviousSitesToTheLowestCenter(String previous, String result, String error)
      throws IOException {
    JobSpec job =
        JobSpec.builder("kmeans", writeTable("points.csv", "x 0.0 5.0 10.0"))
            .parameters(Map.of("k", "2"))
            .sideInput("candidates", writeTable("sites.csv", "id,x,capacity a,0, b,10,1 c,13,"))
            .sideInput("previous", writeTable("previous.csv", "x " + previous))
            .build();

    assertResult(job, "center,x,point_count,id " + result, error);
  }

  /** The overflow falls from 2 to 1 of 7 rows. Counting each tied row 4 times would hide that. */
  @Test
  void countsTiedRowsOnceInTheTotalWeight() throws IOException {
    JobSpec job =
        JobSpec.builder(
                "kmeans",
                writeTable("points.csv", "x,y " + "0.5,0 ".repeat(3) + "20.5,0 ".repeat(4)))
            .parameters(Map.of("k", "5"))
            .sideInput(
                "candidates",
                writeTable(
                    "sites.csv",
                    "id,x,y,capacity a,0,0, b,1,0, c,0.5,0.5, d,0.5,-0.5, e,20.5,0,2 f,22,0,3"))
            .sideInput(
                "previous", writeTable("previous.csv", "x,y 0,0 1,0 0.5,0.5 0.5,-0.5 20.5,0"))
            .build();

    assertResult(
        job,
        "center,x,y,point_count,id 0,0,0,3,a 1,1,0,0,b 2,0.5,0.5,0,c 3,0.5,-0.5,0,d 4,22,0,4,f",
        "");
  }

  private void assertResult(JobSpec job, String result, String error) throws IOException {
    String location = writeTable("result.csv", result);
    if (error.isEmpty()) {
      assertThat(ResultVerifier.verifyResult(store, job, location)).isNotNull();
    } else {
      assertThatThrownBy(() -> ResultVerifier.verifyResult(store, job, location))
          .isInstanceOf(InvalidResultException.class)
          .hasMessageContaining(error);
    }
  }

  @Test
  void reportsTheOverflow() throws IOException {
    String result = writeTable("result.csv", "center,x,y,point_count,id 0,1,0,3,a 1,9,0,1,b");

    assertThat(ResultVerifier.verifyResult(store, createSiteJob(), result))
        .isEqualTo(new SiteChecker.Report(4, 2, 3, 0.25));
  }

  /** The previous edges are 5-6, 7-8 and 6-9. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "matching|0.1|1,2,1 2,3,1|1,2,1|''",
        "matching|0.1|1,2,1 2,3,1|2,3,1|not in weight order",
        "matching|0.1|1,2,9.5 5,6,10|5,6,10 1,2,9.5|''",
        "matching|0.1|1,2,9.5 5,6,10|1,2,9.5 5,6,10|not in (weight",
        "matching|1|5,6,4 6,9,3|6,9,3|''",
        "matching|1|5,6,4 6,9,3|5,6,4|not in weight order",
        "matching|0.1|1,5,0.99 5,6,1.1|5,6,1.1|''",
        "matching|0.7|1,5,3 5,6,10|1,5,3|without a sufficient gain",
        "msf|0.1|1,2,1 1,3,1 2,3,1|1,2,1 1,3,1|''",
        "msf|0.1|1,2,1 1,3,1 2,3,1|1,2,1 2,3,1|not minimum",
        "msf|0.7|1,5,3 1,6,1 5,6,10|1,6,1 5,6,10|''",
        "msf|0.7|1,5,3 1,6,1 5,6,10|1,6,1 1,5,3|not minimum"
      })
  void checksTiesAndRowOrder(
      String type, String threshold, String edges, String result, String error) throws IOException {
    JobSpec job =
        JobSpec.builder(type, writeTable("edges.csv", "source,target,weight " + edges))
            .parameter("change_threshold", threshold)
            .sideInput("previous", writeTable("previous.csv", "source,target 5,6 7,8 6,9"))
            .build();
    assertResult(job, "source,target,weight " + result, error);
  }
}
