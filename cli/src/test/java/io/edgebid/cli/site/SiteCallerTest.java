package io.edgebid.cli.site;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.edgebid.api.PlacementAnswer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class SiteCallerTest {
    private static final PlacementAnswer UNKNOWN = PlacementAnswer.createUnknown("gate", "no answer");
    private static final PlacementAnswer BUSY = PlacementAnswer.createRefused("gate", 0, "task_busy", null, List.of());

    private final List<String> keys = new ArrayList<>();
    private final Semaphore permits = new Semaphore(1);

    @Test
    void changesTheKeyOnlyAfterAnAnswer() {
        callSite(new SiteCaller(permits, Duration.ofHours(1)), UNKNOWN, BUSY, BUSY);

        assertThat(keys.get(1)).isEqualTo(keys.get(0)).isNotEqualTo(keys.get(2));
    }

    @Test
    void sendsNothingMoreToASilentSite() {
        SiteCaller caller = new SiteCaller(permits, Duration.ZERO);
        callSite(caller, BUSY, UNKNOWN);

        assertThatThrownBy(() -> callSite(caller, BUSY, UNKNOWN, BUSY)).hasMessageContaining("has not answered");
        assertThat(keys).hasSize(2);
        assertThat(permits.availablePermits()).isOne();
    }

    @Test
    void requestToASilentSiteHoldsNoSharedPermit() {
        List<Integer> freeCounts = new ArrayList<>();

        var _ = new SiteCaller(permits, Duration.ofHours(1))
                .callSite(
                        _ -> {
                            freeCounts.add(permits.availablePermits());
                            return completedFuture(UNKNOWN);
                        },
                        _ -> freeCounts.size() == 2);

        assertThat(freeCounts).containsExactly(0, 1);
    }

    /** The last of {@code answers} is final. */
    private void callSite(SiteCaller caller, PlacementAnswer... answers) {
        var _ = caller.callSite(
                key -> {
                    keys.add(key);
                    return completedFuture(answers[keys.size() - 1]);
                },
                _ -> keys.size() == answers.length);
    }
}
