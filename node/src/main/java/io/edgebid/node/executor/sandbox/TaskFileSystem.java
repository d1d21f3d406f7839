package io.edgebid.node.executor.sandbox;

import static java.util.Objects.requireNonNullElse;

import io.edgebid.api.json.InvalidInputException;
import io.edgebid.node.config.ProcessExecutorConfig;
import io.edgebid.node.config.ProcessExecutorConfig.Model;
import io.edgebid.node.executor.sandbox.SandboxSpec.Kind;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lists, at each start, what a task may read and write. Nothing else exists for it. */
public final class TaskFileSystem implements AutoCloseable {
    /** Has the control socket and the state files. No path of the host is mounted above it. */
    public static final Path CONTROL_DIRECTORY = Path.of(RootBuilder.CONTROL_DIRECTORY);

    /** Programs, libraries, accelerator drivers, name resolution, certificates and time zones, as globs by directory. */
    private static final Map<String, String> SYSTEM_GLOBS = Map.of(
            "/", "{usr,bin,sbin,lib,lib32,lib64,sys}",
            "/etc",
                    "{ld.so.cache,alternatives,os-release,passwd,group,hosts,gai.conf,resolv.conf,nsswitch.conf,services,"
                            + "protocols,localtime,ca-certificates,crypto-policies,mime.types,fonts,java*,OpenCL,vulkan,glvnd,nv*}",
            "/etc/ssl", "{certs,cert.pem,openssl.cnf}",
            "/etc/pki", "{ca-trust,java}",
            "/etc/pki/tls", "{certs,cert.pem,openssl.cnf}",
            "/opt", "{amdgpu,cuda,intel,nvidia,rocm}",
            "/run", "nvidia-persistenced",
            "/run/systemd", "resolve",
            "/var/lib", "ca-certificates");

    private static final List<String> PRIVATE_DIRECTORIES = List.of("/tmp", "/var/tmp", "/dev/shm", "/dev/mqueue");

    private static final Path ROOT = Path.of("/");
    private static final Path PROC = Path.of("/proc");
    private static final Path DEV = Path.of("/dev");
    /** As words of a command, these would undo the allow-list. */
    private static final Set<Path> IGNORED_PATHS = Set.of(ROOT, Path.of("/etc"));

    private final Path configDirectory;
    private final List<Path> nodePaths;
    private final PrivatePaths privatePaths = new PrivatePaths();
    private final @Nullable OwnerMapper ownerMapper = TaskUser.isSeparate() ? new OwnerMapper() : null;
    private final List<Integer> groupIds = TaskUser.listGroupIds();
    private final List<Path> writablePaths = new ArrayList<>();
    /** Where a task starts and its relative paths begin, unless that is its /tmp. */
    private final @Nullable Path baseDirectory;

    /** {@code nodePaths} are the node's own secrets and data. */
    public TaskFileSystem(ProcessExecutorConfig config, Path configDirectory, List<Path> nodePaths) throws IOException {
        this.configDirectory = configDirectory.toAbsolutePath();
        this.nodePaths = nodePaths;
        String base = config.workingDirectory() != null ? config.workingDirectory() : config.privateDirectory();
        this.baseDirectory = base == null ? null : resolvePath(base);
        nodePaths.forEach(privatePaths::addPath);
        try {
            addPaths(config);
        } catch (IOException | RuntimeException e) {
            close();
            throw e;
        }
    }

    /** Hides the secrets of {@code config}'s new models from later processes. Changes nothing if it is invalid. */
    public void addModels(ProcessExecutorConfig config) throws IOException {
        new TaskFileSystem(config, configDirectory, nodePaths).close();
        for (Model model : config.models().values()) {
            if (model.secretDirectory() != null) {
                privatePaths.addPath(resolvePath(model.secretDirectory()));
            }
        }
    }

