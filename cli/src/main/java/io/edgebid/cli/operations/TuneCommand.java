package io.edgebid.cli.operations;

import io.edgebid.api.ExitCodes;
import io.edgebid.cli.output.OutputOptions;
import io.edgebid.lab.aot.AotCacheBuilder;
import io.edgebid.lab.cluster.NodeJvm;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** bin/edgebid names the cache's file, since it must find it again without starting a JVM. */
@Command(
        name = "tune",
        description =
                "Builds an AOT cache, with which this host's node is faster under heavy load but slower to restart."
                        + " Optional. Takes a few minutes, once for each release and JDK.",
        footer = "%nExample:%n  edgebid tune")
public final class TuneCommand implements Callable<Integer> {
    @Mixin
    private OutputOptions output = new OutputOptions();

    /** {@code built} is false if the cache was there already. */
    record Result(String cacheFile, boolean built) {}

    @Override
    public Integer call() throws IOException, InterruptedException {
        String cacheFile = System.getProperty("edgebid.aotCache");
        if (cacheFile == null) {
            throw new IllegalArgumentException("run this command through bin/edgebid");
        }
        boolean missing = !Files.exists(Path.of(cacheFile));
        if (missing) {
            output.printProgress("building the AOT cache from a training run");
            Path nodeJar = NodeJvm.listClassPath().getFirst().resolveSibling("edgebid-node.jar");
            AotCacheBuilder.buildInstalledCache(nodeJar, listUserOptions(), Path.of(cacheFile));
        }
        output.printResult(
                new Result(cacheFile, missing), result -> (result.built() ? "built " : "up to date: ") + cacheFile);
        return ExitCodes.SUCCESS;
    }

    private static List<String> listUserOptions() {
        return Arrays.stream(
                        System.getenv().getOrDefault("EDGEBID_JAVA_OPTIONS", "").split("\\s+"))
                .filter(option -> !option.isEmpty())
                .toList();
    }
}
