package io.edgebid.lab.usage;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.edgebid.api.json.JsonFiles;
import io.edgebid.core.model.NodeId;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** The samples of one process lifetime. */
public final class SampleSeries {
    private final NodeId node;
    private final Map<Counter, long[]> values = new EnumMap<>(Counter.class);

    SampleSeries(NodeId node, Path file) {
        this.node = node;
        List<ObjectNode> lines = JsonFiles.readLog(file, ObjectNode.class);
        for (Counter counter : Counter.values()) {
            values.put(
                    counter,
                    lines.stream()
                            .mapToLong(line -> line.path(counter.getKey()).longValue())
                            .toArray());
        }
    }

    public NodeId getNode() {
        return node;
    }

    /** Interpolates between samples. Time before the first and after the last one is left out, also of {@code TIME_US}. */
    public Usage measureUsage(long startUs, long endUs) {
        if (requireNonNull(values.get(Counter.TIME_US)).length == 0) {
            return Usage.ZERO;
        }
        double startIndex = findIndex(startUs);
        double endIndex = findIndex(endUs);
        return Usage.of(counter -> interpolateValue(counter, endIndex) - interpolateValue(counter, startIndex));
    }

    /** Returns a fractional index for a time between two samples. */
    private double findIndex(long timeUs) {
        long[] timesUs = requireNonNull(values.get(Counter.TIME_US));
        int index = Arrays.binarySearch(timesUs, Math.clamp(timeUs, timesUs[0], timesUs[timesUs.length - 1]));
        if (index >= 0) {
            return index;
        }
        int previous = -index - 2;
        return previous + (double) (timeUs - timesUs[previous]) / (timesUs[previous + 1] - timesUs[previous]);
    }

    /** Relative to the first sample, since a double does not hold every long. */
    private double interpolateValue(Counter counter, double index) {
        long[] series = requireNonNull(values.get(counter));
        int previous = (int) index;
        return (double) (series[previous] - series[0])
                + (index - previous) * (double) (series[(int) Math.ceil(index)] - series[previous]);
    }
}
