package io.edgebid.lab.simulation.random;

import static io.edgebid.lab.simulation.MessageTrace.formatMessage;
import static io.edgebid.lab.simulation.random.Draws.drawElement;
import static io.edgebid.lab.simulation.random.Draws.drawLogUniform;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.Outcome;
import io.edgebid.lab.simulation.RequestSender;
import io.edgebid.lab.simulation.SimulatedCity;
import io.edgebid.lab.simulation.random.Coverage.Situation;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Repeats half of all requests under the same idempotency key, and requires that every copy gets the same answer. */
record IdempotencyCheck(SimulatedCity city, RandomGenerator random, Coverage coverage, Consumer<String> failures)
        implements RequestSender {
    private static final int DUPLICATE_COUNT = 3;

    @Override
    public void sendRequest(String site, ClientRequest request, Consumer<ClientReply> onReply) {
        if (random.nextBoolean()) {
            city.sendRequest(site, request, onReply.andThen(coverage::recordReply));
            return;
        }
        RepeatedRequest repeated = new RepeatedRequest(site, request);
        repeated.sendUntilDefinite(onReply, false);
        for (int index = 0; index < DUPLICATE_COUNT; index++) {
            city.getEvents().schedule(Timing.fromMillis(drawLogUniform(random, 1, 9000)), repeated::sendDuplicate);
        }
    }

    private static boolean isDefinite(ClientReply reply) {
        return !RequestSender.isUnavailable(reply)
                && reply.getShed().getResultsList().stream()
                        .map(Answer::getOutcome)
                        .noneMatch(Outcome.OUTCOME_UNKNOWN::equals);
    }

    private final class RepeatedRequest {
        private final String site;
        private final ClientRequest request;
        private @Nullable ClientReply firstReply;

        RepeatedRequest(String site, ClientRequest request) {
            this.site = site;
            this.request = request;
        }

        void sendUntilDefinite(Consumer<ClientReply> onReply, boolean retry) {
            city.sendRequest(site, request, reply -> {
                coverage.recordReply(reply);
                compareReply(reply);
                if (isDefinite(reply)) {
                    coverage.recordIf(retry, Situation.UNKNOWN_OUTCOME_RESOLVED_BY_RETRY);
                    onReply.accept(reply);
                } else {
                    sendUntilDefinite(onReply, true);
                }
            });
        }

        void sendDuplicate() {
            coverage.recordIf(firstReply == null, Situation.DUPLICATE_OF_OPEN_REQUEST);
            drawElement(random, city.listNodes(site)).sendRequest(request, this::compareReply);
        }

        private void compareReply(ClientReply reply) {
            if (!isDefinite(reply)) {
                return;
            }
            if (firstReply == null) {
                firstReply = reply;
            } else if (!firstReply.equals(reply)) {
                failures.accept("idempotency: site %s answered {%s} with {%s}, then with {%s}"
                        .formatted(site, formatMessage(request), formatMessage(firstReply), formatMessage(reply)));
            }
        }
    }
}
