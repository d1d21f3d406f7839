package io.edgebid.cli.site;

import io.edgebid.api.ExitCodes;
import io.edgebid.api.RefusalListing;
import io.edgebid.client.ClientTransport;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

@Command(
        name = "refusals",
        description = "Lists a site's refusals, with what each candidate lacked.",
        footer = {
            "%nTIME is an RFC 3339 time, or an age such as 90s, 10m or 1h30m.",
            "%nExamples:",
            "  edgebid refusals --dir runs/city --site site-000 --since 10m",
            "  edgebid refusals --dir runs/city --site site-000 --until 2027-01-08T21:00:00Z --json"
        })
public final class RefusalsCommand extends QueryCommand {
    @Option(names = "--since", paramLabel = "TIME", converter = TimeConverter.class, description = "From this time on.")
    private @Nullable Instant since;

    @Option(names = "--until", paramLabel = "TIME", converter = TimeConverter.class, description = "Before this time.")
    private @Nullable Instant until;

    @Override
    protected int runCommand(ClientTransport transport) throws IOException {
        RefusalListing listing =
                connectToSite(transport).listRefusals(since, until).join();
        String retainedSince = listing.retainedSince();
        if (retainedSince != null && (since == null || !since.isAfter(Instant.parse(retainedSince)))) {
            printDiagnostic("refusals before " + retainedSince + " have been discarded");
        }
        printResult(
                listing,
                _ -> listing.refusals().isEmpty() ? "No refusals" : EventFormatter.formatDetails(listing.refusals()));
        return ExitCodes.SUCCESS;
    }

    static final class TimeConverter implements ITypeConverter<Instant> {
        @Override
        public Instant convert(String text) {
            try {
                return text.contains(":") ? Instant.parse(text) : Instant.now().minus(Duration.parse("PT" + text));
            } catch (DateTimeException | ArithmeticException _) {
                throw new TypeConversionException(
                        "expected a time such as 2027-01-08T19:30:00Z or an age such as 10m, got " + text);
            }
        }
    }
}
