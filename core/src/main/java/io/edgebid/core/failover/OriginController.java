package io.edgebid.core.failover;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.leader.Output;
import io.edgebid.core.origin.Origin;
import io.edgebid.core.origin.RequestTable;
import io.edgebid.core.peer.EnvelopeRouter;
import io.edgebid.core.peer.PeerTable;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.ForwardedRequest;
import io.edgebid.core.proto.PeerSummary;
import io.edgebid.core.proto.SiteEnvelope;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What this package uses of a controller: of a table's, which it drives, and of the site's own, which contains it. */
public interface OriginController {
    /** Creates the controller of a failover table, which takes the site's settings for its submissions. */
    OriginController createTableController(LeaderContext tableContext, List<PeerSummary> peers);

    Origin getOrigin();

    RequestTable getRequests();

    PeerTable getPeers();

    EnvelopeRouter getRouter();

    void handleRequest(int node, ForwardedRequest forwarded, long nowNanos);

    /** Executes a request that concerns many tasks: a listing, a diff or a promotion. */
    ClientReply executeBulkRequest(ClientRequest request);

    void handleEnvelope(String site, SiteEnvelope envelope, long arrivalNanos, long nowNanos);

    void advanceTime(long nowNanos);

    void endBatch(long nowNanos);

    long getNextDueNanos();

    @Nullable
    Output takeOutput();
}
