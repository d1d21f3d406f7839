package io.edgebid.lab.aot;

import io.edgebid.api.json.Json;
import io.edgebid.install.FileTrees;
import io.edgebid.lab.cluster.ClusterLauncher;
import io.edgebid.lab.cluster.HostMemory;
import io.edgebid.lab.cluster.JvmProfile;
import io.edgebid.lab.cluster.NodeJvm;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the JVM of a laboratory's nodes. Its AOT cache is stored beside the jar, once for each build and set of options.
 *
 * @param requestedProfile null for the production profile if a node has this host to itself, and else the compact one
 */
public record AotCache(
        @Nullable JvmProfile requestedProfile, List<String> userOptions, Mode mode, Consumer<String> progress)
        implements ClusterLauncher.JvmSource {
    /** Below this, the training run takes longer than the start-up time that it saves the compact profile. */
    private static final int MIN_AUTO_PROCESS_COUNT = 100;

    public enum Mode {
        ON,
        AUTO,
        OFF
    }

    @Override
    public NodeJvm prepareJvm(int processCount, List<String> hostOptions) throws IOException, InterruptedException {
        JvmProfile profile = requestedProfile != null
                ? requestedProfile
                : processCount == 1 && hostOptions.isEmpty() ? JvmProfile.PRODUCTION : JvmProfile.COMPACT;
        NodeJvm jvm = prepareProfile(profile, processCount, hostOptions);
        // Not part of the cache's name, since one cache serves every size of the heap.
        return jvm.withOptions(
                        profile == JvmProfile.COMPACT
                                ? HostMemory.listHeapOptions(processCount)
                                : HostMemory.listProductionHeapOptions(processCount))
                // The user's sizes override those.
                .withOptions(userOptions.stream().filter(AotCache::isHeapSize).toList());
    }

    private static boolean isHeapSize(String option) {
        return option.matches("-Xm[nsx].*|-XX:\\w+RAMPercentage=.*");
    }

    @Override
    public NodeJvm prepareWorkerJvm(NodeJvm voterJvm, int processCount, List<String> hostOptions)
            throws IOException, InterruptedException {
        // It never negotiates, so C2 would only take the voters' processor time.
        return requestedProfile == JvmProfile.PRODUCTION && processCount > 1
                ? new AotCache(JvmProfile.COMPACT, userOptions, Mode.AUTO, progress)
                        .prepareJvm(processCount, hostOptions)
                : voterJvm;
    }

    private NodeJvm prepareProfile(JvmProfile profile, int processCount, List<String> hostOptions)
            throws IOException, InterruptedException {
        List<Path> classPath = NodeJvm.listClassPath();
        List<String> options = Stream.concat(
                        profile == JvmProfile.COMPACT ? hostOptions.stream() : Stream.empty(),
                        userOptions.stream().filter(option -> !isHeapSize(option)))
                .toList();
        NodeJvm uncachedJvm =
                NodeJvm.create(profile, /* cached= */ false, classPath).withOptions(options);
        // An installed node has a cache only on request.
        boolean enabled = mode == Mode.ON || (mode == Mode.AUTO && profile == JvmProfile.COMPACT);
        // The JDK caches classes from jars only.
        if (!enabled || !classPath.stream().allMatch(Files::isRegularFile)) {
            return uncachedJvm;
        }
        NodeJvm jvm = NodeJvm.create(profile, /* cached= */ true, classPath).withOptions(options);
        Path jarDirectory = classPath.getFirst().resolveSibling("");
        Path buildDirectory = jarDirectory.resolve("aot", computeDigest(describeBuild(classPath, jarDirectory)));
        Path cacheFile = buildDirectory.resolve(computeDigest(jvm.listOptions()) + ".aot");
        boolean worthBuilding = mode == Mode.ON || processCount >= MIN_AUTO_PROCESS_COUNT;
        if (!Files.exists(cacheFile) && worthBuilding && Files.isWritable(jarDirectory)) {
            FileTrees.deleteSiblings(Files.createDirectories(buildDirectory));
            progress.accept("building the AOT cache from a training run (once per build)");
            try {
                AotCacheBuilder.buildCache(jvm, profile, /* installed= */ false, cacheFile);
            } catch (IOException e) {
                if (mode == Mode.ON) {
                    throw e;
                }
                progress.accept("continuing without an AOT cache: " + e.getMessage());
            }
        }
        return Files.exists(cacheFile) ? jvm.withOptions(List.of("-XX:AOTCache=" + cacheFile)) : uncachedJvm;
    }

    /** Returns what the JVM compares before it accepts a cache. */
    private static List<String> describeBuild(List<Path> classPath, Path jarDirectory) throws IOException {
        List<String> description = new ArrayList<>(
                List.of(NodeJvm.getExecutable(), Runtime.version().toString()));
        for (Path jar : Stream.concat(classPath.stream(), FileTrees.listTree(jarDirectory.resolve("lib")).stream())
                .filter(Files::isRegularFile)
                .sorted()
                .toList()) {
            description.add(jar + " " + Files.size(jar) + " " + Files.getLastModifiedTime(jar));
        }
        return description;
    }

    private static String computeDigest(List<String> values) {
        return UUID.nameUUIDFromBytes(Json.toBytes(values)).toString();
    }
}