    private void addPaths(ProcessExecutorConfig config) throws IOException {
        Set<Path> nodeDirectories = privatePaths.listDirectories();
        for (Model model : config.models().values()) {
            if (model.secretDirectory() != null) {
                Path directory = resolvePath(model.secretDirectory());
                boolean valid = Files.isDirectory(directory) && !nodeDirectories.contains(directory.toRealPath());
                checkSetting(valid, "secret_directory must be a directory without the node's own files", directory);
                privatePaths.addPath(directory);
            }
        }
        if (config.workingDirectory() != null && !ROOT.equals(baseDirectory)) {
            Path directory = resolvePath(config.workingDirectory());
            checkSetting(Files.isDirectory(directory), "working_directory is not a directory", directory);
            writablePaths.add(directory);
        }
        for (String name : requireNonNullElse(config.sharedPaths(), List.<String>of())) {
            Path path = resolvePath(name);
            checkSetting(Files.exists(path) && !path.equals(ROOT), "shared_paths must exist and cannot be /", path);
            writablePaths.add(path);
        }
        for (Path path : writablePaths) {
            checkVisible(path.toRealPath().toString());
        }
        for (Model model : config.models().values()) {
            if (model.image() == null) {
                checkCommand(model);
            }
        }
    }

    public Path resolvePath(String path) {
        return configDirectory.resolve(path).normalize();
    }

    public List<Path> pollReplacedMountPoints() {
        return privatePaths.pollReplacedMountPoints();
    }

    /**
     * Blocks. Plans the sandbox of {@code command} in the namespace that the process {@code creatorPid} created. {@code memoryMib} limits
     * its private directories.
     */
    public SandboxSpec planSandbox(
            long creatorPid, List<String> command, Map<String, String> modelEnvironment, long memoryMib)
            throws IOException, InterruptedException {
        Map<String, String> environment = addSearchPath(modelEnvironment);
        MountPlan plan = new MountPlan(privatePaths);
        SortedSet<Path> ownedPaths = addWritablePaths(plan);
        // A task can replace whatever lies in a writable path, and links in /proc lead to the node's own files.
        List<Path> untrusted =
                Stream.concat(Stream.of(PROC), ownedPaths.stream()).toList();
        List<Path> systemPaths = addSystemPaths(plan, untrusted);
        ModelPaths modelPaths = new ModelPaths(command, environment, baseDirectory, untrusted);
        for (ResolvedPath path : modelPaths.getPaths()) {
            Path realPath = path.realPath();
            if (ResolvedPath.isWithin(realPath, untrusted) || IGNORED_PATHS.contains(realPath)) {
                plan.addLinks(path);
            } else if (plan.addPath(path, Kind.READ_ONLY)
                    && !ResolvedPath.isWithin(realPath, systemPaths)
                    && (!realPath.startsWith(DEV) || realPath.startsWith("/dev/shm"))
                    && (modelPaths.isNamed(realPath) || !TaskUser.isPublic(realPath))) {
                ownedPaths.add(realPath);
            }
        }
        Path startDirectory = requireNonNullElse(baseDirectory, Path.of("/tmp"));
        for (Path path : List.of(startDirectory, startDirectory.resolve(environment.getOrDefault("HOME", "")))) {
            resolveOutside(path, untrusted)
                    .filter(resolved -> !resolved.realPath().equals(ROOT))
                    .ifPresent(resolved -> plan.addPath(
                            resolved, plan.isVisible(resolved.realPath()) ? Kind.READ_ONLY : Kind.PRIVATE));
        }
        if (ownerMapper != null) {
            ownerMapper.mapOwners(creatorPid, ownedPaths);
        }
        return new SandboxSpec(
                plan.createMounts(),
                memoryMib,
                startDirectory.toString(),
                Namespaces.wrapCommand(command, environment),
                Namespaces.listAliases(environment),
                groupIds,
                null);
    }

    @Override
    public void close() {
        privatePaths.close();
    }

