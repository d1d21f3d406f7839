package io.edgebid.gateway.chat;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SubmissionLimitTest {
    private final SubmissionLimit limit = new SubmissionLimit();
    private final List<String> permitted = new ArrayList<>();

    @Test
    void passesEachReleasedPermitToTheLongestWaitingOwner() {
        for (int index = 0; index < SubmissionLimit.MAX_OPEN_COUNT; index++) {
            requestPermit("open");
        }
        assertThat(permitted).hasSize(SubmissionLimit.MAX_OPEN_COUNT);
        permitted.clear();

        List.of("cancelled", "first", "second").forEach(this::requestPermit);
        limit.cancelRequest("cancelled");
        assertThat(permitted).isEmpty();
        limit.releasePermit();
        assertThat(permitted).containsExactly("first");

        limit.releasePermit();
        limit.releasePermit();
        List.of("third", "fourth").forEach(this::requestPermit);
        assertThat(permitted).containsExactly("first", "second", "third");
    }

    private void requestPermit(String owner) {
        limit.requestPermit(owner, () -> permitted.add(owner));
    }
}
