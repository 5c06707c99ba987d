package com.bilwater.winnow.cli.docs;

import static com.bilwater.winnow.cli.docs.MarkdownPage.escapeText;
import static com.bilwater.winnow.cli.docs.MarkdownPage.formatCode;

import com.bilwater.winnow.cli.Main;
import com.bilwater.winnow.cli.cluster.ConnectionOptions;
import com.bilwater.winnow.cli.options.BatchManifest;
import com.bilwater.winnow.cli.options.JobOptions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/** Generates the pages of commands and job options from the parser's model. */
final class CommandReference {
  private static final List<String> HEADER = List.of("Argument", "Meaning");
  private static final List<List<String>> JOB_ROWS =
      listRows(new CommandLine(new JobOptions()).getCommandSpec());
  private static final List<List<String>> CONNECTION_ROWS =
      listRows(new CommandLine(new ConnectionOptions()).getCommandSpec());

  private CommandReference() {}

  static MarkdownPage createCommandsPage() {
    CommandSpec root = Main.createCommandLine().getCommandSpec();
    MarkdownPage page = new MarkdownPage("Commands", "the commands' help texts");
    page.addBlock(
        "`winnow COMMAND --help` prints the same text, and `winnow --version` prints the release.");
    page.addBlock(formatFooter(root));
    page.addTable(
        List.of("Command", "Purpose"),
        listCommands(root).stream()
            .map(
                command ->
                    List.of(
                        "[`%s`](#%s)"
                            .formatted(command.qualifiedName(), command.qualifiedName("-")),
                        formatText(command.usageMessage().description())))
            .toList());
    page.addBlock("## Connection options");
    page.addTable(HEADER, CONNECTION_ROWS);
    listCommands(root).forEach(command -> addCommand(page, command));
    return page;
  }

  static MarkdownPage createJobOptionsPage() {
    MarkdownPage page =
        new MarkdownPage("Job options and manifest keys", "the options' help texts");
    page.addBlock(
        """
        A job of a [manifest](../nights.md) requires `name`, `type` and `input`. The `type` is `msf`,
        `matching` or `kmeans`. In a manifest, a flag is `true`, a repeatable option is an array, and
        `null` omits an option. The keys are also the keyword arguments of the Python client.
        """);
    page.addTable(
        List.of("Option", "Manifest key", "Meaning"),
        BatchManifest.listOptions().stream()
            .map(
                option ->
                    List.of(
                        formatArgument(option),
                        formatCode(BatchManifest.getKey(option)),
                        formatText(option.description())))
            .toList());
    return page;
  }

  private static void addCommand(MarkdownPage page, CommandSpec command) {
    page.addBlock("## " + command.qualifiedName());
    page.addBlock(formatText(command.usageMessage().description()));
    if (command.subcommands().isEmpty()) {
      Stream<String> requiredOptions =
          command.options().stream()
              .filter(OptionSpec::required)
              .map(CommandReference::formatSyntax);
      page.addBlock(
          Stream.concat(
                  command.positionalParameters().stream().map(CommandReference::formatSyntax),
                  requiredOptions)
              .map(argument -> " " + argument)
              .collect(Collectors.joining("", "    " + command.qualifiedName(), " [OPTIONS]")));
    }
    List<List<String>> rows = new ArrayList<>(listRows(command));
    List<String> links = new ArrayList<>();
    if (rows.containsAll(JOB_ROWS)) {
      rows.removeAll(JOB_ROWS);
      links.add("[job options](job-options.md)");
    }
    if (rows.containsAll(CONNECTION_ROWS)) {
      rows.removeAll(CONNECTION_ROWS);
      links.add("[connection options](#connection-options)");
    }
    page.addTable(HEADER, rows);
    if (!links.isEmpty()) {
      page.addBlock("It takes the " + String.join(" and the ", links) + ".");
    }
    if (!formatFooter(command).equals(formatFooter(command.parent()))) {
      page.addBlock(formatFooter(command));
    }
  }

  /** Sorts by name, because reflection gives the commands that are methods in no fixed order. */
  private static List<CommandSpec> listCommands(CommandSpec parent) {
    return parent.subcommands().values().stream()
        .map(CommandLine::getCommandSpec)
        .sorted(Comparator.comparing(CommandSpec::name))
        .flatMap(command -> Stream.concat(Stream.of(command), listCommands(command).stream()))
        .toList();
  }

  private static List<List<String>> listRows(CommandSpec command) {
    return Stream.<ArgSpec>concat(
            command.positionalParameters().stream(),
            command.options().stream()
                .filter(option -> !option.usageHelp() && !option.versionHelp()))
        .filter(argument -> !argument.hidden())
        .map(argument -> List.of(formatArgument(argument), formatMeaning(command, argument)))
        .distinct()
        .toList();
  }

  private static String formatMeaning(CommandSpec command, ArgSpec argument) {
    String defaultValue = argument.defaultValueString();
    boolean defaultShown =
        command.usageMessage().showDefaultValues()
            && argument.arity().max() > 0
            && !"null".equals(defaultValue);
    return formatText(argument.description())
        + (defaultShown ? " Default: " + defaultValue + "." : "");
  }

  private static String formatArgument(ArgSpec argument) {
    return formatCode(formatSyntax(argument));
  }

  private static String formatSyntax(ArgSpec argument) {
    boolean valueOptional = argument.arity().min() == 0;
    if (!(argument instanceof OptionSpec option)) {
      return valueOptional ? "[" + argument.paramLabel() + "]" : argument.paramLabel();
    }
    if (option.arity().max() == 0) {
      return option.longestName();
    }
    return option.longestName() + (valueOptional ? "[=%s]" : " %s").formatted(option.paramLabel());
  }

  private static String formatText(String[] lines) {
    return escapeText(String.join(" ", lines).replace("%%", "%"));
  }

  private static String formatFooter(CommandSpec command) {
    return Arrays.stream(command.usageMessage().footer())
        .map(paragraph -> formatText(new String[] {paragraph.replace("%n", "")}))
        .collect(Collectors.joining("\n\n"));
  }
}
