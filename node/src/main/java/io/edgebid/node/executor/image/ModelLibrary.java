package io.edgebid.node.executor.image;

import com.google.protobuf.InvalidProtocolBufferException;
import io.edgebid.api.Failures;
import io.edgebid.api.json.Json;
import io.edgebid.core.model.ModelVersions;
import io.edgebid.core.proto.CatalogStatus;
import io.edgebid.core.proto.ModelCatalog;
import io.edgebid.core.proto.ModelFetch;
import io.edgebid.core.proto.ModelVersion;
import io.edgebid.node.config.ProcessExecutorConfig.Model;
import io.edgebid.node.storage.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The models of a node's configuration and of its site's API, and which of them it can run: one with an image or artifacts only
 * once those are verified. Its threads fetch them. Callable from any thread.
 */
public final class ModelLibrary implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ModelLibrary.class);
    /** So that one large model does not delay all others. */
    private static final int THREAD_COUNT = 3;

    private static final long FIRST_RETRY_DELAY_S = 2;
    private static final long MAX_RETRY_DELAY_S = 300;
    /** Longer than any stop, so that no process still uses what is deleted. */
    private static final long COLLECTION_DELAY_S = 600;

    private final ContentStore store;
    private final List<String> trustedSources;
    private final Runnable onChanged;
    private final ScheduledExecutorService threads = Executors.newScheduledThreadPool(
            THREAD_COUNT, Thread.ofPlatform().daemon().name("model-fetch").factory());
    private final ExecutorService catalogWriter = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("model-catalog").factory());
    private final CompletableFuture<SitePeers> peers = new CompletableFuture<>();
    private final Map<String, Entry> entriesByName = new LinkedHashMap<>();
    private long catalogDigest;
    private @Nullable Future<?> collection;

    private static final class Entry {
        final Model model;
        final boolean fromApi;
        boolean runnable;
        String error = "";

        Entry(Model model, boolean fromApi) {
            this.model = model;
            this.fromApi = fromApi;
        }
    }

    /** What it has at one moment. */
    public record Snapshot(
            Map<String, Model> runnableModels,
            List<ModelFetch> fetches,
            @Nullable CatalogStatus catalogStatus) {}

    /** {@code onChanged} runs on any thread. */
    public ModelLibrary(ContentStore store, List<String> trustedSources, Runnable onChanged) {
        this.store = store;
        this.trustedSources = trustedSources;
        this.onChanged = onChanged;
    }

    /** Blocks. A restarted node must list its models in its first report, or its leader would move their tasks away. */
    public synchronized void loadModels(Map<String, Model> configured) throws IOException, InterruptedException {
        addModels(configured);
        if (!trustedSources.isEmpty() && Files.exists(store.getCatalogFile())) {
            try {
                setCatalog(ModelCatalog.parseFrom(Files.readAllBytes(store.getCatalogFile())));
            } catch (InvalidProtocolBufferException e) {
                LOG.warn("ignored {}, which the leader sends again: {}", store.getCatalogFile(), e.getMessage());
            }
        }
        for (Entry entry : entriesByName.values()) {
            entry.runnable = entry.error.isEmpty() && store.openModel(entry.model);
        }
        scheduleCollection();
    }

    /** Nothing is fetched before this. */
    public void startFetching(SitePeers sitePeers) {
        peers.complete(sitePeers);
    }

    public synchronized void addModels(Map<String, Model> configured) {
        configured.forEach((name, model) -> addEntry(name, new Entry(model, /* fromApi= */ false)));
    }

    public synchronized void replaceCatalog(ModelCatalog catalog) {
        if (!trustedSources.isEmpty() && ModelVersions.computeDigest(catalog.getVersionsList()) != catalogDigest) {
            setCatalog(catalog);
            scheduleCollection();
            catalogWriter.execute(() -> saveCatalog(catalog));
        }
    }

    public synchronized Snapshot takeSnapshot() {
        Map<String, Model> runnable = new LinkedHashMap<>();
        List<ModelFetch> fetches = new ArrayList<>();
        entriesByName.forEach((name, entry) -> {
            if (entry.runnable) {
                runnable.put(name, entry.model);
            } else if (entry.fromApi) {
                fetches.add(ModelFetch.newBuilder()
                        .setModel(name)
                        .setFetchError(entry.error)
                        .build());
            }
        });
        return new Snapshot(
                runnable,
                fetches,
                trustedSources.isEmpty()
                        ? null
                        : CatalogStatus.newBuilder()
                                .addAllTrustedSources(trustedSources)
                                .setDigest(catalogDigest)
                                .build());
    }

    @Override
    public void close() {
        threads.shutdownNow();
        catalogWriter.shutdown();
    }

    /** The node checks each version itself, so a leader cannot make it run anything else. */
    private void setCatalog(ModelCatalog catalog) {
        catalogDigest = ModelVersions.computeDigest(catalog.getVersionsList());
        Set<String> ids =
                catalog.getVersionsList().stream().map(ModelVersion::getId).collect(Collectors.toSet());
        entriesByName.entrySet().removeIf(entry -> entry.getValue().fromApi && !ids.contains(entry.getKey()));
        for (ModelVersion version : catalog.getVersionsList()) {
            try {
                if (!entriesByName.containsKey(version.getId())) {
                    Model model = Json.parse(version.getDefinitionBytes().toByteArray(), Model.class, version.getId());
                    model.checkPortable(version.getId());
                    if (ModelVersions.findUntrusted(model.listSources(), trustedSources)
                            .isEmpty()) {
                        addEntry(version.getId(), new Entry(model, /* fromApi= */ true));
                    }
                }
            } catch (IllegalArgumentException e) {
                LOG.warn("ignored a model of the API: {}", e.getMessage());
            }
        }
    }

    private void addEntry(String name, Entry entry) {
        if (entriesByName.putIfAbsent(name, entry) == null) {
            entry.runnable = !entry.model.hasContent();
            if (!entry.runnable) {
                var _ = peers.thenAcceptAsync(site -> fetchModel(name, entry, site, FIRST_RETRY_DELAY_S), threads);
            }
        }
    }

    private void fetchModel(String name, Entry entry, SitePeers site, long retryDelayS) {
        synchronized (this) {
            if (entry.runnable || !entry.equals(entriesByName.get(name))) {
                return;
            }
        }
        try {
            store.fetchModel(entry.model, site);
            LOG.info("model {} is fetched and verified", name);
            synchronized (this) {
                entry.runnable = true;
            }
        } catch (IOException | RuntimeException e) {
            LOG.warn(
                    "cannot run model {} yet, and tries again in {} s: {}",
                    name,
                    retryDelayS,
                    Failures.describeFailure(e));
            synchronized (this) {
                entry.error = Failures.describeFailure(e);
            }
            var _ = threads.schedule(
                    () -> fetchModel(name, entry, site, Math.min(2 * retryDelayS, MAX_RETRY_DELAY_S)),
                    retryDelayS,
                    TimeUnit.SECONDS);
        } catch (InterruptedException _) {
            return;
        }
        onChanged.run();
    }

    private void saveCatalog(ModelCatalog catalog) {
        Path file = store.getCatalogFile();
        try {
            Path temporary = Files.createDirectories(file.resolveSibling("")).resolve("catalog.new");
            FileDisk.syncPath(Files.write(temporary, catalog.toByteArray()));
            Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            LOG.warn("cannot write {}: {}", file, e.getMessage());
        }
    }

    private synchronized void scheduleCollection() {
        if (collection != null) {
            collection.cancel(/* mayInterruptIfRunning= */ false);
        }
        collection = threads.schedule(this::collectGarbage, COLLECTION_DELAY_S, TimeUnit.SECONDS);
    }

    private void collectGarbage() {
        try {
            if (!store.collectGarbage(this::listModels)) {
                scheduleCollection();
            }
        } catch (IOException e) {
            LOG.warn("cannot delete unused images and artifacts: {}", e.getMessage());
        } catch (InterruptedException _) {
            // The node is stopping.
        }
    }

    private synchronized List<Model> listModels() {
        return entriesByName.values().stream().map(entry -> entry.model).toList();
    }
}
