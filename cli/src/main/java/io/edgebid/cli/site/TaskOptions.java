package io.edgebid.cli.site;

import io.edgebid.client.SiteClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The stored task that a command changes. */
final class TaskOptions {
    @Parameters(paramLabel = "TASK", description = "Task id.")
    String id;

    @Option(
            names = "--if-match",
            paramLabel = "ETAG",
            description = "Changes nothing unless the task still has this etag, which --json prints.")
    private @Nullable String etag;

    /** A shell removes the quotes of a pasted etag. */
    SiteClient addCondition(SiteClient client) {
        return client.withEtag(etag == null || etag.startsWith("\"") ? etag : "\"" + etag + "\"");
    }
}
