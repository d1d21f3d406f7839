package io.edgebid.node.executor.image;

import com.fasterxml.jackson.databind.JsonNode;
import io.edgebid.api.json.InvalidInputException;
import io.edgebid.api.json.Json;
import io.edgebid.api.json.JsonFiles;
import io.edgebid.node.config.ImageReference;
import io.edgebid.node.executor.driver.TaskDriver;
import io.edgebid.node.executor.sandbox.Namespaces;
import io.edgebid.node.executor.sandbox.SandboxSpec;
import io.edgebid.node.executor.sandbox.SandboxSpec.Kind;
import io.edgebid.node.executor.sandbox.SandboxSpec.Mount;
import io.edgebid.node.executor.sandbox.TaskFileSystem;
import io.edgebid.node.executor.sandbox.TaskUser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans the sandbox of a model that has an image. It has the same namespaces, lease and limits as that of a host's command. */
public final class ContainerPlanner {
    static final String STAGING_NAME = "staging";

    private static final Map<String, String> DEFAULT_VARIABLES = Map.of(
            "PATH", "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin", "HOME", "/tmp", "USER", "edgebid");
    private static final List<Mount> SYSTEM_MOUNTS = Stream.of(
                    Stream.of(new Mount(Kind.SKELETON, "/dev", ""), new Mount(Kind.PROC, "/proc", "")),
                    Stream.of("null", "zero", "full", "random", "urandom")
                            .map(name -> new Mount(Kind.WRITABLE, "/dev/" + name, "")),
                    Stream.of("fd:", "stdin:/0", "stdout:/1", "stderr:/2")
                            .map(link -> link.split(":", -1))
                            .map(link -> new Mount(Kind.LINK, "/dev/" + link[0], "/proc/self/fd" + link[1])),
                    Stream.of("/dev/shm", "/tmp", TaskFileSystem.CONTROL_DIRECTORY.toString())
                            .map(path -> new Mount(Kind.PRIVATE, path, "")),
                    Stream.of("/sys", "/etc/hosts", "/etc/resolv.conf")
                            .map(path -> new Mount(Kind.READ_ONLY, path, "")))
            .flatMap(mounts -> mounts)
            .toList();

    private final ContentStore store;
    private final List<Path> cdiDirectories;
    private @Nullable HostPrograms hostPrograms;
    private @Nullable List<Integer> groupIds;

    public ContainerPlanner(ContentStore store, List<Path> cdiDirectories) {
        this.store = store;
        this.cdiDirectories = cdiDirectories;
    }

    /** Blocks. */
    public synchronized SandboxSpec planSandbox(ImageReference image, TaskDriver.TaskConfig config) throws IOException {
        if (hostPrograms == null || groupIds == null) {
            hostPrograms = HostPrograms.findPrograms();
            groupIds = TaskUser.listGroupIds();
        }
        Path directory = store.getImageDirectory(image).toRealPath();
        JsonNode settings = readSettings(directory);
        CdiEdits devices = CdiEdits.readEdits(cdiDirectories, config.deviceIds());
        Map<String, String> environment = new HashMap<>(DEFAULT_VARIABLES);
        addVariables(environment, settings.path("Env"));
        environment.putAll(devices.environment());
        environment.putAll(config.environment());
        List<Mount> mounts = new ArrayList<>(SYSTEM_MOUNTS);
        mounts.addAll(hostPrograms.mounts());
        devices.mounts().stream().distinct().forEach(mounts::add);
        List<String> command = new ArrayList<>(
                config.adapterCommand().isEmpty()
                        ? List.of()
                        : HostPrograms.addAdapter(config.adapterCommand(), mounts));
        command.addAll(config.command().isEmpty() ? listEntryPoint(settings) : config.command());
        String staging = directory.resolve(STAGING_NAME).toString();
        Map<String, ?> state =
                Map.of("ociVersion", "1.0.2", "id", "edgebid", "status", "creating", "pid", 1, "bundle", staging);
        return new SandboxSpec(
                mounts,
                config.limits().getEnforcedMemoryMib(),
                Path.of("/")
                        .resolve(settings.path("WorkingDir").asText())
                        .normalize()
                        .toString(),
                Namespaces.wrapCommand(
                        command, environment, HostPrograms.createCommand("sh"), HostPrograms.createCommand("env")),
                Namespaces.listAliases(environment),
                groupIds,
                new SandboxSpec.Image(
                        directory.resolve("rootfs").toString(), staging, devices.hooks(), Json.toText(state)));
    }

    /** Each of {@code assignments} is NAME=VALUE. A name that is no identifier cannot pass the shell. */
    static void addVariables(Map<String, String> environment, JsonNode assignments) {
        assignments
                .valueStream()
                .map(assignment -> assignment.asText().split("=", 2))
                .filter(parts -> parts.length == 2 && parts[0].matches("\\w+"))
                .forEach(parts -> environment.put(parts[0], parts[1]));
    }

    private static JsonNode readSettings(Path directory) throws IOException {
        try {
            return JsonFiles.read(directory.resolve("config.json"), JsonNode.class)
                    .path("config");
        } catch (InvalidInputException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    private static List<String> listEntryPoint(JsonNode settings) throws IOException {
        List<String> words = Stream.of("Entrypoint", "Cmd")
                .flatMap(key -> settings.path(key).valueStream())
                .map(JsonNode::asText)
                .toList();
        if (words.isEmpty()) {
            throw new IOException("its image has no Entrypoint or Cmd, so the model needs a command");
        }
        return words;
    }
}
