package io.edgebid.lab.usage;

import io.edgebid.api.json.JsonFiles;
import io.edgebid.core.model.NodeId;
import io.edgebid.install.FileTrees;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The {@code usage} directory of a run record. A simulated run has none. */
public record RunUsage(RunSetup setup, List<SampleSeries> series) {
    public static final String DIRECTORY = "usage";
    public static final RunUsage NONE = new RunUsage(RunSetup.NONE, List.of());

    private static final String SETUP_FILE = "setup.json";
    private static final Pattern SAMPLE_FILE_PATTERN = Pattern.compile("(.+)\\.(\\d{1,9})\\.\\d+\\.jsonl");

    public static RunUsage read(Path runDirectory) {
        Path directory = runDirectory.resolve(DIRECTORY);
        if (!Files.exists(directory)) {
            return NONE;
        }
        try {
            return new RunUsage(
                    JsonFiles.read(directory.resolve(SETUP_FILE), RunSetup.class),
                    FileTrees.listTree(directory).parallelStream()
                            .sorted()
                            .flatMap(RunUsage::readSeries)
                            .toList());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot list " + directory + ": " + e.getMessage(), e);
        }
    }

    public static void writeSetup(Path runDirectory, RunSetup setup) {
        JsonFiles.write(runDirectory.resolve(DIRECTORY, SETUP_FILE), setup);
    }

    /** Returns the sum over all nodes. */
    public Usage measureUsage(long startUs, long endUs) {
        return series.stream().map(node -> node.measureUsage(startUs, endUs)).reduce(Usage.ZERO, Usage::plus);
    }

    private static Stream<SampleSeries> readSeries(Path file) {
        Matcher name = SAMPLE_FILE_PATTERN.matcher(file.getFileName().toString());
        return name.matches()
                ? Stream.of(new SampleSeries(new NodeId(name.group(1), Integer.parseInt(name.group(2))), file))
                : Stream.empty();
    }
}
