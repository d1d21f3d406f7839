package io.edgebid.lab.simulation.random;

import java.util.List;
import java.util.random.RandomGenerator;

/** Distributions that the generators share. */
final class Draws {
    private Draws() {}

    static <T> T drawElement(RandomGenerator random, List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    /** Every order of magnitude between {@code minimum} and {@code maximum} is equally likely. */
    static double drawLogUniform(RandomGenerator random, double minimum, double maximum) {
        // StrictMath gives the same bits on every platform, so a seed means the same run everywhere.
        return minimum * StrictMath.pow(maximum / minimum, random.nextDouble());
    }
}
