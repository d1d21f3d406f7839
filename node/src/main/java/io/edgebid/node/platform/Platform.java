package io.edgebid.node.platform;

import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Everything outside a node's logic: real in a process, virtual in the simulator.
 *
 * @param random differs between process lifetimes, since incarnation ids come from it
 * @param fatalErrorHandler stops the node at once; nothing is sent or acknowledged after it
 */
public record Platform(
        EventLoop loop, Network network, Disk disk, RandomGenerator random, Consumer<Throwable> fatalErrorHandler) {}
