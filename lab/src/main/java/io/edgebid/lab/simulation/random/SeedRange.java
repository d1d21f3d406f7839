package io.edgebid.lab.simulation.random;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The seeds from {@code first} to {@code last}, both included. */
public record SeedRange(long first, long last) {
    private static final Pattern FORMAT = Pattern.compile("(\\d{1,18})(?:\\.\\.(\\d{1,18}))?");

    public SeedRange {
        if (first > last) {
            throw new IllegalArgumentException("the first seed must not exceed the last, got " + first + ".." + last);
        }
    }

    /** Parses {@code FIRST..LAST} or one seed. */
    public static SeedRange parseRange(String text) {
        Matcher matcher = FORMAT.matcher(text);
        if (!matcher.matches()) {
            throw new IllegalArgumentException("seeds must be N or FIRST..LAST, each of 1 to 18 digits, got " + text);
        }
        long first = Long.parseLong(matcher.group(1));
        return new SeedRange(first, matcher.group(2) == null ? first : Long.parseLong(matcher.group(2)));
    }

    public long countSeeds() {
        return last - first + 1;
    }

    /**
     * Simulates every seed, on all cores, and passes each result to {@code onRun}, one at a time. Returns how many
     * runs reached each of {@link Coverage#listAllNames}. No seed starts after an aborted run, whose thread may still
     * consume a core and memory.
     */
    public Map<String, Long> simulateAll(Consumer<RandomRun> onRun) {
        Map<String, Long> runCounts = new LinkedHashMap<>();
        Coverage.listAllNames().forEach(name -> runCounts.put(name, 0L));
        AtomicLong nextSeed = new AtomicLong(first);
        IntStream.range(0, Runtime.getRuntime().availableProcessors())
                .parallel()
                .forEach(_ -> {
                    for (long seed = nextSeed.getAndIncrement(); seed <= last; seed = nextSeed.getAndIncrement()) {
                        RandomRun run = RandomRun.simulateSeed(seed, null);
                        if (run.isAborted()) {
                            nextSeed.set(last + 1);
                        }
                        synchronized (runCounts) {
                            run.coverageNames().forEach(name -> runCounts.merge(name, 1L, Long::sum));
                            onRun.accept(run);
                        }
                    }
                });
        return runCounts;
    }
}
