package io.edgebid.core.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.Directory;
import io.edgebid.core.model.FencingToken;
import io.edgebid.core.model.GroupEpochs;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Site;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class NewHistoryTest {
    private static final Site SITE = new Site("a", "", 100, List.of(new Machine(0, 8, 1024)));
    private static final Instant NOW = Instant.parse("2026-01-01T00:00:00Z");

    @Test
    void idsRiseAcrossRestoresOfOneBackup() {
        Ledger lost =
                Ledger.restore(SITE, Ledger.EMPTY.toBuilder().setTerm(1_000_000).build(), 0, _ -> {});

        assertThat(List.of(lost, restoreAt(NOW), restoreAt(NOW.plusSeconds(1))))
                .map(ledger -> startTerm(ledger).generateId())
                .isSorted()
                .doesNotHaveDuplicates();
    }

    @Test
    void aLongTermDoesNotUseTheIdsOfTheNext() {
        LeaderContext context = startTerm(restoreAt(NOW));
        long lastId = 0;
        for (int count = 0; count < 3 << 24; count++) {
            lastId = context.generateId();
        }

        assertThat(startTerm(context.getLedger()).generateId()).isGreaterThan(lastId);
    }

    @Test
    void countersFitForMoreThanACentury() {
        Ledger ledger = restoreAt(Instant.parse("2190-01-01T00:00:00Z"));

        assertThat(startTerm(ledger).generateId()).isPositive();
        assertThat(FencingToken.of(ledger.getHistoryId(), FencingToken.MAX_START_COUNT))
                .isLessThan(1L << 53);
    }

    private static Ledger restoreAt(Instant time) {
        Ledger backup = Ledger.restore(SITE, Ledger.EMPTY, 0, _ -> {});
        backup.startTerm(GroupEpochs.startHistory(0, time.toEpochMilli(), /* restored= */ true));
        return backup;
    }

    private static LeaderContext startTerm(Ledger ledger) {
        ledger.startTerm(ledger.getGroupEpoch());
        return new LeaderContext(
                new NodeId(SITE.id(), 0), new Directory(List.of(SITE)), ledger, new SplittableRandom(1), 0);
    }
}
