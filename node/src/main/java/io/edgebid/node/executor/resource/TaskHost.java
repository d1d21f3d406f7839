package io.edgebid.node.executor.resource;

import io.edgebid.api.Hosts;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The name at which clients reach this machine's tasks, and the address at which the tasks listen. Processes and probes
 * get the address, so that they need no name server.
 */
public final class TaskHost {
    private static final String ALL_ADDRESSES = "0.0.0.0";
    private static final Duration FIRST_LOOKUP_TIMEOUT = Duration.ofSeconds(1);

    private final String name;
    private final Function<String, @Nullable InetAddress> resolver;
    private volatile String listenAddress;
    private CompletableFuture<?> lookup = CompletableFuture.completedFuture(true);

    public TaskHost(String host) {
        this(host, name -> new InetSocketAddress(name, 0).getAddress());
    }

    /** {@code resolver} may block, and returns null if it fails. */
    public TaskHost(String host, Function<String, @Nullable InetAddress> resolver) {
        this.name = host.replaceFirst("^\\[(.*)]$", "$1");
        this.resolver = resolver;
        this.listenAddress = isFixed() ? name : ALL_ADDRESSES;
        refreshAddress()
                .copy()
                .completeOnTimeout(null, FIRST_LOOKUP_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
                .join();
    }

    public String getName() {
        return name;
    }

    /** Returns the result of the last lookup that succeeded. */
    public String getListenAddress() {
        return listenAddress;
    }

    /** Starts a lookup in the background, unless one is running. */
    public synchronized CompletableFuture<?> refreshAddress() {
        if (!isFixed() && lookup.isDone()) {
            lookup = CompletableFuture.runAsync(
                    this::lookUpAddress, Thread.ofPlatform().daemon().name("name-lookup")::start);
        }
        return lookup;
    }

    /** Returns the address to connect to on this machine. Java would resolve the machine's name for the wildcard. */
    public static String toProbeAddress(String listenAddress) {
        return listenAddress.equals(ALL_ADDRESSES) ? "127.0.0.1" : listenAddress;
    }

    /** Replaces a wildcard or the listening address, as the host of {@code endpoint}, by the name. */
    public String toPublicEndpoint(String endpoint) {
        String pattern =
                "(?<=^|//|@)(0\\.0\\.0\\.0|\\[::]|" + Pattern.quote(addBrackets(listenAddress)) + ")(?=[:/]|$)";
        return endpoint.replaceFirst(pattern, Matcher.quoteReplacement(addBrackets(name)));
    }

    private boolean isFixed() {
        return NetUtil.isValidIpV4Address(name) || NetUtil.isValidIpV6Address(name) || Hosts.isLoopback(name);
    }

    private void lookUpAddress() {
        InetAddress address = resolver.apply(name);
        if (address != null) {
            // Debian maps a machine's own name to 127.0.1.1, which no client reaches.
            listenAddress = address.isLoopbackAddress() ? ALL_ADDRESSES : NetUtil.toAddressString(address);
        }
    }

    private static String addBrackets(String host) {
        return host.contains(":") ? "[" + host + "]" : host;
    }
}
