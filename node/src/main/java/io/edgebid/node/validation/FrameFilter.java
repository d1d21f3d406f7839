package io.edgebid.node.validation;

import io.edgebid.core.model.Formats;
import io.edgebid.core.model.FrameSender;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Replies;
import io.edgebid.core.proto.Attempt;
import io.edgebid.core.proto.Decline;
import io.edgebid.core.proto.DeclineReason;
import io.edgebid.core.proto.ErrorCode;
import io.edgebid.core.proto.ForwardedReply;
import io.edgebid.core.proto.Frame;
import io.edgebid.core.proto.SiteEnvelope;
import io.edgebid.core.proto.SiteMessage;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes on the valid part of each frame, and answers what it removed if a site or a client is waiting for that. */
public final class FrameFilter {
    private final NodeId self;
    private final FrameSender frameSender;
    private final BiConsumer<String, SiteMessage.Builder> siteMessageSender;
    private final Consumer<RuntimeException> errorHandler;
    private long invalidFrameCount;

    public FrameFilter(
            NodeId self,
            FrameSender frameSender,
            BiConsumer<String, SiteMessage.Builder> siteMessageSender,
            Consumer<RuntimeException> errorHandler) {
        this.self = self;
        this.frameSender = frameSender;
        this.siteMessageSender = siteMessageSender;
        this.errorHandler = errorHandler;
    }

    public long getInvalidFrameCount() {
        return invalidFrameCount;
    }

    /** Returns a frame with the same kind of body that satisfies the {@link FrameRules}, or null. */
    public @Nullable Frame filterFrame(NodeId sender, Frame frame) {
        FrameValidator.Result result = isFromUnsupportedRelease(frame)
                ? new FrameValidator.Result(null, "its site or node must be upgraded to release 0.5.0 or later")
                : FrameValidator.validateFrame(frame, self.site());
        Frame valid = result.frame();
        String problem = result.problem();
        if (problem == null) {
            return valid;
        }
        invalidFrameCount++;
        errorHandler.accept(new InvalidFrameException(sender, problem));
        if (valid != null) {
            String site = frame.hasRelayed() ? frame.getRelayed().getSite() : sender.site();
            declineRemovedAnnouncements(site, getEnvelope(frame), getEnvelope(valid));
        } else if (frame.hasRequest()) {
            frameSender.send(sender, createErrorReply(frame.getRequest().getCallId(), "this request", problem));
        } else if (frame.hasReply()) {
            return createErrorReply(frame.getReply().getCallId(), "its leader's reply", problem);
        }
        return valid;
    }

    /** Returns whether {@link #filterFrame} would pass {@code frame} unchanged. Callable from any thread. */
    @SuppressWarnings("ReferenceEquality") // The validator returns its argument if it changes nothing.
    public boolean isValidFrame(Frame frame) {
        return !isFromUnsupportedRelease(frame)
                && FrameValidator.validateFrame(frame, self.site()).frame() == frame;
    }

    /** Returns whether {@link #filterFrame} would pass a state transfer. Callable from any thread. */
    public boolean isValidTransfer(Frame frame) {
        Frame.Builder header = frame.toBuilder();
        if (frame.getStateTransfer().hasChunks()) {
            // The validator would copy the data, whose length the store checks.
            header.getStateTransferBuilder().getChunksBuilder().clearData();
        }
        return FrameValidator.validateFrame(header.build(), self.site()).problem() == null;
    }

    /** Such a peer would ignore fields that keep a task from running twice, or from losing its state. */
    private static boolean isFromUnsupportedRelease(Frame frame) {
        if (frame.hasWorkerReport()) {
            return frame.getWorkerReport().getFormatVersion() < Formats.RELEASE_0_5;
        }
        return (frame.hasEnvelope() || frame.hasRelayed())
                && getEnvelope(frame).getFormatVersion() < Formats.RELEASE_0_5;
    }

    /** Silence would cost the origin a timeout, and make this site look unreachable. */
    private void declineRemovedAnnouncements(String site, SiteEnvelope original, SiteEnvelope valid) {
        Set<Long> attemptIds = collectAnnouncedAttemptIds(original);
        attemptIds.removeAll(collectAnnouncedAttemptIds(valid));
        for (long attemptId : attemptIds) {
            siteMessageSender.accept(
                    site,
                    SiteMessage.newBuilder()
                            .setDecline(Decline.newBuilder()
                                    .setAttempt(Attempt.newBuilder().setId(attemptId))
                                    .setReason(DeclineReason.DECLINE_REASON_UNSPECIFIED)));
        }
    }

    /** The outcome is unknown, since a leader with a newer release may have executed a copy of the request. */
    private Frame createErrorReply(long callId, String subject, String problem) {
        String detail = "node " + self + " cannot interpret " + subject + " (" + problem
                + "); if its release is older, upgrade it and retry with the same idempotency key";
        return Frame.newBuilder()
                .setReply(ForwardedReply.newBuilder()
                        .setCallId(callId)
                        .setReply(Replies.createError(ErrorCode.ERROR_CODE_UNAVAILABLE, detail)))
                .build();
    }

    private static Set<Long> collectAnnouncedAttemptIds(SiteEnvelope envelope) {
        Set<Long> attemptIds = new LinkedHashSet<>();
        for (SiteMessage message : envelope.getMessagesList()) {
            if (message.hasAnnouncement()) {
                attemptIds.add(message.getAnnouncement().getAttemptId());
            }
        }
        return attemptIds;
    }

    /** Returns the default instance for a frame with another body. */
    private static SiteEnvelope getEnvelope(Frame frame) {
        return frame.hasRelayed() ? frame.getRelayed().getEnvelope() : frame.getEnvelope();
    }
}
