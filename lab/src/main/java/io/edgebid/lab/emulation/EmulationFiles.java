package io.edgebid.lab.emulation;

import io.edgebid.api.json.Json;
import io.edgebid.api.json.JsonFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/**
 * The directory through which all nodes of one host learn the links, the hardware and the current faults.
 *
 * <p>Each node maps the revision file into memory and compares it before every frame. A change therefore needs no
 * message, and is in force as soon as it is published, even for a node that is paused or starts later.
 */
public final class EmulationFiles {
    private static final String LINKS_FILE = "links.json";
    private static final String HARDWARE_FILE = "hardware.json";
    private static final String NETWORK_RTT_FILE = "network-rtt-ms.json";
    private static final String FAULTS_FILE = "faults.json";
    private static final String REVISION_FILE = "revision";

    private final Path directory;
    private final LinkModel model;
    private final ByteBuffer mappedRevision;
    private volatile LoadedFaults loaded = new LoadedFaults(0, LinkFaults.NONE);

    private record LoadedFaults(long revision, LinkFaults faults) {}

    /** Opens a directory that {@link #create} has filled. */
    public EmulationFiles(Path directory) throws IOException {
        this.directory = directory;
        model = new LinkModel(List.of(JsonFiles.read(directory.resolve(LINKS_FILE), Link[].class)));
        try (FileChannel file = FileChannel.open(directory.resolve(REVISION_FILE))) {
            mappedRevision = file.map(FileChannel.MapMode.READ_ONLY, 0, Long.BYTES);
        }
        var _ = loadFaults();
    }

    public static void create(Path directory, List<Link> links) {
        writeDurably(directory.resolve(LINKS_FILE), links);
        publishFaults(directory, LinkFaults.NONE);
    }

    public static void writeHardware(Path directory, List<SiteHardware> sites) {
        writeDurably(directory.resolve(HARDWARE_FILE), sites);
    }

    /** {@code rttMs} is the least round trip of the real network to any other host. */
    public static void writeNetworkRtt(Path directory, double rttMs) {
        writeDurably(directory.resolve(NETWORK_RTT_FILE), rttMs);
    }

    /** Without SYNC, a power loss can leave {@code file} empty, and then no node starts. */
    private static void writeDurably(Path file, Object value) {
        try {
            Files.createDirectories(file.toAbsolutePath().getParent());
            Files.write(
                    file,
                    Json.toBytes(value),
                    StandardOpenOption.CREATE,
                    StandardOpenOption.TRUNCATE_EXISTING,
                    StandardOpenOption.SYNC);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + file + ": " + e.getMessage(), e);
        }
    }

    /** Replaces the faults for every node that uses {@code directory}. */
    public static void publishFaults(Path directory, LinkFaults faults) {
        // Random, so that concurrent publishers need no lock to produce a revision that no node has loaded.
        long revision = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
        Path temporaryFile = directory.resolve(FAULTS_FILE + "." + revision);
        writeDurably(temporaryFile, faults);
        try {
            Files.move(temporaryFile, directory.resolve(FAULTS_FILE), StandardCopyOption.ATOMIC_MOVE);
            // Overwritten without truncation, which would invalidate the nodes' mappings.
            Files.write(
                    directory.resolve(REVISION_FILE),
                    ByteBuffer.allocate(Long.BYTES).putLong(revision).array(),
                    StandardOpenOption.CREATE,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.SYNC);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot publish link faults in " + directory + ": " + e.getMessage(), e);
        }
    }

    /** A site has no limits unless {@link #writeHardware} gave it some. */
    SiteHardware readHardware(String site) {
        Path file = directory.resolve(HARDWARE_FILE);
        return Stream.of(Files.exists(file) ? JsonFiles.read(file, SiteHardware[].class) : new SiteHardware[0])
                .filter(hardware -> hardware.site().equals(site))
                .findFirst()
                .orElse(SiteHardware.createUnlimited(site));
    }

    /** Returns half of what {@link #writeNetworkRtt} wrote, or 0. */
    long readNetworkDelayNanos() {
        Path file = directory.resolve(NETWORK_RTT_FILE);
        return Files.exists(file) ? Math.round(JsonFiles.read(file, Double.class) * 1e6 / 2) : 0;
    }

    Backlog openUplinkBacklog(String site) throws IOException {
        return new Backlog.Mapped(directory.resolve(site + ".uplink"));
    }

    /** Returns the faults last published. Thread-safe. */
    public LinkFaults getCurrentFaults() {
        return loadFaults().faults();
    }

    /** Returns a model without faults. Each thread needs its own. */
    LinkModel createModel() {
        return new LinkModel(model);
    }

    private LoadedFaults loadFaults() {
        long revision = mappedRevision.getLong(0);
        VarHandle.acquireFence();
        LoadedFaults current = loaded;
        if (revision != current.revision()) {
            current = new LoadedFaults(revision, JsonFiles.read(directory.resolve(FAULTS_FILE), LinkFaults.class));
            loaded = current;
        }
        return current;
    }
}
