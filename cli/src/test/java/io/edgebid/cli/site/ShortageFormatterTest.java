package io.edgebid.cli.site;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.api.PlacementAnswer;
import io.edgebid.api.PlacementAnswer.Candidate;
import io.edgebid.api.Shortage;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShortageFormatterTest {
    @Test
    void refusalStatesEveryShortageWithItsUnitAndScope() {
        Candidate candidate = Candidate.of(
                "harbor",
                "uplink",
                null,
                List.of(
                        Shortage.of("uplink", "uplink", 2_000, 1_000),
                        Shortage.of("uplink", "accelerator_slots", 16, 8)));

        assertThat(ResultFormatter.formatAnswer(
                        PlacementAnswer.createRefused("gate", 0, "no_capacity", null, List.of(candidate))))
                .endsWith("at harbor it needs 2000 Mbit/s (1000 free), 16 slots (8 free on the best machine)");
    }

    @Test
    void namesThePolicyThatCausesAShortage() {
        List<Shortage> shortages = List.of(Shortage.of("reserved", "memory", 8, 2));

        assertThat(ShortageFormatter.formatShortages(Candidate.of("harbor", "reserved", null, shortages)))
                .contains("needs 8 MiB (2 allowed by policy)");
    }
}
