package io.edgebid.cli;

import io.edgebid.api.ExitCodes;
import io.edgebid.api.Failures;
import io.edgebid.cli.lab.AssembleCommand;
import io.edgebid.cli.lab.BenchCommand;
import io.edgebid.cli.lab.CheckCommand;
import io.edgebid.cli.lab.ClusterCommand;
import io.edgebid.cli.lab.DemoCommand;
import io.edgebid.cli.lab.ScenarioCommand;
import io.edgebid.cli.lab.SimulateCommand;
import io.edgebid.cli.operations.CityCommand;
import io.edgebid.cli.operations.DashboardCommand;
import io.edgebid.cli.operations.GatewayCommand;
import io.edgebid.cli.operations.NodeCommand;
import io.edgebid.cli.operations.TuneCommand;
import io.edgebid.cli.output.ErrorReporter;
import io.edgebid.cli.site.ApplyCommand;
import io.edgebid.cli.site.CancelCommand;
import io.edgebid.cli.site.DrainCommand;
import io.edgebid.cli.site.EventsCommand;
import io.edgebid.cli.site.HistoryCommand;
import io.edgebid.cli.site.LogsCommand;
import io.edgebid.cli.site.ModelCommand;
import io.edgebid.cli.site.OffloadCommand;
import io.edgebid.cli.site.RecallCommand;
import io.edgebid.cli.site.RefusalsCommand;
import io.edgebid.cli.site.ShedCommand;
import io.edgebid.cli.site.SiteCommand;
import io.edgebid.cli.site.StatusCommand;
import io.edgebid.cli.site.SubmitCommand;
import io.edgebid.cli.site.UndrainCommand;
import java.math.BigDecimal;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code edgebid}. */
@Command(
        name = "edgebid",
        description = "Places inference tasks across edge sites by negotiation.",
        mixinStandardHelpOptions = true,
        versionProvider = Main.ManifestVersion.class,
        scope = ScopeType.INHERIT,
        sortOptions = false,
        sortSynopsis = false,
        usageHelpWidth = 100)
public final class Main {
    /** In the order of the help text. */
    private static final List<Class<?>> SUBCOMMANDS = List.of(
            DemoCommand.class,
            CityCommand.class,
            NodeCommand.class,
            TuneCommand.class,
            GatewayCommand.class,
            ClusterCommand.class,
            BenchCommand.class,
            SimulateCommand.class,
            AssembleCommand.class,
            CheckCommand.class,
            ScenarioCommand.class,
            SubmitCommand.class,
            ApplyCommand.class,
            ModelCommand.class,
            OffloadCommand.class,
            RecallCommand.class,
            ShedCommand.class,
            CancelCommand.class,
            StatusCommand.class,
            DashboardCommand.class,
            HistoryCommand.class,
            LogsCommand.class,
            RefusalsCommand.class,
            EventsCommand.class,
            DrainCommand.class,
            UndrainCommand.class,
            SiteCommand.class,
            CompletionCommand.class,
            CommandLine.HelpCommand.class);

    private static final String FOOTER = """

            Examples:
              edgebid demo
              edgebid cluster up --city city.json --dir runs/city
              edgebid status --dir runs/city

            Exit codes: 0 success, 1 broken promise or failure, 2 invalid usage or input,
            3 request refused, 4 outcome unknown.\
            """;

    private Main() {}

    public static void main(String[] arguments) {
        CommandLine commandLine = createCommandLine(arguments);
        int exitCode = commandLine.execute(arguments);
        // System.out throws nothing for a full disk or a closed pipe.
        if (System.out.checkError()) {
            Failures.printError(commandLine.getErr(), "cannot write to standard output");
            exitCode = exitCode == ExitCodes.SUCCESS ? ExitCodes.FAILURE : exitCode;
        }
        System.exit(exitCode);
    }

    /** Registers only the subcommand that {@code arguments} name, if any, since each costs start-up time. */
    static CommandLine createCommandLine(String... arguments) {
        List<Class<?>> named = SUBCOMMANDS.stream()
                .filter(type -> arguments.length > 0
                        && type.getAnnotation(Command.class).name().equals(arguments[0]))
                .toList();
        CommandLine commandLine = new CommandLine(new Main());
        (named.isEmpty() ? SUBCOMMANDS : named).forEach(commandLine::addSubcommand);
        CommandLine help = commandLine.getSubcommands().get("help");
        if (help != null) {
            help.getCommandSpec().usageMessage().footer("%nExample:%n  edgebid help submit");
        }
        // Set last, so that no subcommand inherits it.
        commandLine.getCommandSpec().usageMessage().footer(FOOTER);
        return commandLine
                .setCaseInsensitiveEnumValuesAllowed(true)
                .registerConverter(Double.class, Main::parseDecimal)
                .registerConverter(double.class, Main::parseDecimal)
                // A task id may start with @.
                .setExpandAtFiles(false)
                .setExecutionStrategy(Main::executeCommand)
                .setParameterExceptionHandler((exception, _) -> ErrorReporter.reportUsageError(exception))
                .setExecutionExceptionHandler(
                        (exception, command, _) -> ErrorReporter.reportFailure(exception, command));
    }

    private static int executeCommand(CommandLine.ParseResult parsed) {
        List<String> arguments = parsed.originalArgs();
        for (int index = 0; index < arguments.size(); index++) {
            if (ArgumentEncoding.isAltered(arguments, index)) {
                throw new CommandLine.ParameterException(
                        parsed.asCommandLineList().getLast(),
                        "argument %d is not valid %s, the encoding of the locale"
                                .formatted(index + 1, ArgumentEncoding.CHARSET_NAME));
            }
        }
        return new CommandLine.RunLast().execute(parsed);
    }

    /** Double.valueOf would read 7d, meant as days, as 7. */
    private static Double parseDecimal(String text) {
        try {
            return new BigDecimal(text.strip()).doubleValue();
        } catch (NumberFormatException _) {
            throw new CommandLine.TypeConversionException("'" + text + "' is not a number without a unit");
        }
    }

    static final class ManifestVersion implements IVersionProvider {
        @Override
        public String[] getVersion() {
            String version = Main.class.getPackage().getImplementationVersion();
            return new String[] {"edgebid " + (version == null ? "(unpackaged)" : version)};
        }
    }
}
