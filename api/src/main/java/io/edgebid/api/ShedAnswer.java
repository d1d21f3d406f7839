package io.edgebid.api;

import java.util.List;

/** One answer per task that the site chose: fewer than requested if it has too few movable tasks. */
public record ShedAnswer(List<PlacementAnswer> results) {
    public long countOutcomes(Outcome outcome) {
        return results.stream().filter(answer -> answer.outcome() == outcome).count();
    }
}
