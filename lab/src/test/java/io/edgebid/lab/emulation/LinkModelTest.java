package io.edgebid.lab.emulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.api.json.Json;
import io.edgebid.core.model.NodeId;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LinkModelTest {
    private final LinkModel model = new LinkModel(List.of(
            new Link("a", "b", 2, 1), new Link("b", "c", 4, 1), new Link("a", "c", 50, 0), new Link("c", "d", 1, 0)));

    @Test
    void usesTheDirectLinkOrElseTheShortestPath() {
        assertThat(model.findRoute("a", "c")).isEqualTo(new Route(50_000_000, 0));
        assertThat(model.findRoute("a", "d")).isEqualTo(new Route(7_000_000, 2_000_000));
        assertThat(model.findRoute("d", "a").getMeanRttMs()).isEqualTo(8);
    }

    @Test
    void dropsFramesBetweenSitesWithNoPath() {
        assertThat(isDropped("a", "unlinked")).isTrue();
        assertThat(isDropped("unlinked", "unlinked")).isFalse();
    }

    @Test
    void givesEachDirectionHalfOfTheRoundTripAndJitter() {
        SplittableRandom random = new SplittableRandom(1);
        LongSummaryStatistics delays = LongStream.generate(() -> model.drawDelayNanos("a", "b", random))
                .limit(10_000)
                .summaryStatistics();

        assertThat(delays.getMin()).isBetween(1_000_000L, 1_001_000L);
        assertThat(delays.getMax()).isBetween(1_499_000L, 1_500_000L);
        assertThat(delays.getAverage()).isBetween(1_240_000.0, 1_260_000.0);
    }

    @Test
    void changesOnlyTheNamedPairAndKeepsTheChangeAfterHealing() {
        model.setFaults(LinkFaults.NONE
                .withLink(new Link("b", "a", 30, 0))
                .withLink(new Link("a", "b", 90, 0))
                .withoutCuts());

        assertThat(model.findRoute("b", "a").getMeanRttMs()).isEqualTo(90);
        assertThat(model.findRoute("a", "d").getMeanRttMs()).isEqualTo(8);
    }

    @Test
    void combinesPartitionsUntilHealed() {
        LinkFaults faults = LinkFaults.NONE
                .withPartition(List.of("a", "b"), null, true)
                .withPartition(List.of("c"), List.of("d"), false);
        model.setFaults(faults);

        assertThat(isDropped("a", "b")).isFalse();
        assertThat(isDropped("a", "c")).isTrue();
        assertThat(isDropped("c", "a")).isFalse();
        assertThat(isDropped("c", "d")).isTrue();
        assertThat(isDropped("d", "c")).isTrue();

        model.setFaults(faults.withoutCuts());
        assertThat(isDropped("a", "c")).isFalse();
    }

    @Test
    void isolatesANodeFromItsOwnSiteToo() {
        model.setFaults(LinkFaults.NONE.withIsolation(List.of(new NodeId("a", 1))));

        assertThat(isDropped("a", "a")).isTrue();
        assertThat(isDropped("b", "a")).isTrue();
        assertThat(isDropped("a", "b")).isFalse();
        assertThat(model.isDropped(new NodeId("a", 1), new NodeId("b", 0))).isTrue();
    }

    @Test
    void preservesFaultsInJson() {
        LinkFaults faults = LinkFaults.NONE
                .withIsolation(List.of(new NodeId("a", 1)))
                .withPartition(List.of("c"), List.of("d"), true)
                .withLink(new Link("a", "b", 1.5, 0.5));

        assertThat(Json.parse(Json.toBytes(faults), LinkFaults.class, "faults")).isEqualTo(faults);
    }

    private boolean isDropped(String senderSite, String receiverSite) {
        return model.isDropped(new NodeId(senderSite, 0), new NodeId(receiverSite, 1));
    }
}
