package io.edgebid.gateway.tcp;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.edgebid.gateway.routing.TaskDirectory;
import io.edgebid.gateway.routing.TaskRoute;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The stable address of one task. A connection belongs to one execution, since a byte stream cannot be resumed at another.
 * All run on one event loop, which closes those of an older execution before it opens any to a newer one.
 */
public final class TaskAddress {
    private static final Logger LOG = LoggerFactory.getLogger(TaskAddress.class);

    private static final int READY_TIMEOUT_S = 30;
    private static final int MIN_RETRY_DELAY_MS = 20;
    private static final int MAX_RETRY_DELAY_MS = 1000;
    private static final int MAX_CONNECTION_COUNT = 1024;

    private final String taskId;
    private final EventLoop loop;
    private final TaskDirectory directory;
    private final TaskDialer dialer;
    private final Set<Connection> connections = new HashSet<>();
    private long fencingToken;

    public TaskAddress(String taskId, EventLoop loop, TaskDirectory directory, TaskDialer dialer) {
        this.taskId = taskId;
        this.loop = loop;
        this.directory = directory;
        this.dialer = dialer;
        directory.setWatcher(
                taskId, (_, _) -> loop.execute(() -> List.copyOf(connections).forEach(Connection::connectIfReady)));
    }

    /** The client's first bytes wait in its socket until the task is ready. */
    public void acceptClient(Channel client) {
        client.config().setAutoRead(false);
        if (connections.size() == MAX_CONNECTION_COUNT) {
            var _ = client.close();
            return;
        }
        Connection connection = new Connection(client);
        connections.add(connection);
        Future<?> timeout = loop.schedule(connection::closeIfWaiting, READY_TIMEOUT_S, SECONDS);
        client.closeFuture().addListener(_ -> {
            connections.remove(connection);
            timeout.cancel(false);
        });
        connection.connectIfReady();
    }

    /** Returns null unless the latest execution is ready. */
    private @Nullable TaskRoute refreshRoute() {
        TaskRoute route = directory.findRoute(taskId);
        if (route != null && route.fencingToken() > fencingToken) {
            fencingToken = route.fencingToken();
            List.copyOf(connections).forEach(Connection::closeIfRelaying);
        }
        return route == null || route.fencingToken() < fencingToken ? null : route;
    }

    private final class Connection {
        private final Channel client;
        private @Nullable Channel task;
        private boolean dialing;
        private int retryDelayMs = MIN_RETRY_DELAY_MS;
        private String failure = "it is not ready";

        Connection(Channel client) {
            this.client = client;
        }

        void connectIfReady() {
            TaskRoute route = refreshRoute();
            if (task != null || dialing || !client.isOpen() || route == null || route.readyEndpoint() == null) {
                return;
            }
            dialing = true;
            Future<Channel> connection = dialer.connectToTask(loop, route.site(), route.readyEndpoint());
            connection.addListener(_ -> {
                dialing = false;
                boolean current = route.equals(refreshRoute());
                if (connection.isSuccess() && current) {
                    task = connection.getNow();
                    ByteRelay.joinChannels(client, task);
                    return;
                }
                if (connection.isSuccess()) {
                    var _ = connection.getNow().close();
                } else {
                    failure = String.valueOf(connection.cause().getMessage());
                }
                var _ = loop.schedule(this::connectIfReady, current ? retryDelayMs : 0, MILLISECONDS);
                retryDelayMs = Math.min(MAX_RETRY_DELAY_MS, 2 * retryDelayMs);
            });
        }

        void closeIfWaiting() {
            if (task == null) {
                LOG.warn("no connection to task {} within {} s: {}", taskId, READY_TIMEOUT_S, failure);
                var _ = client.close();
            }
        }

        void closeIfRelaying() {
            if (task != null) {
                var _ = client.close();
                var _ = task.close();
            }
        }
    }
}
