package io.edgebid.node.http;

import io.edgebid.api.Outcome;
import io.edgebid.api.PlacementAnswer;
import io.edgebid.api.Problem;
import io.edgebid.api.ProblemType;
import io.edgebid.api.PromoteAnswer;
import io.edgebid.core.proto.ClientReply;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.function.Function;

/** Turns a reply of the site's leader into a response. */
final class LeaderReplies {
    private LeaderReplies() {}

    /** {@code converter} gets no error reply, and returns the body or a {@link Problem}. */
    static void sendReply(ClientReply reply, Function<ClientReply, Object> converter, Responder responder) {
        Object body = reply.hasError() ? ApiConversions.toProblem(reply.getError()) : converter.apply(reply);
        if (body instanceof Problem problem) {
            responder.sendProblem(problem);
        } else {
            String etag = EntityTags.findTag(reply);
            (etag == null ? responder : responder.withHeader(HttpHeaderNames.ETAG, etag)).sendJson(body);
        }
    }

    /** Converts the kinds of reply that have the same body on every route. */
    static Object toBody(ClientReply reply) {
        return switch (reply.getResultCase()) {
            case ANSWER -> {
                PlacementAnswer answer = ApiConversions.toPlacementAnswer(reply.getAnswer());
                yield answer.outcome() == Outcome.UNKNOWN
                        ? ProblemType.UNAVAILABLE.createProblem(String.valueOf(answer.detail()))
                        : answer;
            }
            case SHED -> ApiConversions.toShedAnswer(reply.getShed());
            case TASK -> ApiConversions.toTaskStatus(reply.getTask());
            case SITE -> SiteConversions.toSiteStatus(reply.getSite());
            case DIFFS -> ApiConversions.toDiffAnswer(reply.getDiffs());
            case PROMOTED_COUNT -> new PromoteAnswer(reply.getPromotedCount());
            case MODEL_VERSIONS -> ModelRoutes.toListing(reply.getModelVersions());
            case GUESTS -> SiteConversions.toGuestListing(reply.getGuests());
            case HOLDS -> SiteConversions.toHoldListing(reply.getHolds());
            case MACHINES -> SiteConversions.toMachineListing(reply.getMachines());
            case PEERS -> SiteConversions.toPeerListing(reply.getPeers());
            case DRAIN -> SiteConversions.toDrainStatus(reply.getDrain());
            case ERROR, SHED_PLAN, EVENTS, TASKS, RESULT_NOT_SET ->
                ProblemType.INTERNAL_ERROR.createProblem("unexpected reply " + reply.getResultCase());
        };
    }
}
