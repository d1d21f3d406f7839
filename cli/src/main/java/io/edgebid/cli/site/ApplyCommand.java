package io.edgebid.cli.site;

import io.edgebid.api.ApiException;
import io.edgebid.api.ApiLimits;
import io.edgebid.api.ClientConfig;
import io.edgebid.api.ExitCodes;
import io.edgebid.api.OnOriginUnreachable;
import io.edgebid.api.ProblemType;
import io.edgebid.api.TaskKind;
import io.edgebid.api.TaskSubmission;
import io.edgebid.cli.output.TerminalText;
import io.edgebid.cli.site.FleetChange.Action;
import io.edgebid.client.CityClients;
import io.edgebid.client.ClientTransport;
import io.edgebid.client.SiteClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Makes a city's tasks match a file. */
@Command(
        name = "apply",
        description = {
            "Creates and changes tasks to match a YAML or JSON file, and shows the difference.",
            "Updates tasks in batches, and reverts them if the new version fails.",
            "With --site or --url, applies only that site's tasks."
        },
        footer = {
            "%nExamples:",
            "  edgebid apply cameras.yaml --dir runs/city --dry-run",
            "  edgebid apply cameras.yaml --dir runs/city --prune"
        })
public final class ApplyCommand extends ClientCommand {
    /** One event loop of this process answers this many within a fraction of a request's 2 s. */
    private static final int MAX_OPEN_REQUEST_COUNT = 128;

    /** Outlasts the attempts of one request. */
    private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(30);

    /** Outlasts the largest {@code stop_timeout_ms}. */
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(310);

    private static final Duration STOP_POLL_INTERVAL = Duration.ofMillis(500);

    /**
     * What a run found and did.
     *
     * @param unavailable why each site whose tasks could not be compared was left as it is
     * @param skippedCount the updates that were not tried
     * @param stopCause why the rollout stopped early
     */
    record Result(
            List<FleetChange> changes,
            long unchangedCount,
            boolean dryRun,
            Map<String, String> unavailable,
            int skippedCount,
            @Nullable String stopCause) {}

    @Parameters(paramLabel = "FILE", description = "The tasks that should exist.")
    private Path file = Path.of("");

    @Option(names = "--dry-run", description = "Only show the difference.")
    private boolean dryRun;

    @Option(
            names = "--prune",
            description = "Also cancel the tasks that the file lacks, if it has tasks of their kind and origin.")
    private boolean prunes;

    @Mixin
    private RolloutOptions rolloutOptions = new RolloutOptions();

    /** A call fails the command only before the first change. Later failures are part of the result. */
    @Override
    boolean isReadOnly() {
        return true;
    }

    @Override
    protected int runCommand(ClientTransport transport) throws IOException {
        rolloutOptions.checkRanges();
        Map<String, SiteReconciler> sites = createReconcilers(transport);
        Map<String, String> unavailable = new ConcurrentSkipListMap<>();
        List<PlannedChange> plan =
                Concurrently.mapAll(List.copyOf(sites.values()), site -> planChanges(site, unavailable)).stream()
                        .flatMap(List::stream)
                        .toList();
        List<FleetChange> changes = plan.stream().map(PlannedChange::change).toList();
        long unchangedCount = sites.values().stream()
                        .filter(site -> !unavailable.containsKey(site.site()))
                        .mapToLong(site -> site.declared().size())
                        .sum()
                - changes.stream()
                        .filter(change -> change.action() != Action.CANCEL)
                        .count();
        Rollout.Result made = dryRun ? new Rollout.Result(changes, 0, null) : executePlan(plan, sites);
        Result result =
                new Result(made.changes(), unchangedCount, dryRun, unavailable, made.skippedCount(), made.stopCause());
        printResult(result, ApplyCommand::formatResult);
        if (made.stopCause() != null) {
            printDiagnostic("the rollout stopped: " + made.stopCause());
        }
        unavailable.forEach((site, failure) -> printDiagnostic(site + ": " + failure));
        if (!unavailable.isEmpty()) {
            return ExitCodes.FAILURE;
        }
        List<FleetChange> failures = result.changes().stream()
                .filter(change -> change.failure() != null)
                .toList();
        if (failures.isEmpty()) {
            return ExitCodes.SUCCESS;
        }
        return failures.stream().allMatch(FleetChange::isRefused) ? ExitCodes.REFUSED : ExitCodes.FAILURE;
    }

