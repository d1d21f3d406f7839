package io.edgebid.node.server;

import io.edgebid.core.model.Directory;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.proto.NodeCall;
import io.edgebid.node.call.NodeCalls;
import io.edgebid.node.executor.image.SiteFetcher;
import io.edgebid.node.executor.image.SitePeers;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Connects the fetches of images and artifacts to the other nodes of the site. */
record ContentCalls(NodeId self, NodeCalls calls, Supplier<Directory> directory) implements SitePeers {
    /** Another site gets no reply, so a model's files stay at the sites that were given it. */
    ContentCalls serveContent(SiteFetcher fetcher) {
        for (NodeCall.BodyCase kind : List.of(NodeCall.BodyCase.CONTENT_ID, NodeCall.BodyCase.CONTENT_RANGE)) {
            calls.addHandler(kind, (sender, query) -> {
                if (!sender.site().equals(self.site())) {
                    throw new IOException("node " + sender + " is of another site");
                }
                return fetcher.answerQuery(self.index(), sender.index(), query);
            });
        }
        return this;
    }

    @Override
    public int getOwnIndex() {
        return self.index();
    }

    @Override
    public List<Integer> listPeers() {
        return directory.get().getSite(self.site()).listNodes().stream()
                .filter(node -> node != self.index())
                .toList();
    }

    @Override
    public CompletableFuture<NodeCall> sendCall(int node, NodeCall.Builder query) {
        return calls.sendCall(new NodeId(self.site(), node), query);
    }
}
