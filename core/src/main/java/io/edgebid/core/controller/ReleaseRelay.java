package io.edgebid.core.controller;

import io.edgebid.core.host.Host;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.origin.Origin;
import io.edgebid.core.proto.PlacementPhase;
import io.edgebid.core.proto.PlacementStatus;
import io.edgebid.core.proto.RelayedRelease;
import io.edgebid.core.proto.SiteMessage;

/** Carries the release of an ended task, and its acknowledgement, through a witness while the direct link is down. */
record ReleaseRelay(LeaderContext context, Host host, Origin origin) {
    void handleMessage(String sender, RelayedRelease release) {
        String destination = release.getAcknowledged() ? release.getOrigin() : release.getHost();
        String source = release.getAcknowledged() ? release.getHost() : release.getOrigin();
        if (context.isLocal(source)
                || !context.getDirectory().containsSite(source)
                || !context.getDirectory().containsSite(destination)) {
            return;
        }
        if (!context.isLocal(destination)) {
            if (sender.equals(source)) {
                context.sendImmediately(destination, SiteMessage.newBuilder().setRelayedRelease(release));
            }
        } else if (release.getAcknowledged()) {
            origin.handleStatus(
                    source,
                    PlacementStatus.newBuilder()
                            .setAttempt(release.getAttempt())
                            .setPhase(PlacementPhase.PLACEMENT_PHASE_GONE)
                            .build(),
                    /* stale= */ false);
        } else {
            releaseAttempt(sender, release);
        }
    }

    /** A task that is still stopping is acknowledged when the origin repeats its release. */
    private void releaseAttempt(String witness, RelayedRelease release) {
        host.release(release.getOrigin(), release.getAttempt(), false);
        if (context.getLedger()
                        .getReservations()
                        .findByAttemptId(
                                release.getOrigin(), release.getAttempt().getId())
                == null) {
            // A deposed leader could be wrong about the absence.
            context.requireLeadership();
            context.send(
                    witness,
                    SiteMessage.newBuilder()
                            .setRelayedRelease(release.toBuilder().setAcknowledged(true)));
        }
    }
}
