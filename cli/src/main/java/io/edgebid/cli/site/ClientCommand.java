package io.edgebid.cli.site;

import io.edgebid.api.ApiException;
import io.edgebid.api.ExitCodes;
import io.edgebid.api.json.Json;
import io.edgebid.cli.output.ErrorReporter;
import io.edgebid.cli.output.OutputOptions;
import io.edgebid.cli.output.TerminalText;
import io.edgebid.client.ClientTransport;
import io.edgebid.client.SiteClient;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** The base of the commands that call a site's API. */
public abstract class ClientCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    protected SiteOptions siteOptions;

    @Mixin
    OutputOptions outputOptions;

    /** Returns the exit code. */
    protected abstract int runCommand(ClientTransport transport) throws IOException;

    /** A command that changes nothing has no unknown outcome. */
    boolean isReadOnly() {
        return false;
    }

    @Override
    public Integer call() throws IOException {
        try (ClientTransport transport = ClientTransport.createWithoutWarmUp(1)) {
            return runCommand(transport);
        } catch (CompletionException e) {
            if (outputOptions.json && e.getCause() instanceof ApiException failure) {
                spec.commandLine().getOut().println(Json.toText(failure.getProblem()));
            }
            int exitCode = ErrorReporter.reportFailure(e, spec.commandLine());
            return exitCode == ExitCodes.UNKNOWN_OUTCOME && isReadOnly() ? ExitCodes.FAILURE : exitCode;
        }
    }

    /** Reaches a node first, so that this JVM's class loading does not use up the request's 2 s. */
    SiteClient connectToSite(ClientTransport transport) throws IOException {
        SiteClient client = siteOptions.createClient(transport);
        try {
            client.getHealth().join();
        } catch (CompletionException e) {
            if (client.hasFailoverWitnesses()) {
                return client;
            }
            throw new IOException(
                    "the request was not sent: "
                            + Objects.requireNonNull(e.getCause()).getMessage(),
                    e);
        }
        String expectedSite = siteOptions.findUnverifiedSite();
        if (expectedSite != null) {
            String actualSite = client.getNode().join().site();
            if (!actualSite.equals(expectedSite)) {
                throw new IllegalArgumentException("--url leads to site "
                        + TerminalText.escapeControlCharacters(actualSite) + ", but --site is " + expectedSite);
            }
        }
        return client;
    }

    protected <T> void printResult(T result, Function<T, String> textFormatter) {
        outputOptions.printResult(result, textFormatter);
    }

    void printDiagnostic(String message) {
        outputOptions.printDiagnostic(message);
    }
}
