package io.edgebid.node.transport;

import static java.util.Objects.requireNonNullElse;

import io.edgebid.api.json.InvalidInputException;
import io.edgebid.node.platform.EventLoop;
import io.edgebid.node.platform.LoopTimes;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One thread and its sockets: a node's logic, its peers, its state store or its API. It uses epoll where available, with nanosecond
 * timers, and NIO otherwise, which rounds timers up to milliseconds.
 */
public final class NettyEventLoop implements EventLoop, AutoCloseable {
    /** Each look-up searches the platform's beans. */
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private static final int LISTEN_BACKLOG = 4096;

    /** By default Netty's epoll listener accepts one, so a busy loop leaves connections in the backlog for seconds. */
    private static final int ACCEPTS_PER_ITERATION = LISTEN_BACKLOG;

    private static final int SHUTDOWN_TIMEOUT_SECONDS = 2;

    private static final int BACKGROUND_IDLE_TIMEOUT_SECONDS = 10;

    /** No work waits for a thread, since a stalled disk can block any other. Each caller limits its own work. */
    private final ThreadPoolExecutor backgroundExecutor = new ThreadPoolExecutor(
            0,
            Integer.MAX_VALUE,
            BACKGROUND_IDLE_TIMEOUT_SECONDS,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            new DefaultThreadFactory("background", /* daemon= */ true));

    /** The log limits how many of its syncs overlap. One thread stays, so that a commit after a pause need not start one. */
    private final ExecutorService logExecutor = new ThreadPoolExecutor(
            1,
            Integer.MAX_VALUE,
            BACKGROUND_IDLE_TIMEOUT_SECONDS,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            new DefaultThreadFactory("log-sync", /* daemon= */ true));

    private final List<Channel> listeners = new CopyOnWriteArrayList<>();
    private final boolean usesEpoll = Epoll.isAvailable();
    private final LoopTimesReader timesReader = new LoopTimesReader();
    private final BootClock clock;
    private final Consumer<Throwable> fatalErrorHandler;
    private final io.netty.channel.EventLoop executor;

    /** {@code fatalErrorHandler} gets whatever a task throws, since the node's state is then unknown. */
    public NettyEventLoop(Consumer<Throwable> fatalErrorHandler) {
        this("event-loop", fatalErrorHandler);
    }

    public NettyEventLoop(String threadName, Consumer<Throwable> fatalErrorHandler) {
        this(threadName, BootClock.createSystemClock(), fatalErrorHandler);
    }

    private NettyEventLoop(String threadName, BootClock clock, Consumer<Throwable> fatalErrorHandler) {
        this.clock = clock;
        this.executor = new MultiThreadIoEventLoopGroup(
                        1,
                        new DefaultThreadFactory(threadName),
                        usesEpoll ? EpollIoHandler.newFactory() : NioIoHandler.newFactory())
                .next();
        this.fatalErrorHandler = fatalErrorHandler;
    }

    /** Returns another loop with the same clock. */
    public NettyEventLoop createSibling(String threadName) {
        return new NettyEventLoop(threadName, clock, fatalErrorHandler);
    }

    @Override
    public long nanoTime() {
        return clock.readNanos();
    }

    @Override
    public long getProcessorNanos() {
        return THREADS.getCurrentThreadCpuTime();
    }

    @Override
    public LoopTimes readTimes() {
        return timesReader.createTimes(getProcessorNanos(), timesReader.readRunQueueNanos());
    }

    /** Only for use on this loop's thread. */
    LoopTimesReader getTimesReader() {
        return timesReader;
    }

    @Override
    public void execute(Runnable task) {
        try {
            executor.execute(() -> runTask(task));
        } catch (RejectedExecutionException _) {
            // The loop has closed, and would not run a task that another thread had queued a moment earlier either.
        }
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        var _ = executor.schedule(() -> runTask(task), delayNanos, TimeUnit.NANOSECONDS);
    }

    @Override
    public <T> void executeInBackground(Supplier<T> work, Consumer<T> onFinished) {
        executeInBackground(work, onFinished, this::execute);
    }

    <T> void executeInBackground(Supplier<T> work, Consumer<T> onFinished, Executor callerLoop) {
        var _ = CompletableFuture.supplyAsync(work, backgroundExecutor)
                .whenComplete((result, error) -> callerLoop.execute(() -> {
                    if (error == null) {
                        onFinished.accept(result);
                    } else {
                        reportFatalError(requireNonNullElse(error.getCause(), error));
                    }
                }));
    }

    @Override
    public void executeLogWrite(Runnable write, Runnable onFinished) {
        executeLogWrite(write, onFinished, this::execute);
    }

    void executeLogWrite(Runnable write, Runnable onFinished, Executor callerLoop) {
        logExecutor.execute(() -> {
            runTask(write);
            callerLoop.execute(onFinished);
        });
    }

    /** Binds {@code address}. The listener accepts nothing until its {@code autoRead} option is turned on. */
    public Channel bindListener(InetSocketAddress address, Consumer<Channel> onAccepted) {
        ChannelFuture binding = new ServerBootstrap()
                .group(executor)
                .channel(usesEpoll ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .option(ChannelOption.SO_BACKLOG, LISTEN_BACKLOG)
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new ServerChannelRecvByteBufAllocator()
                                .respectMaybeMoreData(false)
                                .maxMessagesPerRead(ACCEPTS_PER_ITERATION))
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.AUTO_READ, false)
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        onAccepted.accept(channel);
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new InvalidInputException(
                    "cannot listen on " + address.getHostString() + ":" + address.getPort() + ": "
                            + binding.cause().getMessage(),
                    binding.cause());
        }
        listeners.add(binding.channel());
        return binding.channel();
    }

    /** Closes every socket and ends the thread. Must be called from another thread. */
    @Override
    public void close() {
        // Netty logs a stack trace for each connection that it accepts during its shutdown.
        listeners.stream()
                .filter(Channel::isOpen)
                .forEach(listener -> listener.close().awaitUninterruptibly(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS));
        executor.parent()
                .shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .awaitUninterruptibly(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        // Interrupts file operations, and waits, so that nothing is written once the data directory is unlocked.
        backgroundExecutor.shutdownNow();
        logExecutor.shutdownNow();
        backgroundExecutor.close();
        logExecutor.close();
        timesReader.close();
    }

    Bootstrap createBootstrap() {
        return new Bootstrap()
                .group(executor)
                .channel(usesEpoll ? EpollSocketChannel.class : NioSocketChannel.class)
                .option(ChannelOption.TCP_NODELAY, true);
    }

    ChannelFuture registerChannel(Channel channel) {
        return executor.register(channel);
    }

    /** Runs {@code task} now if this is the loop's thread, and otherwise as {@link #execute} does. */
    void runOnLoop(Runnable task) {
        if (executor.inEventLoop()) {
            task.run();
        } else {
            execute(task);
        }
    }

    boolean isClosed() {
        return executor.isShuttingDown();
    }

    void reportFatalError(Throwable error) {
        fatalErrorHandler.accept(error);
    }

    /** Runs {@code task} now. Netty itself would only log an exception from it. */
    void runTask(Runnable task) {
        try {
            if (!isClosed()) {
                task.run();
            }
        } catch (Throwable error) {
            reportFatalError(error);
        }
    }
}
