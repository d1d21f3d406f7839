import io.edgebid.node.config.ResolvedConfig;
import io.edgebid.node.runtime.Node;
import io.edgebid.node.server.NodeServer;
import io.edgebid.node.transport.NettyEventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Runs the nodes whose configuration files are the arguments in one JVM, for measure-origin. They share compiled code, so
 * 119 of them start in seconds. With -DyieldLeadership=true, each hands over any leadership until standard input ends.
 */
public final class SharedNodes {
    public static void main(String[] configFiles) throws Exception {
        List<NodeServer> servers = Stream.of(configFiles).parallel().map(SharedNodes::startNode).toList();
        while (Boolean.getBoolean("yieldLeadership") && System.in.read() >= 0) {
            for (NodeServer server : servers) {
                Node node = (Node) readField(server, "node");
                ((NettyEventLoop) readField(server, "loop")).execute(() -> {
                    if (node.getStatus().leader()) {
                        node.transferLeadership(() -> {});
                    }
                });
            }
        }
    }

    private static NodeServer startNode(String configFile) {
        try {
            NodeServer server = new NodeServer(ResolvedConfig.load(Path.of(configFile)), error -> {
                error.printStackTrace();
                Runtime.getRuntime().halt(1);
            });
            server.start();
            return server;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Object readField(NodeServer server, String name) throws ReflectiveOperationException {
        Field field = NodeServer.class.getDeclaredField(name);
        field.setAccessible(true);
        return field.get(server);
    }
}
