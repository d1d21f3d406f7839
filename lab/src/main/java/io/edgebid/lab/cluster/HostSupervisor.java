package io.edgebid.lab.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.edgebid.api.json.Json;
import io.edgebid.core.model.NodeId;
import io.edgebid.install.FileTrees;
import io.edgebid.lab.emulation.LinkFaults;
import io.edgebid.node.config.NodeConfig;
import io.edgebid.node.config.ResolvedConfig;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.BindException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** Runs one host's nodes for one benchmark: it starts them, applies the scenario's faults, and hands their record to the driver. */
public final class HostSupervisor {
    private static final int MAX_BODY_BYTES = 16 << 20;
    private static final int STOP_TIMEOUT_SECONDS = 5;

    private final ClusterManifest manifest;
    private final Cluster cluster;
    private final CountDownLatch recordSent = new CountDownLatch(1);

    private HostSupervisor(ClusterManifest manifest, Cluster cluster) {
        this.manifest = manifest;
        this.cluster = cluster;
    }

    /** Runs the nodes in a copy of {@code hostDirectory}, which thus serves any number of runs. Returns when the run is over. */
    public static void superviseRun(
            ClusterLauncher launcher, Path hostDirectory, Path workDirectory, Consumer<String> progress)
            throws IOException, InterruptedException {
        ClusterDirectory directory = ClusterDirectory.open(hostDirectory).copyUnused(workDirectory);
        ClusterManifest manifest = ClusterManifest.read(directory.root());
        // Bound first, so that a driver that finds the nodes ready can connect.
        HttpServer server = bindServer(directory, manifest);
        try (Cluster cluster = launcher.startHost(directory);
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            HostSupervisor supervisor = new HostSupervisor(manifest, cluster);
            server.setExecutor(executor);
            server.createContext("/", supervisor::handleExchange);
            server.start();
            progress.accept("waiting for 'edgebid bench --cluster DIR --supervised' to end its run");
            supervisor.recordSent.await();
        } finally {
            server.stop(STOP_TIMEOUT_SECONDS);
        }
    }

    /** Listens where the first node does, and with its certificate. */
    private static HttpServer bindServer(ClusterDirectory directory, ClusterManifest manifest) throws IOException {
        ResolvedConfig config = ResolvedConfig.load(
                directory.getConfigFile(manifest.nodes().getFirst().toNodeId()));
        URI url = SupervisorApi.getUrl(manifest.nodes());
        var address = new InetSocketAddress(config.apiListenAddress().getAddress(), url.getPort());
        try {
            if (url.getScheme().equals("http")) {
                return HttpServer.create(address, 0);
            }
            NodeConfig.Tls tls = config.declared().tls();
            HttpsServer server = HttpsServer.create(address, 0);
            server.setHttpsConfigurator(
                    new HttpsConfigurator(SupervisorApi.createSslContext(SslContextBuilder.forServer(
                            config.resolvePath(tls.certificateFile()).toFile(),
                            config.resolvePath(tls.privateKeyFile()).toFile()))));
            return server;
        } catch (BindException e) {
            throw new IOException("cannot listen on " + address + ": " + e.getMessage(), e);
        }
    }

    private void handleExchange(HttpExchange exchange) throws IOException {
        boolean isRecord = false;
        try (exchange) {
            String authorization =
                    requireNonNullElse(exchange.getRequestHeaders().getFirst("Authorization"), "");
            if (!MessageDigest.isEqual(authorization.getBytes(UTF_8), ("Bearer " + manifest.token()).getBytes(UTF_8))) {
                sendText(exchange, HttpURLConnection.HTTP_UNAUTHORIZED, "the token is not that of this city");
            } else if (exchange.getRequestURI().getPath().equals(SupervisorApi.RECORD_PATH)) {
                sendRecord(exchange);
                isRecord = true;
            } else {
                answerRequest(exchange);
            }
        }
        if (isRecord) {
            recordSent.countDown();
        }
    }

    private void answerRequest(HttpExchange exchange) throws IOException {
        try {
            executeRequest(
                    exchange.getRequestURI().getPath(),
                    exchange.getRequestBody().readNBytes(MAX_BODY_BYTES));
            exchange.sendResponseHeaders(HttpURLConnection.HTTP_NO_CONTENT, -1);
        } catch (IllegalArgumentException e) {
            sendText(exchange, HttpURLConnection.HTTP_BAD_REQUEST, String.valueOf(e.getMessage()));
        } catch (IOException | InterruptedException | RuntimeException e) {
            sendText(exchange, HttpURLConnection.HTTP_INTERNAL_ERROR, requireNonNullElse(e.getMessage(), e.toString()));
        }
    }

    private void executeRequest(String path, byte[] body) throws IOException, InterruptedException {
        switch (path) {
            case SupervisorApi.SAVE_DISKS_PATH ->
                cluster.saveDisks(checkNodes(
                        Json.parse(body, SupervisorApi.Nodes.class, path).nodes()));
            case SupervisorApi.PROCESS_FAULT_PATH -> {
                SupervisorApi.Fault fault = Json.parse(body, SupervisorApi.Fault.class, path);
                cluster.applyProcessFault(fault.fault(), checkNodes(fault.nodes()));
            }
            case SupervisorApi.LINK_FAULTS_PATH -> cluster.applyLinkFaults(Json.parse(body, LinkFaults.class, path));
            case SupervisorApi.STOP_PATH -> cluster.killNodes();
            default -> throw new IllegalArgumentException("unknown path " + path);
        }
    }

    /** A node's id becomes a path, which a restart may delete. */
    private List<NodeId> checkNodes(List<NodeId> nodes) {
        if (!listNodes().containsAll(nodes)) {
            throw new IllegalArgumentException("nodes must be of this host, got " + nodes);
        }
        return nodes;
    }

    private List<NodeId> listNodes() {
        return manifest.nodes().stream().map(ClusterManifest.Node::toNodeId).toList();
    }

    private void sendRecord(HttpExchange exchange) throws IOException {
        ClusterDirectory directory = cluster.getDirectory();
        List<Path> files = Stream.concat(
                        FileTrees.listTree(directory.getRecordDirectory()).stream(),
                        listNodes().stream().map(directory::getLogFile))
                .filter(Files::isRegularFile)
                .toList();
        exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, 0);
        // Not closed on a failure, which would complete an archive that lacks files.
        ZipOutputStream archive = new ZipOutputStream(exchange.getResponseBody());
        archive.setLevel(Deflater.BEST_SPEED);
        for (Path file : files) {
            archive.putNextEntry(new ZipEntry(directory.root().relativize(file).toString()));
            Files.copy(file, archive);
        }
        archive.close();
    }

    private static void sendText(HttpExchange exchange, int status, String text) throws IOException {
        exchange.sendResponseHeaders(status, 0);
        exchange.getResponseBody().write(text.getBytes(UTF_8));
    }
}
