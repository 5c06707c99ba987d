package com.bilwater.winnow.cli.node;

import com.bilwater.winnow.cli.console.ExitStatus;
import com.bilwater.winnow.cli.console.UsageException;
import com.bilwater.winnow.core.error.WinnowException;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * {@code winnow coordinator} and {@code winnow worker}.
 *
 * <p>A node's JVM options depend on its settings, and a JVM cannot replace itself. So these
 * commands write the node's command line, NUL-separated, to the file that the system property
 * {@code winnow.commandFile} names, or else to standard output, and {@code bin/winnow} executes it
 * in its own process.
 */
public abstract class NodeCommand implements Callable<Integer> {
  private final NodeRole role;
  private final Map<NodeOption, OptionSpec> flags = new EnumMap<>(NodeOption.class);

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "A file of 'KEY = VALUE' lines with these options. Flags override it.")
  private @Nullable Path configurationFile;

  NodeCommand(NodeRole role) {
    this.role = role;
  }

  /** Runs a coordinator. */
  @Command(name = "coordinator", description = "Run one coordinator in the foreground.")
  public static final class Coordinator extends NodeCommand {
    Coordinator() {
      super(NodeRole.COORDINATOR);
    }
  }

  /** Runs a worker. */
  @Command(name = "worker", description = "Run one worker in the foreground.")
  public static final class Worker extends NodeCommand {
    Worker() {
      super(NodeRole.WORKER);
    }
  }

  @Spec
  void addFlags(CommandSpec command) {
    for (NodeOption option : NodeOption.listOptions(role)) {
      OptionSpec flag =
          OptionSpec.builder("--" + option.getKey())
              .type(option.valueLabel.isEmpty() ? Boolean.class : String.class)
              .paramLabel(option.valueLabel)
              .description(
                  option.description
                      + (option.defaultValue == null
                          ? ""
                          : " Default: " + option.defaultValue + "."))
              .build();
      if (flags.putIfAbsent(option, flag) == null) {
        command.addOption(flag);
      }
    }
  }

  @Override
  public Integer call() throws IOException {
    NodeSettings settings = new NodeSettings(role);
    if (configurationFile != null) {
      if (Files.notExists(configurationFile)) {
        throw new UsageException("--config " + configurationFile + " does not exist");
      }
      settings.applyFile(configurationFile);
    }
    flags.forEach(
        (option, flag) -> {
          Object value = flag.getValue();
          if (value != null) {
            settings.setValue(option, value);
          }
        });
    String command;
    try {
      command = String.join("\0", NodeCommandLine.createCommand(settings)) + "\0";
    } catch (WinnowException e) {
      // Nothing has been started, so the cause is a setting, and a restart cannot help.
      throw new UsageException(String.valueOf(e.getMessage()), e);
    }
    String commandFile = System.getProperty("winnow.commandFile");
    if (commandFile == null) {
      System.out.print(command);
    } else {
      Files.write(
          Path.of(commandFile),
          command.getBytes(Charset.forName(System.getProperty("native.encoding"))));
    }
    return ExitStatus.SUCCESS;
  }
}
