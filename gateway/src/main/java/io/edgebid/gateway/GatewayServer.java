package io.edgebid.gateway;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.edgebid.api.Hosts;
import io.edgebid.client.ClientTransport;
import io.edgebid.client.SiteAccess;
import io.edgebid.client.SiteClient;
import io.edgebid.gateway.chat.ChatService;
import io.edgebid.gateway.http.HttpFrontend;
import io.edgebid.gateway.http.MemoryBudget;
import io.edgebid.gateway.http.Routes;
import io.edgebid.gateway.metrics.GatewayMetrics;
import io.edgebid.gateway.protocol.Sockets;
import io.edgebid.gateway.routing.Discovery;
import io.edgebid.gateway.routing.Endpoints;
import io.edgebid.gateway.routing.TaskDirectory;
import io.edgebid.gateway.tcp.PeerGateway;
import io.edgebid.gateway.tcp.TaskAddress;
import io.edgebid.gateway.tcp.TaskDialer;
import io.edgebid.gateway.tcp.TunnelServer;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A running gateway. */
public final class GatewayServer implements AutoCloseable {
    /** Parsing a request takes several times its size for a moment, and the collector needs room. */
    private static final int HEAP_FRACTION_DIVISOR = 4;

    /** Reads a file that only its owner may access. */
    public interface SecretReader {
        String readSecret(Path file) throws IOException;
    }

    private final EventLoopGroup loops =
            Sockets.createLoops(Runtime.getRuntime().availableProcessors());
    private final ClientTransport transport = ClientTransport.createWithoutWarmUp(1);
    private final Map<String, Channel> listenersByTask = new HashMap<>();
    private final TaskDirectory directory;
    private final HttpFrontend frontend;
    private final Channel httpListener;
    private final String baseUrl;

    /**
     * Listens at once, and serves once the site answers. The configuration's paths start at {@code baseDirectory}.
     *
     * @param clientFactory creates the client of the site that {@code access} leads to, which may follow its failover witnesses
     */
    public GatewayServer(
            GatewayConfig config,
            Path baseDirectory,
            SiteAccess access,
            Function<ClientTransport, SiteClient> clientFactory,
            SecretReader secrets)
            throws IOException {
        SslContext tls = createServerTls(config.tls(), baseDirectory, secrets);
        List<String> nodeHosts = access.nodeUrls().stream().map(URI::getHost).toList();
        TaskDialer dialer = new TaskDialer(
                config.site(),
                readPeers(config, baseDirectory, secrets),
                nodeHosts.stream().allMatch(Hosts::isLoopback));
        SiteClient site = clientFactory.apply(transport);
        directory = new TaskDirectory(site);
        GatewayMetrics metrics = new GatewayMetrics();
        metrics.registerGauge("site_reachable", "1 while the site answers.", () -> directory.isCurrent() ? 1 : 0);
        Routes routes = new Routes(
                config.apiKeys(),
                new ChatService(site, access.token(), directory, config.models(), metrics),
                directory,
                new Discovery(site, config.site()),
                new TunnelServer(
                        Set.copyOf(requireNonNullElse(config.taskHosts(), nodeHosts)),
                        config.getFirstTaskPort(),
                        config.getLastTaskPort()),
                metrics);
        frontend = new HttpFrontend(
                routes, new MemoryBudget(Runtime.getRuntime().maxMemory() / HEAP_FRACTION_DIVISOR), tls, metrics);
        try {
            httpListener = bindListener(loops, config.listen(), frontend::initializeChannel);
            for (var entry : requireNonNullElse(config.tcpAddresses(), Map.<String, String>of())
                    .entrySet()) {
                EventLoop loop = loops.next();
                TaskAddress address = new TaskAddress(entry.getKey(), loop, directory, dialer);
                listenersByTask.put(entry.getKey(), bindListener(loop, entry.getValue(), address::acceptClient));
            }
        } catch (IOException e) {
            close();
            throw e;
        }
        baseUrl = "%s://%s:%d/v1"
                .formatted(
                        tls == null ? "http" : "https",
                        Endpoints.parseAddress("listen", config.listen()).getHost(),
                        getPort(httpListener));
    }

    /** Returns the base URL for an OpenAI client. */
    public String getBaseUrl() {
        return baseUrl;
    }

    public int getTcpPort(String taskId) {
        return getPort(requireNonNull(listenersByTask.get(taskId)));
    }

    /** Completes once the gateway knows the site's tasks. */
    public CompletableFuture<Void> getReadiness() {
        return directory.getFirstListing();
    }

    /** Completes when the gateway is closed, and fails if the site rejects its token. */
    public CompletableFuture<Void> getCompletion() {
        return directory.getCompletion();
    }

    /** Accepts no more connections, and waits until the open requests are answered or {@code timeout} has passed. */
    public void drainRequests(Duration timeout) {
        if (loops.isShuttingDown()) {
            return;
        }
        httpListener.close().awaitUninterruptibly();
        listenersByTask.values().forEach(listener -> listener.close().awaitUninterruptibly());
        long startNanos = System.nanoTime();
        while (frontend.getOpenRequestCount() > 0 && System.nanoTime() - startNanos < timeout.toNanos()) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(50));
        }
    }

    @Override
    public void close() {
        directory.close();
        transport.close();
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private static int getPort(Channel listener) {
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    private static Channel bindListener(EventLoopGroup group, String text, Consumer<Channel> initializer)
            throws IOException {
        URI address = Endpoints.parseAddress("the address", text);
        ChannelFuture binding = Sockets.bindListener(
                        group, new InetSocketAddress(address.getHost(), address.getPort()), initializer)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new IOException(
                    "cannot listen at " + text + ": " + binding.cause().getMessage(), binding.cause());
        }
        return binding.channel();
    }

    private static @Nullable SslContext createServerTls(
            GatewayConfig.@Nullable Tls files, Path baseDirectory, SecretReader secrets) throws IOException {
        if (files == null) {
            return null;
        }
        return ServerTls.createContext(
                files,
                Files.readAllBytes(baseDirectory.resolve(files.certificateFile())),
                secrets.readSecret(baseDirectory.resolve(files.keyFile())));
    }

    private static Map<String, PeerGateway> readPeers(GatewayConfig config, Path baseDirectory, SecretReader secrets)
            throws IOException {
        Map<String, PeerGateway> peersBySite = new HashMap<>();
        for (var entry : requireNonNullElse(config.peers(), Map.<String, GatewayConfig.Peer>of())
                .entrySet()) {
            GatewayConfig.Peer peer = entry.getValue();
            SslContextBuilder tls =
                    SslContextBuilder.forClient().protocols("TLSv1.3").endpointIdentificationAlgorithm("HTTPS");
            if (peer.authorityFile() != null) {
                tls.trustManager(baseDirectory.resolve(peer.authorityFile()).toFile());
            }
            peersBySite.put(
                    entry.getKey(),
                    new PeerGateway(
                            peer.urls(), secrets.readSecret(baseDirectory.resolve(peer.keyFile())), tls.build()));
        }
        return peersBySite;
    }
}
