package io.edgebid.cli.site;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.edgebid.api.ApiException;
import io.edgebid.api.ApiLimits;
import io.edgebid.api.ExitCodes;
import io.edgebid.api.Failures;
import io.edgebid.api.ModelListing;
import io.edgebid.api.json.VersionedFiles;
import io.edgebid.cli.output.TerminalText;
import io.edgebid.client.ClientTransport;
import io.edgebid.client.SiteClient;
import io.edgebid.core.model.ModelVersions;
import io.edgebid.node.config.ProcessExecutorConfig.Model;
import io.edgebid.node.http.ModelRoutes;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "model",
        description = "Adds, lists and deletes models that run from images. Without --site, at every site.",
        subcommands = {ModelCommand.Apply.class, ModelCommand.ListModels.class, ModelCommand.Delete.class},
        footer = {
            "%nExamples:",
            ModelCommand.Apply.EXAMPLE,
            ModelCommand.ListModels.EXAMPLE,
            ModelCommand.Delete.EXAMPLE
        })
public final class ModelCommand {
    /** The models of each site that answered, and the failure of each site that has one. */
    record CityModels(Map<String, List<ModelListing.Version>> sites, Map<String, String> failures) {
        String formatTable() {
            return TerminalText.formatTable(
                    List.of("SITE", "MODEL", "VERSION", "CURRENT", "IN_USE", "READY", "FETCHING", "FAILED", "ERROR"),
                    sites.entrySet().stream()
                            .flatMap(site -> site.getValue().stream()
                                    .map(model -> List.of(
                                            site.getKey(),
                                            model.name(),
                                            model.version(),
                                            model.current() ? "yes" : "no",
                                            model.inUse() ? "yes" : "no",
                                            model.readyMachineCount(),
                                            model.fetchingMachineCount(),
                                            model.failedMachineCount(),
                                            requireNonNullElse(model.error(), "-"))))
                            .toList(),
                    row -> row);
        }
    }

    /** Calls all addressed sites at once. */
    abstract static class EachSite extends ClientCommand {
        /** Blocks. */
        abstract List<ModelListing.Version> callSite(SiteClient client);

        @Nullable
        String findFailure(List<ModelListing.Version> models) {
            return null;
        }

        @Override
        protected int runCommand(ClientTransport transport) throws IOException {
            CityModels result = new CityModels(new ConcurrentSkipListMap<>(), new ConcurrentSkipListMap<>());
            List<Integer> exitCodes = Concurrently.mapAll(siteOptions.listSites(), site -> {
                String siteId = requireNonNullElse(site.site(), "-");
                try {
                    SiteClient client = new SiteClient(transport, site);
                    client.getHealth().join();
                    List<ModelListing.Version> models = callSite(client);
                    result.sites().put(siteId, models);
                    Optional.ofNullable(findFailure(models))
                            .ifPresent(failure -> result.failures().put(siteId, failure));
                    return result.failures().containsKey(siteId) ? ExitCodes.FAILURE : ExitCodes.SUCCESS;
                } catch (CompletionException e) {
                    result.failures().put(siteId, Failures.describeFailure(requireNonNull(e.getCause())));
                    return e.getCause() instanceof ApiException failure
                                    && failure.getProblem().status() < 500
                            ? ExitCodes.INVALID_INPUT
                            : ExitCodes.FAILURE;
                }
            });
            printResult(result, CityModels::formatTable);
            result.failures().forEach((site, failure) -> printDiagnostic(site + ": " + failure));
            return Collections.max(exitCodes);
        }
    }

    @Command(
            name = "apply",
            description = {
                "Adds a version of each model in FILE, and waits until the machines have fetched it.",
                "Running tasks keep their version until 'edgebid apply' rolls out the new one. Needs an admin token."
            },
            footer = {"%nExample:", Apply.EXAMPLE})
    static final class Apply extends EachSite {
        static final String EXAMPLE = "  edgebid model apply models.yaml --dir runs/city/admin-client.json";

        private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

        @Parameters(paramLabel = "FILE", description = "YAML or JSON, with 'models' as in process_executor.")
        private Path file;

