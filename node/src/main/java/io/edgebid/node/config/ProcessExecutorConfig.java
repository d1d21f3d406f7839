package io.edgebid.node.config;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import io.edgebid.api.ApiLimits;
import io.edgebid.api.DeviceTypes;
import io.edgebid.api.HttpCalls;
import io.edgebid.api.json.NonNullDeserializer;
import java.net.URI;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The commands that run tasks, as the operator wrote them.
 *
 * @param models by model name; {@link #ANY_MODEL} matches every other
 * @param privateDirectory where a task starts without {@code workingDirectory}; it has only the files that its model names
 * @param sharedPaths files and directories that tasks may read and write
 * @param host what {@code {host}} stands for; by default the host of the node's peer address
 * @param stopTimeoutMs the time between SIGTERM and SIGKILL
 * @param trustedSources the prefixes of the images and URLs that a model from the API may name. By default there
 *     are none, since such a model runs code here. List them to change models without a restart (journal/images.md)
 * @param cdiDirectories where the specifications of the Container Device Interface are
 */
public record ProcessExecutorConfig(
        @Nullable Map<String, Model> models,
        @Nullable String workingDirectory,
        @Nullable String privateDirectory,
        @Nullable List<String> sharedPaths,
        @Nullable String host,
        @Nullable Integer firstPort,
        @Nullable Integer lastPort,
        @Nullable Integer stopTimeoutMs,
        @Nullable List<String> trustedSources,
        @Nullable List<String> cdiDirectories) {
    public static final String ANY_MODEL = "*";
    public static final String ENDPOINT_PATTERN = "[!-~]{1,256}";
    public static final int DEFAULT_FIRST_PORT = 7500;
    public static final int DEFAULT_LAST_PORT = 7999;
    /** The statuses of this many, each with a checkpoint, fit one heartbeat. */
    public static final int MAX_EXECUTION_COUNT = 500;

    private static final int DEFAULT_STOP_TIMEOUT_MS = 10_000;
    private static final int MAX_MODEL_COUNT = 256;
    public static final int MAX_SOURCE_COUNT = 32;
    private static final int MAX_PORT = 65_535;
    private static final double MIN_SECONDS = 0.1;
    private static final double MAX_SECONDS = 86_400;
    private static final int MAX_STOP_TIMEOUT_MS = 300_000;

    public ProcessExecutorConfig {
        models = requireNonNullElse(models, Map.of());
        ApiLimits.checkRange("the number of models", models.size(), trustedSources == null ? 1 : 0, MAX_MODEL_COUNT);
        if (trustedSources != null) {
            ApiLimits.checkRange("the number of trusted_sources", trustedSources.size(), 1, MAX_SOURCE_COUNT);
            trustedSources.forEach(source -> ApiLimits.checkName("trusted_sources", source));
            if (!trustedSources.stream()
                    .allMatch(
                            source -> source.matches("(https?://)?[\\w\\[][\\w.:\\[\\]-]*(?<!:)(/[!-~&&[^*?@]]*)?"))) {
                throw new IllegalArgumentException(
                        "each of trusted_sources must be a registry or the start of a URL, with an optional path and no wildcard, got "
                                + trustedSources);
            }
        }
        if (models.containsKey(ANY_MODEL)
                && (trustedSources != null || models.values().stream().anyMatch(Model::hasContent))) {
            throw new IllegalArgumentException(
                    "the model * cannot be used beside images, artifacts or trusted_sources, since it would run their tasks until they are fetched");
        }
        models.keySet().forEach(name -> ApiLimits.checkName("a model name", name));
        if (models.containsKey(ANY_MODEL) && models.get(ANY_MODEL).server() != null) {
            throw new IllegalArgumentException("the model * cannot have a server, since a server loads one model");
        }
        if (models.containsKey(ANY_MODEL)
                && (models.get(ANY_MODEL).deviceMemoryMib() != null
                        || models.get(ANY_MODEL).deviceTypes() != null)) {
            throw new IllegalArgumentException(
                    "the model * cannot have device_memory_mib or device_types; give them to its tasks");
        }
        int first =
                ApiLimits.checkRange("first_port", requireNonNullElse(firstPort, DEFAULT_FIRST_PORT), 1024, MAX_PORT);
        ApiLimits.checkRange("last_port", requireNonNullElse(lastPort, DEFAULT_LAST_PORT), first, MAX_PORT);
        ApiLimits.checkRange("stop_timeout_ms", requireNonNullElse(stopTimeoutMs, 0), 0, MAX_STOP_TIMEOUT_MS);
        checkEndpointText("host", host);
        if (workingDirectory != null && privateDirectory != null) {
            throw new IllegalArgumentException("working_directory and private_directory cannot both be set");
        }
    }

    @Override
    public Map<String, Model> models() {
        return requireNonNull(models);
    }

    public int getStopTimeoutMs() {
        return requireNonNullElse(stopTimeoutMs, DEFAULT_STOP_TIMEOUT_MS);
    }

    /** Returns whether {@code other} has every model of this configuration unchanged, and differs in nothing else. */
    public boolean isExtendedBy(ProcessExecutorConfig other) {
        return other.models().entrySet().containsAll(models().entrySet())
                && other.equals(new ProcessExecutorConfig(
                        other.models,
                        workingDirectory,
                        privateDirectory,
                        sharedPaths,
                        host,
                        firstPort,
                        lastPort,
                        stopTimeoutMs,
                        trustedSources,
                        cdiDirectories));
    }

    /**
     * Rejects unknown placeholders. The constructor accepts them, so that a city whose stored inventory has one can
     * still be opened and corrected.
     */
    public void checkPlaceholders() {
        models().forEach((name, model) -> model.checkPlaceholders("process_executor.models." + name));
    }

    /** Returns this configuration with its paths, and a default {@code privateDirectory}, relative to {@code directory}. */
    public ProcessExecutorConfig resolveWorkingDirectory(Path directory) {
        checkPlaceholders();
        UnaryOperator<String> resolve =
                path -> directory.resolve(path).toAbsolutePath().toString();
        Map<String, Model> resolvedModels = new LinkedHashMap<>(models());
        resolvedModels.replaceAll((_, model) -> model.resolveSecretDirectory(resolve));
        return new ProcessExecutorConfig(
                resolvedModels,
                workingDirectory == null ? null : resolve.apply(workingDirectory),
                workingDirectory != null ? null : resolve.apply(requireNonNullElse(privateDirectory, "")),
                sharedPaths == null ? null : sharedPaths.stream().map(resolve).toList(),
                host,
                firstPort,
                lastPort,
                stopTimeoutMs,
                trustedSources,
                cdiDirectories == null
                        ? null
                        : cdiDirectories.stream().map(resolve).toList());
    }

    private static void checkEndpointText(String field, @Nullable String value) {
        if (value != null && !value.matches(ENDPOINT_PATTERN)) {
            throw new IllegalArgumentException(field + " must have 1 to 256 ASCII characters and no space");
        }
    }

    private static void checkSeconds(String field, @Nullable Double value) {
        ApiLimits.checkDecimalRange(field, value, MIN_SECONDS, MAX_SECONDS);
    }

    /**
     * {@code command}, {@code environment}, {@code endpoint} and the probe's URL may contain {@link Placeholders}.
     *
     * @param readiness by default the first of a report and a passing probe
     * @param startupTimeoutS how long a process may take to become ready
     * @param heartbeatTimeoutS how long a working process may go without a report
     * @param secretDirectory holds a file for each secret that this model's tasks may refer to
     * @param server set if the command is a model server, and not one task
     * @param adapter speaks the protocol of a model server for a command that does not
     * @param deviceMemoryMib what each process needs on its devices, beside what its tasks declare
     */
    public record Model(
            @Nullable List<String> command,
            @Nullable Map<String, String> environment,
            @Nullable String endpoint,
            @Nullable Readiness readiness,
            @Nullable Double startupTimeoutS,

            @JsonDeserialize(using = NonNullDeserializer.class) @Nullable
            Double heartbeatTimeoutS,

            @JsonDeserialize(using = NonNullDeserializer.class) @Nullable
            Probe probe,

            @Nullable String secretDirectory,

            @JsonDeserialize(using = NonNullDeserializer.class) @Nullable
            Server server,

            @Nullable Adapter adapter,
            @Nullable HttpCalls httpCalls,

            @JsonDeserialize(using = NonNullDeserializer.class) @Nullable
            LoadMetric loadMetric,

            @Nullable Integer deviceMemoryMib,
            @Nullable DeviceTypes deviceTypes,
            @Nullable String image,
            @Nullable List<Artifact> artifacts) {
        private static final double DEFAULT_STARTUP_TIMEOUT_S = 600;
        private static final int MAX_DEVICE_MEMORY_MIB = 10_000_000;
        private static final int MAX_ARTIFACT_COUNT = 64;

        public Model {
            command = requireNonNullElse(command, List.of());
            environment = environment == null ? null : new TreeMap<>(environment);
            if (image != null) {
                var _ = ImageReference.parse(image);
            }
            if (artifacts != null) {
                ApiLimits.checkRange("the number of artifacts", artifacts.size(), 0, MAX_ARTIFACT_COUNT);
                if (artifacts.stream().map(Artifact::path).distinct().count() < artifacts.size()) {
                    throw new IllegalArgumentException("artifacts has the same path twice");
                }
            }
            if ((command.isEmpty() && image == null)
                    || command.stream().anyMatch(argument -> argument.contains("\0"))) {
                throw new IllegalArgumentException(
                        "command must list a program and its arguments, without NUL characters");
            }
            requireNonNullElse(environment, Map.<String, String>of()).forEach((name, value) -> {
                if (!name.matches("\\w+") || value.contains("\0")) {
                    throw new IllegalArgumentException("environment has an invalid name or value for " + name);
                }
            });
            checkEndpointText("endpoint", endpoint);
            if (readiness == Readiness.PROBE && probe == null) {
                throw new IllegalArgumentException("readiness is probe, but the model has no probe");
            }
            checkSeconds("startup_timeout_s", startupTimeoutS);
            checkSeconds("heartbeat_timeout_s", heartbeatTimeoutS);
            ApiLimits.checkRange("device_memory_mib", requireNonNullElse(deviceMemoryMib, 0), 0, MAX_DEVICE_MEMORY_MIB);
            if (adapter != null && (server == null || readiness != null)) {
                throw new IllegalArgumentException("a model with an adapter must have server, and no readiness");
            }
            if (loadMetric != null && server == null) {
                throw new IllegalArgumentException("a model with load_metric must have server");
            }
            if ((adapter == Adapter.HTTP) != (httpCalls != null)) {
                throw new IllegalArgumentException("http_calls must be set if and only if adapter is http");
            }
        }

        /** Empty for that of its image. */
        @Override
        public List<String> command() {
            return requireNonNull(command);
        }

        /** Returns the words of the host that precede its command, with their placeholders. */
        public List<String> createAdapterCommand() {
            return adapter == null ? List.of() : AdapterCommands.createCommand(adapter, httpCalls);
        }

        public @Nullable ImageReference findImage() {
            return image == null ? null : ImageReference.parse(image);
        }

        public List<Artifact> listArtifacts() {
            return requireNonNullElse(artifacts, List.of());
        }

        /** Returns whether something must be fetched before it can run. */
        public boolean hasContent() {
            return image != null || !listArtifacts().isEmpty();
        }

        public List<String> listSources() {
            return Stream.concat(
                            Stream.ofNullable(findImage()).map(ImageReference::getSource),
                            listArtifacts().stream().map(Artifact::getSource))
                    .distinct()
                    .toList();
        }

        /** Throws {@link IllegalArgumentException} unless the API may add it: it must name nothing of a host. */
        public void checkPortable(String field) {
            if (image == null || secretDirectory != null) {
                throw new IllegalArgumentException(field + " must have an image, and no secret_directory");
            }
            checkPlaceholders(field);
        }

        public Map<String, String> getEnvironment() {
            return requireNonNullElse(environment, Map.of());
        }

        public double getStartupTimeoutS() {
            return requireNonNullElse(startupTimeoutS, DEFAULT_STARTUP_TIMEOUT_S);
        }

        public boolean isReadyOn(Readiness event) {
            if (adapter != null) {
                return event == Readiness.REPORT;
            }
            return readiness == null ? event != Readiness.START : event == readiness;
        }

        private void checkPlaceholders(String field) {
            BiConsumer<String, String> check =
                    server == null ? Placeholders::checkTemplate : Placeholders::checkServerTemplate;
            command().forEach(argument -> check.accept(field + ".command", argument));
            getEnvironment().forEach((name, value) -> check.accept(field + ".environment." + name, value));
            check.accept(field + ".probe.url", probe == null ? "" : probe.url());
            Placeholders.checkTemplate(field + ".endpoint", requireNonNullElse(endpoint, ""));
        }

        private Model resolveSecretDirectory(UnaryOperator<String> resolve) {
            return secretDirectory == null
                    ? this
                    : new Model(
                            command,
                            environment,
                            endpoint,
                            readiness,
                            startupTimeoutS,
                            heartbeatTimeoutS,
                            probe,
                            resolve.apply(secretDirectory),
                            server,
                            adapter,
                            httpCalls,
                            loadMetric,
                            deviceMemoryMib,
                            deviceTypes,
                            image,
                            artifacts);
        }
    }

    /**
     * The limits of a model server (docs/model-servers.md).
     *
     * @param weightsMib the memory that it needs without any task
     * @param loadTimeS the estimate of its load time until one has been measured
     */
    public record Server(
            int maxTasks, int weightsMib, @Nullable Double loadTimeS) {
        public static final double DEFAULT_LOAD_TIME_S = 10;

        public Server {
            ApiLimits.checkRange("max_tasks", maxTasks, 1, MAX_EXECUTION_COUNT);
            ApiLimits.checkRange("weights_mib", weightsMib, 0, ApiLimits.MAX_RESOURCE_AMOUNT);
            checkSeconds("load_time_s", loadTimeS);
        }
    }

    /** The built-in adapters (docs/adapters.md). */
    public enum Adapter {
        OPENAI,
        HTTP
    }

    /** What makes a process ready. */
    public enum Readiness {
        REPORT,
        PROBE,
        START
    }

    /**
     * A periodic request to a process.
     *
     * @param url {@code tcp://HOST:PORT} to connect, or an HTTP URL to get
     * @param failureCount how many failures in a row restart the process
     */
    public record Probe(
            String url,
            @Nullable Double intervalS,
            @Nullable Double timeoutS,
            @Nullable Integer failureCount) {
        public static final double DEFAULT_INTERVAL_S = 2;
        public static final double DEFAULT_TIMEOUT_S = 2;
        public static final int DEFAULT_FAILURE_COUNT = 5;

        private static final int MAX_FAILURE_COUNT = 1000;

        public Probe {
            Placeholders.checkTemplate("url", url);
            URI example =
                    URI.create(new Placeholders("host", DEFAULT_FIRST_PORT, List.of(0), List.of(), 1).expandText(url));
            boolean supported = "http".equalsIgnoreCase(example.getScheme())
                    || ("tcp".equalsIgnoreCase(example.getScheme()) && example.getPort() > 0);
            if (!supported || example.getHost() == null || example.getPort() > MAX_PORT) {
                throw new IllegalArgumentException("url must be http://HOST:PORT/PATH or tcp://HOST:PORT, got " + url);
            }
            checkSeconds("interval_s", intervalS);
            checkSeconds("timeout_s", timeoutS);
            ApiLimits.checkRange(
                    "failure_count", requireNonNullElse(failureCount, DEFAULT_FAILURE_COUNT), 1, MAX_FAILURE_COUNT);
        }
    }
}