    private Rollout.Result executePlan(List<PlannedChange> plan, Map<String, SiteReconciler> sites) {
        Predicate<PlannedChange> isBatched =
                planned -> planned.change().action() == Action.UPDATE && !rolloutOptions.allAtOnce;
        List<FleetChange> results = new ArrayList<>(makeChanges(
                plan.stream()
                        .filter(isBatched.negate())
                        .map(PlannedChange::change)
                        .toList(),
                sites));
        List<PlannedChange> updates = plan.stream().filter(isBatched).toList();
        if (!updates.isEmpty()) {
            waitForStops(
                    results.stream()
                            .filter(change -> change.action() == Action.CANCEL && change.failure() == null)
                            .toList(),
                    sites);
        }
        Rollout.Result rollout = new Rollout(
                        sites, rolloutOptions, UpdateMonitor.Timer.SYSTEM, outputOptions::printProgress)
                .updateTasks(updates);
        results.addAll(rollout.changes());
        return new Rollout.Result(results, rollout.skippedCount(), rollout.stopCause());
    }

    private Map<String, SiteReconciler> createReconcilers(ClientTransport transport) throws IOException {
        Map<String, SiteClient> clients = new TreeMap<>();
        String onlySite = null;
        CityClients city = null;
        ClientConfig config = siteOptions.findConfig();
        Predicate<String> isSite = id -> config != null
                && config.sites().stream().anyMatch(site -> site.id().equals(id));
        if (config == null || siteOptions.findCity() == null) {
            SiteClient client = connectToSite(transport);
            onlySite = Objects.requireNonNullElseGet(
                    siteOptions.findConfiguredSite(),
                    () -> client.getSite().join().id());
            clients.put(onlySite, client);
            // The entry of a mistyped site would be skipped, and its task pruned.
            isSite = isSite.or(onlySite::equals).or(id -> isInDirectory(client, id));
        } else {
            city = new CityClients(transport, config, siteOptions.listSites());
        }
        Map<String, Map<String, TaskSubmission>> tasksBySite = FleetFile.readTasks(file, isSite, onlySite);
        Semaphore permits = new Semaphore(MAX_OPEN_REQUEST_COUNT, /* fair= */ true);
        Map<String, SiteReconciler> sites = new TreeMap<>();
        for (var entry : tasksBySite.entrySet()) {
            String site = entry.getKey();
            SiteClient client = city == null ? clients.get(site) : city.createClient(site);
            if (client != null) {
                sites.put(
                        site,
                        new SiteReconciler(site, client, entry.getValue(), new SiteCaller(permits, SILENCE_TIMEOUT)));
            }
        }
        return sites;
    }

    /** No route lists the city's sites, but a dry run is rejected if its {@code host} is none of them. */
    private static boolean isInDirectory(SiteClient client, String siteId) {
        ApiLimits.checkName("site", siteId);
        TaskSubmission probe = new TaskSubmission(
                UUID.randomUUID().toString(),
                TaskKind.CHAT,
                "none",
                0,
                0,
                0,
                1,
                null,
                null,
                null,
                null,
                null,
                siteId,
                null,
                OnOriginUnreachable.CONTINUE);
        try {
            client.dryRunTask(probe).join();
            return true;
        } catch (CompletionException e) {
            if (isInvalidRequest(e)) {
                return false;
            }
            throw e;
        }
    }

    private static boolean isInvalidRequest(CompletionException failure) {
        return failure.getCause() instanceof ApiException cause
                && cause.getProblem().type().equals(ProblemType.INVALID_REQUEST.getUri());
    }

    /** Throws {@link IllegalArgumentException} if the site would reject a change, so that no site changes anything. */
    private List<PlannedChange> planChanges(SiteReconciler site, Map<String, String> unavailable) {
        // A file of cameras must not cancel the chats that an application has submitted.
        Set<TaskKind> prunedKinds = EnumSet.noneOf(TaskKind.class);
        if (prunes) {
            site.declared().values().forEach(task -> prunedKinds.add(task.kind()));
        }
        try {
            return site.planChanges(prunedKinds);
        } catch (CompletionException e) {
            String cause = String.valueOf(Objects.requireNonNull(e.getCause()).getMessage());
            if (isInvalidRequest(e)) {
                throw new IllegalArgumentException(
                        file + ": site " + site.site() + ", " + TerminalText.escapeControlCharacters(cause), e);
            }
            unavailable.put(site.site(), cause);
            return List.of();
        }
    }

