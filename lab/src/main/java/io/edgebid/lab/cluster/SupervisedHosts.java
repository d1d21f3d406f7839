package io.edgebid.lab.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.edgebid.api.json.Json;
import io.edgebid.core.model.NodeId;
import io.edgebid.install.FileTrees;
import io.edgebid.lab.emulation.LinkFaults;
import io.edgebid.lab.replay.ReplayTarget.ProcessFault;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The load driver's connections to the {@link HostSupervisor} of each host of a city. */
public final class SupervisedHosts implements FaultControl, AutoCloseable {
    /** Until the response begins. Saving the disks of a whole host takes longest. */
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private final String token;
    private final List<Host> hosts;
    private final HttpClient client;

    private record Host(URI url, List<NodeId> nodes) {
        List<NodeId> selectNodes(List<NodeId> candidates) {
            return candidates.stream().filter(nodes::contains).toList();
        }
    }

    public SupervisedHosts(ClusterManifest manifest) throws IOException {
        token = manifest.token();
        hosts =
                manifest.nodes().stream()
                        .collect(Collectors.groupingBy(node -> node.apiUrl().getHost()))
                        .values()
                        .stream()
                        .map(nodes -> new Host(
                                SupervisorApi.getUrl(nodes),
                                nodes.stream()
                                        .map(ClusterManifest.Node::toNodeId)
                                        .toList()))
                        .toList();
        HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        if (manifest.authority() != null) {
            builder.sslContext(SupervisorApi.createSslContext(SslContextBuilder.forClient()
                    .trustManager(new ByteArrayInputStream(manifest.authority().getBytes(UTF_8)))));
        }
        client = builder.build();
    }

    /** Calls every host, so that a missing supervisor shows before the clock starts. */
    @Override
    public void saveDisks(List<NodeId> nodes) throws IOException {
        waitForAll(hosts.stream()
                .map(host -> callHost(
                        host, SupervisorApi.SAVE_DISKS_PATH, new SupervisorApi.Nodes(host.selectNodes(nodes)))));
    }

    /** Without {@code nodes}, it calls every host, which only loads the code of a fault there. */
    @Override
    public void applyProcessFault(ProcessFault fault, List<NodeId> nodes) throws IOException {
        waitForAll(hosts.stream()
                .filter(host -> nodes.isEmpty() || !host.selectNodes(nodes).isEmpty())
                .map(host -> callHost(
                        host,
                        SupervisorApi.PROCESS_FAULT_PATH,
                        new SupervisorApi.Fault(fault, host.selectNodes(nodes)))));
    }

    @Override
    public void applyLinkFaults(LinkFaults faults) {
        try {
            waitForAll(hosts.stream().map(host -> callHost(host, SupervisorApi.LINK_FAULTS_PATH, faults)));
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
    }

    /**
     * Kills every node, and only then copies each host's record and logs to a directory in {@code target}: a record that is
     * copied earlier may lack the commitment of a start in another. Throws, after the copy, if a node had exited by itself.
     *
     * @return the copies of the record directories
     */
    public List<Path> finishRun(Path target) throws IOException {
        Files.createDirectories(target);
        try {
            waitForAll(hosts.stream().map(host -> callHost(host, SupervisorApi.STOP_PATH, Map.of())));
        } finally {
            waitForAll(hosts.stream()
                    .map(host -> fetchRecord(host, target.resolve(host.url().getHost()))));
        }
        return hosts.stream()
                .map(host -> new ClusterDirectory(target.resolve(host.url().getHost())).getRecordDirectory())
                .toList();
    }

    private CompletableFuture<?> fetchRecord(Host host, Path directory) {
        Path archiveFile = Path.of(directory + ".zip");
        return sendRequest(host, SupervisorApi.RECORD_PATH, Map.of(), BodyHandlers.ofFile(archiveFile))
                .thenRunAsync(() -> {
                    try {
                        extractArchive(archiveFile, directory);
                        Files.delete(archiveFile);
                    } catch (IOException e) {
                        throw new UncheckedIOException("cannot extract " + archiveFile + ": " + e.getMessage(), e);
                    }
                });
    }

    /** The JDK's ZIP file system rejects a truncated archive, and an entry that would leave {@code directory}. */
    private static void extractArchive(Path archiveFile, Path directory) throws IOException {
        try (FileSystem archive = FileSystems.newFileSystem(archiveFile)) {
            Path root = archive.getPath("/");
            for (Path entry : FileTrees.listTree(root)) {
                Files.copy(entry, directory.resolve(root.relativize(entry).toString()));
            }
        }
    }

    private CompletableFuture<?> callHost(Host host, String path, Object body) {
        return sendRequest(host, path, body, BodyHandlers.ofString());
    }

    private <T> CompletableFuture<?> sendRequest(Host host, String path, Object body, BodyHandler<T> bodyHandler) {
        HttpRequest request = HttpRequest.newBuilder(host.url().resolve(path))
                .header("Authorization", "Bearer " + token)
                .timeout(TIMEOUT)
                .POST(HttpRequest.BodyPublishers.ofByteArray(Json.toBytes(body)))
                .build();
        return client.sendAsync(request, bodyHandler).handle((HttpResponse<T> response, Throwable failure) -> {
            if (failure != null) {
                throw new IllegalStateException(
                        "no answer from 'edgebid cluster supervise' at " + host.url() + ": " + failure.getCause(),
                        failure);
            }
            if (response.statusCode() >= 300) {
                throw new IllegalStateException("the supervisor at %s answered %d: %s"
                        .formatted(host.url(), response.statusCode(), response.body()));
            }
            return response;
        });
    }

    /** Throws the first failure, once all calls have ended. */
    private static void waitForAll(Stream<CompletableFuture<?>> calls) throws IOException {
        try {
            CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new)).join();
        } catch (CompletionException e) {
            throw new IOException(
                    e.getCause() == null ? e.getMessage() : e.getCause().getMessage(), e);
        }
    }

    @Override
    public void close() {
        client.shutdownNow();
    }
}
