package io.edgebid.node.platform;

import java.time.Instant;
import java.time.InstantSource;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Everything outside a node's logic: real in a process, virtual in the simulator.
 *
 * @param wallClock labels events, and starts the history of a site that has lost entries
 * @param random differs between process lifetimes, since incarnation ids come from it
 * @param fatalErrorHandler stops the node at once; nothing is sent or acknowledged after it
 * @param recoverableErrorHandler gets each invalid frame and each exception that ended a term, at any rate
 */
public record Platform(
        EventLoop loop,
        Network network,
        Disk disk,
        InstantSource wallClock,
        RandomGenerator random,
        Consumer<Throwable> fatalErrorHandler,
        Consumer<RuntimeException> recoverableErrorHandler) {
    /**
     * Creates a platform on virtual time, whose wall clock is the loop's clock. Its peers run the same code, so a
     * recoverable error is a defect, and fatal.
     */
    public Platform(
            EventLoop loop, Network network, Disk disk, RandomGenerator random, Consumer<Throwable> fatalErrorHandler) {
        this(
                loop,
                network,
                disk,
                () -> Instant.EPOCH.plusNanos(loop.nanoTime()),
                random,
                fatalErrorHandler,
                fatalErrorHandler::accept);
    }

    public Platform withWallClock(InstantSource clock) {
        return new Platform(loop, network, disk, clock, random, fatalErrorHandler, recoverableErrorHandler);
    }

    public Platform withRecoverableErrorHandler(Consumer<RuntimeException> handler) {
        return new Platform(loop, network, disk, wallClock, random, fatalErrorHandler, handler);
    }
}