    /**
     * Cancels first, which frees capacity, and creates before it updates, since an update needs room only briefly. Sites
     * host each other's tasks, so each step waits for all of them, except those that have fallen silent. A change
     * that is refused while such a site still cancels, or while a cancelled task still stops, is repeated at the end.
     */
    static List<FleetChange> makeChanges(List<FleetChange> changes, Map<String, SiteReconciler> sites) {
        Map<String, List<FleetChange>> changesBySite =
                changes.stream().collect(Collectors.groupingBy(FleetChange::site));
        Map<String, CompletableFuture<List<FleetChange>>> latestSteps = new HashMap<>();
        List<CompletableFuture<List<FleetChange>>> steps = new ArrayList<>();
        Set<FleetChange> unfinishedCancels = ConcurrentHashMap.newKeySet();
        boolean cancelsOvertaken = false;
        for (Action action : List.of(Action.CANCEL, Action.CREATE, Action.UPDATE)) {
            List<CompletableFuture<?>> barriers = new ArrayList<>();
            sites.forEach((id, site) -> {
                List<FleetChange> due = changesBySite.getOrDefault(id, List.of()).stream()
                        .filter(change -> change.action() == action)
                        .toList();
                CompletableFuture<List<FleetChange>> step = latestSteps
                        .getOrDefault(id, CompletableFuture.completedFuture(List.of()))
                        .thenApplyAsync(
                                _ -> Concurrently.mapAll(
                                        due, change -> site.makeChange(change, unfinishedCancels::add)),
                                Thread::startVirtualThread);
                latestSteps.put(id, step);
                steps.add(step);
                barriers.add(CompletableFuture.anyOf(step, site.caller().getFirstSilence()));
            });
            barriers.forEach(CompletableFuture::join);
            cancelsOvertaken |= action == Action.CANCEL && !steps.stream().allMatch(CompletableFuture::isDone);
        }
        List<FleetChange> results =
                steps.stream().flatMap(step -> step.join().stream()).toList();
        if (!unfinishedCancels.isEmpty() && results.stream().anyMatch(FleetChange::isRefused)) {
            waitForStops(unfinishedCancels, sites);
            cancelsOvertaken = true;
        }
        return cancelsOvertaken
                ? repeatRefused(repeatRefused(results, Action.CREATE, sites), Action.UPDATE, sites)
                : results;
    }

    private static void waitForStops(Collection<FleetChange> cancels, Map<String, SiteReconciler> sites) {
        long startNanos = System.nanoTime();
        var _ = Concurrently.mapAll(cancels, cancel -> {
            while (System.nanoTime() - startNanos < STOP_TIMEOUT.toNanos()
                    && Objects.requireNonNull(sites.get(cancel.site())).isCancelling(cancel.task())) {
                LockSupport.parkNanos(STOP_POLL_INTERVAL.toNanos());
            }
            return cancel;
        });
    }

    private static List<FleetChange> repeatRefused(
            List<FleetChange> results, Action action, Map<String, SiteReconciler> sites) {
        return Concurrently.mapAll(
                results,
                result -> result.action() == action && result.isRefused()
                        ? Objects.requireNonNull(sites.get(result.site())).makeChange(result.withFailure(null), _ -> {})
                        : result);
    }

    private static String formatResult(Result result) {
        Map<Action, Long> counts = result.changes().stream()
                .filter(change -> change.failure() == null)
                .collect(Collectors.groupingBy(FleetChange::action, Collectors.counting()));
        String summary = (result.dryRun() ? "Would be: " : "")
                + "%d created, %d updated, %d cancelled, %d unchanged, %d failed"
                        .formatted(
                                counts.getOrDefault(Action.CREATE, 0L),
                                counts.getOrDefault(Action.UPDATE, 0L),
                                counts.getOrDefault(Action.CANCEL, 0L),
                                result.unchangedCount(),
                                result.changes().stream()
                                        .filter(change -> change.failure() != null)
                                        .count())
                + (result.skippedCount() == 0 ? "" : ", " + result.skippedCount() + " skipped");
        return Stream.concat(result.changes().stream().map(FleetChange::formatLine), Stream.of(summary))
                .collect(Collectors.joining("\n"));
    }
}
