package io.edgebid.node.server;

import io.edgebid.api.Failures;
import io.edgebid.node.config.ConfigFiles;
import io.edgebid.node.config.ProcessExecutorConfig;
import io.edgebid.node.config.ResolvedConfig;
import io.edgebid.node.executor.ProcessExecutor;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads a node's files again when they have changed: all of them or, if one is invalid, none. */
final class ConfigReloader {
    private static final Logger LOG = LoggerFactory.getLogger(ConfigReloader.class);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
    /** How long the files must stay unchanged, so that a copy in progress is not loaded. */
    private static final Duration QUIET_PERIOD = Duration.ofMillis(200);

    private final ConfigFiles files;
    private final String runningUnitDigest;
    private final DataDirectory dataDirectory;
    private final @Nullable ProcessExecutor executor;
    private final Consumer<LoadedConfig> onLoaded;
    private ResolvedConfig config;
    private volatile @Nullable String error;

    ConfigReloader(
            ResolvedConfig config,
            String runningUnitDigest,
            DataDirectory dataDirectory,
            @Nullable ProcessExecutor executor,
            Consumer<LoadedConfig> onLoaded) {
        this.executor = executor;
        this.runningUnitDigest = runningUnitDigest;
        this.dataDirectory = dataDirectory;
        this.config = config;
        this.files = config.listFiles();
        this.onLoaded = onLoaded;
    }

    /** Polls on its own thread, since file access may block. */
    void start() {
        Thread.ofPlatform().name("config-reloader").daemon().start(() -> {
            try {
                pollFiles();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        });
    }

    /** Returns why the files now on disk were refused, or null if they were not. */
    @Nullable
    String findError() {
        return error;
    }

    private void pollFiles() throws InterruptedException {
        List<Object> handledAttributes = config.fileAttributes();
        while (true) {
            Thread.sleep(POLL_INTERVAL);
            List<Object> attributes = files.readAttributes();
            if (!attributes.equals(handledAttributes)) {
                Thread.sleep(QUIET_PERIOD);
                reloadFiles(attributes);
                handledAttributes = attributes;
            }
        }
    }

    private void reloadFiles(List<Object> expectedAttributes) {
        try {
            LoadedConfig loaded = LoadedConfig.load(config.reloadDirectory(), runningUnitDigest);
            if (files.readAttributes().equals(expectedAttributes)) {
                dataDirectory.claimOwnership(loaded.toDataOwner());
                ProcessExecutorConfig processes = loaded.config().declared().processExecutor();
                if (executor != null
                        && processes != null
                        && !processes.equals(config.declared().processExecutor())) {
                    executor.addModels(processes);
                }
                config = loaded.config();
                error = null;
                onLoaded.accept(loaded);
            }
        } catch (IOException | RuntimeException e) {
            error = Failures.describeFailure(e);
            LOG.error("kept the previous configuration: {}", error);
        }
    }
}
