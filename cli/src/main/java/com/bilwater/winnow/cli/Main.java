package com.bilwater.winnow.cli;

import com.bilwater.winnow.cli.batch.BatchCommand;
import com.bilwater.winnow.cli.batch.VerifyBatchCommand;
import com.bilwater.winnow.cli.cluster.ClusterCommand;
import com.bilwater.winnow.cli.cluster.CredentialsCommand;
import com.bilwater.winnow.cli.console.ExitStatus;
import com.bilwater.winnow.cli.console.Failures;
import com.bilwater.winnow.cli.console.LocalPathConverter;
import com.bilwater.winnow.cli.job.CancelCommand;
import com.bilwater.winnow.cli.job.ExplainCommand;
import com.bilwater.winnow.cli.job.InspectCommand;
import com.bilwater.winnow.cli.job.JobCommands;
import com.bilwater.winnow.cli.job.ListCommand;
import com.bilwater.winnow.cli.job.PlanCommand;
import com.bilwater.winnow.cli.job.RunCommand;
import com.bilwater.winnow.cli.job.SealCommand;
import com.bilwater.winnow.cli.job.SubmitCommand;
import com.bilwater.winnow.cli.job.VerifyCommand;
import com.bilwater.winnow.cli.node.NodeCommand;
import com.bilwater.winnow.server.node.ProcessInfo;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParameterException;

/** The {@code winnow} command. */
@Command(
    name = "winnow",
    versionProvider = Main.Version.class,
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT,
    sortOptions = false,
    abbreviateSynopsis = true,
    usageHelpWidth = 100,
    description =
        "Minimum spanning forests, maximal matchings and k-means centers in a few rounds.",
    footer = {
      "%nA SIZE takes the binary suffix k, m, g or t. A DURATION takes ms, s, m, h or d, and a"
          + " plain number is in seconds.",
      "%nThe exit status is 0 for success, 1 for a failed or cancelled job, an invalid result or"
          + " another error, 2 for invalid arguments or configuration, 3 for a refused job, 4 if"
          + " the work is still running, and 5 if the cluster is unreachable."
    })
public final class Main {
  private static final List<Class<?>> COMMANDS =
      List.of(
          BatchCommand.class,
          RunCommand.class,
          SubmitCommand.class,
          JobCommands.Status.class,
          JobCommands.Wait.class,
          JobCommands.Result.class,
          JobCommands.Events.class,
          ExplainCommand.class,
          CancelCommand.class,
          JobCommands.Delete.class,
          ListCommand.class,
          PlanCommand.class,
          InspectCommand.class,
          SealCommand.class,
          VerifyCommand.class,
          VerifyBatchCommand.class,
          GenerateCommand.class,
          ClusterCommand.class,
          CredentialsCommand.class,
          NodeCommand.Coordinator.class,
          NodeCommand.Worker.class);

  private static final List<String> SUBMITTING_COMMANDS = List.of("batch", "run", "submit");

  private Main() {}

  static final class Version implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"winnow " + ProcessInfo.getVersion()};
    }
  }

  public static void main(String[] arguments) {
    System.exit(runCommand(arguments));
  }

  /** Runs one command and returns its {@link ExitStatus}. */
  public static int runCommand(String... arguments) {
    if (arguments.length > 0 && SUBMITTING_COMMANDS.contains(arguments[0])) {
      LibraryPreloader.startPreloading();
    }
    return createCommandLine(arguments)
        .registerConverter(Path.class, new LocalPathConverter())
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setParameterExceptionHandler((failure, _) -> reportUsageError(failure))
        .setExecutionExceptionHandler(
            (failure, command, _) ->
                Failures.reportFailure(
                    failure, command.getParseResult().hasMatchedOption("--json")))
        .execute(arguments);
  }

  /** Returns the parser of the command that {@code arguments} name, or else of all commands. */
  public static CommandLine createCommandLine(String... arguments) {
    CommandLine commandLine = new CommandLine(new Main());
    selectCommands(arguments).forEach(commandLine::addSubcommand);
    return commandLine;
  }

  /** Returns only the named command if there is one, because building a command's model is slow. */
  private static List<Class<?>> selectCommands(String[] arguments) {
    for (Class<?> command : COMMANDS) {
      if (arguments.length > 0
          && command.getAnnotation(Command.class).name().equals(arguments[0])) {
        return List.of(command);
      }
    }
    return COMMANDS;
  }

  private static int reportUsageError(ParameterException failure) {
    System.err.println("error: " + failure.getMessage());
    CommandLine.UnmatchedArgumentException.printSuggestions(failure, System.err);
    System.err.println(
        "See '" + failure.getCommandLine().getCommandSpec().qualifiedName() + " --help'.");
    return ExitStatus.USAGE;
  }
}
