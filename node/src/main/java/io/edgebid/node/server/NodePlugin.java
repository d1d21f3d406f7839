package io.edgebid.node.server;

import io.edgebid.api.json.InvalidInputException;
import io.edgebid.node.config.ResolvedConfig;
import io.edgebid.node.executor.SimulatedExecutor;
import io.edgebid.node.http.ApiServer;
import io.edgebid.node.platform.Disk;
import io.edgebid.node.platform.EventLoop;
import io.edgebid.node.platform.Network;
import io.edgebid.node.platform.NodeObserver;
import io.edgebid.node.runtime.NodeService;
import io.edgebid.node.runtime.NodeSettings;
import io.edgebid.node.runtime.NodeStatus;
import io.edgebid.node.transport.LinkInterceptor;
import io.edgebid.node.transport.Transport;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ServiceLoader;
import java.util.function.Supplier;

/** What a benchmark can add to a node. The defaults are those of production. */
public interface NodePlugin {
    /** The service that the laboratory provides. */
    interface Factory {
        NodePlugin createPlugin(ResolvedConfig config, EventLoop loop) throws IOException;
    }

    /**
     * Loads a plugin only if {@code config} requires one: from the class path, or else from the jar that the system
     * property {@code edgebid.pluginJar} names.
     */
    static NodePlugin load(ResolvedConfig config, EventLoop loop) throws IOException {
        if (!config.declared().requiresPlugin()) {
            return new NodePlugin() {};
        }
        ClassLoader loader = NodePlugin.class.getClassLoader();
        String jar = System.getProperty("edgebid.pluginJar");
        if (jar != null) {
            loader = new URLClassLoader(new URL[] {Path.of(jar).toUri().toURL()}, loader);
        }
        return ServiceLoader.load(Factory.class, loader)
                .findFirst()
                .orElseThrow(
                        () -> new InvalidInputException(
                                config.file(),
                                "record_directory, emulation and negotiation.addressing require the edgebid-lab jar, which is not installed"))
                .createPlugin(config, loop);
    }

    default NodeSettings overrideSettings(NodeSettings settings) {
        return settings;
    }

    /** {@code networkLoop} is that of the network that uses the result, as for {@link #wrapNetwork}. */
    default LinkInterceptor createInterceptor(EventLoop networkLoop, boolean forStates) throws IOException {
        return LinkInterceptor.NONE;
    }

    default Disk wrapDisk(Disk disk) {
        return disk;
    }

    default Network wrapNetwork(Network network, EventLoop networkLoop) throws IOException {
        return network;
    }

    /** {@code observer} is that of {@link #createObserver}. */
    default void configureExecutor(SimulatedExecutor executor, NodeObserver observer) {}

    default NodeObserver createObserver() throws IOException {
        return new NodeObserver() {};
    }

    /** Returns an observer that runs the same code as that of {@link #createObserver}, and leaves no files. */
    default NodeObserver createWarmUpObserver(String site, EventLoop warmUpLoop) {
        return new NodeObserver() {};
    }

    /** {@code service} is for the API's thread, and {@code statusReader} for the event loop. */
    default void addRoutes(
            ApiServer server, NodeService service, Supplier<NodeStatus> statusReader, Transport transport) {}
}
