package io.edgebid.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine;

/** Checks the conventions that every command follows. */
class HelpTest {
    /** These run until they are stopped, or print a script or a help text. */
    private static final Set<String> COMMANDS_WITHOUT_RESULT =
            Set.of("edgebid node", "edgebid gateway", "edgebid dashboard", "edgebid completion", "edgebid help");

    private static final Pattern WORD_PATTERN = Pattern.compile("'([^']*)'|\\S+");

    static Stream<Named<CommandLine>> listCommands() {
        return listDescendants(Main.createCommandLine())
                .map(command -> Named.of(command.getCommandSpec().qualifiedName(), command));
    }

    @ParameterizedTest
    @MethodSource("listCommands")
    void showsAnExampleOfItselfAndEveryExampleParses(CommandLine command) {
        List<String> examples = command.getUsageMessage(CommandLine.Help.Ansi.OFF)
                .replace("\\\n", " ")
                .lines()
                .dropWhile(line -> !line.startsWith("Example"))
                .map(String::strip)
                .filter(line -> line.startsWith("edgebid "))
                .toList();

        assertThat(examples)
                .anyMatch(example -> example.startsWith(command.getCommandSpec().qualifiedName()));
        for (String example : examples) {
            String[] arguments = WORD_PATTERN
                    .matcher(example)
                    .results()
                    .map(word -> word.group(1) == null ? word.group() : word.group(1))
                    .takeWhile(word -> !Set.of(">", "|", "#").contains(word))
                    .skip(1)
                    .toArray(String[]::new);
            assertThatCode(() -> Main.createCommandLine(arguments).parseArgs(arguments))
                    .as(example)
                    .doesNotThrowAnyException();
        }
    }

    @Test
    void offersJsonWhereverThereIsAResult() {
        assertThat(listDescendants(Main.createCommandLine()).map(CommandLine::getCommandSpec))
                .filteredOn(spec -> spec.subcommands().isEmpty() && spec.findOption("--json") == null)
                .extracting(spec -> spec.qualifiedName())
                .isSubsetOf(COMMANDS_WITHOUT_RESULT);
    }

    @Test
    void takesNoSecretAsAnArgument() {
        assertThat(listDescendants(Main.createCommandLine())
                        .flatMap(command -> command.getCommandSpec().options().stream()))
                .filteredOn(option -> !option.typeInfo().isBoolean())
                .noneMatch(option -> option.longestName().matches(".*(token|password|secret|private-key)"));
    }

    @Test
    void printsVersionAndExitCodes() {
        assertThat(runCommand("--version")).startsWith("edgebid ");
        assertThat(runCommand("--help")).contains("Exit codes", "4 outcome unknown");
    }

    @Test
    void completesOptionsInBash(@TempDir Path directory) throws Exception {
        Path script = Files.writeString(directory.resolve("complete.sh"), runCommand("completion") + """
                COMP_LINE='edgebid submit --lat' COMP_WORDS=(edgebid submit --lat) COMP_CWORD=2
                _complete_edgebid
                echo "${COMPREPLY[@]}"
                """);

        try (var output = new ProcessBuilder("bash", script.toString()).start().inputReader()) {
            assertThat(output.lines()).containsExactly("--latency-limit-ms");
        }
    }

    private static String runCommand(String... arguments) {
        StringWriter output = new StringWriter();
        assertThat(Main.createCommandLine(arguments)
                        .setOut(new PrintWriter(output))
                        .execute(arguments))
                .isZero();
        return output.toString();
    }

    private static Stream<CommandLine> listDescendants(CommandLine command) {
        return Stream.concat(
                Stream.of(command), command.getSubcommands().values().stream().flatMap(HelpTest::listDescendants));
    }
}
