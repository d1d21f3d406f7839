package io.edgebid.cli.output;

import io.edgebid.api.Failures;
import io.edgebid.api.json.Json;
import java.io.PrintWriter;
import java.util.function.Function;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The choice between text and JSON, for every command that has a result. */
public final class OutputOptions {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec spec;

    @Option(names = "--json", description = "Print the result as JSON.")
    public boolean json;

    public <T> void printResult(T result, Function<T, String> textFormatter) {
        spec.commandLine().getOut().println(json ? Json.toText(result) : textFormatter.apply(result));
    }

    /** Returns where text beside the result goes: standard output, unless that must hold only JSON. */
    public PrintWriter getTextWriter() {
        return json ? spec.commandLine().getErr() : spec.commandLine().getOut();
    }

    public void printProgress(String message) {
        spec.commandLine().getErr().println(message);
    }

    public void printDiagnostic(String message) {
        Failures.printError(spec.commandLine().getErr(), TerminalText.escapeControlCharacters(message));
    }
}