    /** Returns their real paths. An entry that lies in another, or has a link in another, gets no mount: a task can change it. */
    private SortedSet<Path> addWritablePaths(MountPlan plan) {
        List<ResolvedPath> shares = writablePaths.stream()
                .flatMap(path -> ResolvedPath.resolve(path, List.of(PROC)).stream())
                .toList();
        List<Path> realPaths = shares.stream().map(ResolvedPath::realPath).toList();
        SortedSet<Path> mountedPaths = new TreeSet<>();
        for (ResolvedPath share : shares) {
            if (share.targetsByLink().keySet().stream().anyMatch(link -> ResolvedPath.isWithin(link, realPaths))) {
                continue;
            }
            if (ResolvedPath.isWithin(share.realPath().resolveSibling(""), realPaths)) {
                plan.addLinks(share);
            } else if (plan.addPath(share, Kind.WRITABLE)) {
                mountedPaths.add(share.realPath());
            }
        }
        return mountedPaths;
    }

    /** Returns the real paths of those that are read-only. */
    private static List<Path> addSystemPaths(MountPlan plan, List<Path> untrusted) throws IOException {
        plan.addPath(new ResolvedPath(PROC, Map.of()), Kind.PROC);
        plan.addPath(new ResolvedPath(DEV, Map.of()), Kind.WRITABLE);
        plan.addPath(new ResolvedPath(CONTROL_DIRECTORY, Map.of()), Kind.PRIVATE);
        PRIVATE_DIRECTORIES.stream()
                .flatMap(name -> resolveOutside(Path.of(name), untrusted).stream())
                .filter(path -> Files.exists(path.realPath()))
                .forEach(path -> plan.addPath(path, Kind.PRIVATE));
        List<ResolvedPath> paths = new ArrayList<>();
        for (Map.Entry<String, String> globs : SYSTEM_GLOBS.entrySet()) {
            Path directory = Path.of(globs.getKey());
            if (Files.isReadable(directory)) {
                try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory, globs.getValue())) {
                    entries.forEach(entry -> resolveOutside(entry, untrusted).ifPresent(paths::add));
                }
            }
        }
        paths.forEach(path -> plan.addPath(path, Kind.READ_ONLY));
        return paths.stream().map(ResolvedPath::realPath).toList();
    }

    private static Map<String, String> addSearchPath(Map<String, String> environment) {
        Map<String, String> variables = new HashMap<>(environment);
        variables.putIfAbsent("PATH", System.getenv().getOrDefault("PATH", "/usr/bin:/bin"));
        return variables;
    }

    private static Optional<ResolvedPath> resolveOutside(Path path, List<Path> directories) {
        return ResolvedPath.resolve(path, directories)
                .filter(resolved -> !ResolvedPath.isWithin(resolved.realPath(), directories));
    }

    private void checkCommand(Model model) throws IOException {
        for (String word : model.command()) {
            checkVisible(word);
        }
        String name = model.command().getFirst();
        ModelPaths paths =
                new ModelPaths(model.command(), addSearchPath(model.getEnvironment()), baseDirectory, List.of(PROC));
        // A node that bid on a model whose program is missing would attract tasks that can only fail.
        checkSetting(paths.findProgram(name).isPresent(), "a command's program is not an executable file", name);
        // env would take it for a variable.
        checkSetting(!name.contains("="), "the path of a command's program cannot contain '='", name);
    }

    private void checkVisible(String path) throws IOException {
        for (Path hidden : privatePaths.listDirectories()) {
            checkSetting(
                    !hidden.equals(ROOT) && !(path + "/").startsWith(hidden + "/"),
                    "tasks cannot see " + path
                            + "; move it out of this directory of the node's configuration, secrets or data",
                    hidden);
        }
    }

    private static void checkSetting(boolean valid, String message, Object value) {
        if (!valid) {
            throw new InvalidInputException("process_executor: " + message + ": " + value);
        }
    }
}