        @Option(names = "--detach", description = "Do not wait for the machines.")
        private boolean detach;

        private Map<String, Model> models = Map.of();
        private final Set<String> ids = new HashSet<>();

        record ModelFile(@Nullable Integer version, Map<String, Model> models) {
            ModelFile {
                ApiLimits.checkRange("version", requireNonNullElse(version, 1), 1, 1);
                ApiLimits.checkRange("the number of models", models.size(), 1, ModelVersions.MAX_VERSION_COUNT);
            }
        }

        @Override
        protected int runCommand(ClientTransport transport) throws IOException {
            models = VersionedFiles.readUnversioned(file, ModelFile.class).models();
            VersionedFiles.validateContent(
                    file,
                    () -> models.forEach((name, model) ->
                            ids.add(ModelRoutes.createVersion(name, model).getId())));
            return super.runCommand(transport);
        }

        @Override
        List<ModelListing.Version> callSite(SiteClient client) {
            models.forEach((name, model) -> client.putModel(name, model).join());
            while (true) {
                List<ModelListing.Version> listed = client.listModels().join().models();
                List<ModelListing.Version> applied = listed.stream()
                        .filter(model -> ids.contains(model.name() + "@" + model.version()))
                        .toList();
                // The leader makes a version current at the first heartbeat after the last fetch, unless another was
                // put since.
                if (detach
                        || applied.stream()
                                .allMatch(model -> model.fetchingMachineCount() == 0
                                        && (model.current()
                                                || model.readyMachineCount() == 0
                                                || isSuperseded(model, listed)))) {
                    return applied;
                }
                LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            }
        }

        @Override
        @Nullable
        String findFailure(List<ModelListing.Version> applied) {
            return applied.stream()
                    .filter(model -> !detach && (model.failedMachineCount() > 0 || model.readyMachineCount() == 0))
                    .map(model -> "model " + model.name() + " is not on every machine: "
                            + requireNonNullElse(model.error(), "none is available"))
                    .findFirst()
                    .orElse(null);
        }

        private static boolean isSuperseded(ModelListing.Version model, List<ModelListing.Version> listed) {
            return listed.stream()
                    .skip(listed.indexOf(model) + 1L)
                    .anyMatch(later -> later.name().equals(model.name()));
        }
    }

    @Command(
            name = "list",
            description = "Shows each version, and how many machines have it.",
            footer = {"%nExample:", ListModels.EXAMPLE})
    static final class ListModels extends EachSite {
        static final String EXAMPLE = "  edgebid model list --dir runs/city";

        @Override
        List<ModelListing.Version> callSite(SiteClient client) {
            return client.listModels().join().models();
        }
    }

    @Command(
            name = "delete",
            description = "Deletes every version of a model that has no task. Needs an admin token.",
            footer = {"%nExample:", Delete.EXAMPLE})
    static final class Delete extends EachSite {
        static final String EXAMPLE = "  edgebid model delete detector --dir runs/city/admin-client.json";

        @Parameters(paramLabel = "NAME", description = "The model's name.")
        private String name;

        /** A site without tasks would delete it, and then decline the tasks that the other sites still run. */
        @Override
        protected int runCommand(ClientTransport transport) throws IOException {
            List<ModelListing.Version> versions = Concurrently.mapAll(
                            siteOptions.listSites(),
                            site -> new SiteClient(transport, site)
                                    .listModels()
                                    .join()
                                    .models())
                    .stream()
                    .flatMap(List::stream)
                    .filter(model -> model.name().equals(name))
                    .toList();
            if (versions.isEmpty() || versions.stream().anyMatch(ModelListing.Version::inUse)) {
                printDiagnostic("model " + name + (versions.isEmpty() ? " does not exist" : " has tasks")
                        + ", so nothing was deleted; see 'edgebid model list'");
                return ExitCodes.INVALID_INPUT;
            }
            return super.runCommand(transport);
        }

        @Override
        List<ModelListing.Version> callSite(SiteClient client) {
            return client.deleteModel(name)
                    .thenCompose(_ -> client.listModels())
                    .join()
                    .models();
        }
    }
}
