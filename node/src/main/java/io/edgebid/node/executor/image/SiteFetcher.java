package io.edgebid.node.executor.image;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.edgebid.core.proto.ContentState;
import io.edgebid.core.proto.NodeCall;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets content from a node of the site that has it. If none has, the lowest node that needs it fetches it from its source, and the
 * others wait. A lost message can only cause a second fetch. Callable from any thread.
 */
public final class SiteFetcher {
    private static final Logger LOG = LoggerFactory.getLogger(SiteFetcher.class);
    private static final Duration ROUND_INTERVAL = Duration.ofMillis(250);
    /** One lost reply must not send an image over the uplink again. */
    private static final int QUIET_ROUND_COUNT = 3;

    private final BlobDirectory blobs;
    private final BlobTransfers transfers;
    private final Map<String, ContentState> statesById = new HashMap<>();
    /** What a lower node has asked for during this node's current round. Its own reply may have left before it needed that. */
    private final Set<String> contestedIds = new HashSet<>();

    SiteFetcher(BlobDirectory blobs) {
        this.blobs = blobs;
        this.transfers = new BlobTransfers(blobs);
    }

    /** Blocks. {@code sender} must be a node of this site. */
    public NodeCall.Builder answerQuery(int ownIndex, int sender, NodeCall query) throws IOException {
        return query.hasContentRange()
                ? NodeCall.newBuilder().setContentChunk(transfers.readChunk(sender, query.getContentRange()))
                : NodeCall.newBuilder().setContentState(answerRound(query.getContentId(), sender < ownIndex));
    }

    synchronized void setState(String id, ContentState state) {
        contestedIds.remove(id);
        statesById.compute(id, (_, _) -> state == ContentState.CONTENT_STATE_ABSENT ? null : state);
    }

    synchronized void retainContent(Set<String> ids) {
        statesById.keySet().retainAll(ids);
    }

    /** Blocks. The caller must not fetch the same content on two threads. */
    void fetchContent(Content content, SitePeers peers) throws IOException, InterruptedException {
        ContentState finalState = ContentState.CONTENT_STATE_ABSENT;
        Path directory = blobs.createTemporaryDirectory();
        try {
            if (!content.isStored(blobs)) {
                setState(content.getId(), ContentState.CONTENT_STATE_NEEDED);
                if (!pullFromSite(content, peers, directory)) {
                    LOG.info("fetching {} from its source", content.getId());
                    content.fetchFromSource(blobs, directory);
                }
            }
            finalState = ContentState.CONTENT_STATE_STORED;
        } catch (IOException e) {
            // Every other node would download the same wrong content, at each of its retries.
            if (requireNonNullElse(e.getCause(), e) instanceof BlobDirectory.DigestMismatchException) {
                finalState = ContentState.CONTENT_STATE_MISMATCHED;
            }
            throw e;
        } finally {
            setState(content.getId(), finalState);
            Programs.deleteTree(directory);
        }
    }

    /** Returns false once it is this node's turn to fetch it. */
    private boolean pullFromSite(Content content, SitePeers peers, Path directory)
            throws IOException, InterruptedException {
        Set<Integer> failedNodes = new HashSet<>();
        for (int quietCount = 0; ; Thread.sleep(ROUND_INTERVAL)) {
            Map<Integer, CompletableFuture<NodeCall>> replies = new HashMap<>();
            peers.listPeers()
                    .forEach(node -> replies.put(
                            node, peers.sendCall(node, NodeCall.newBuilder().setContentId(content.getId()))));
            List<Integer> nodes = new ArrayList<>(replies.keySet());
            Collections.shuffle(nodes);
            boolean waits = false;
            int mismatchedNode = -1;
            for (int node : nodes) {
                ContentState state = requireNonNull(replies.get(node)).join().getContentState();
                if (state == ContentState.CONTENT_STATE_STORED && !failedNodes.contains(node)) {
                    waits = true;
                    if (pullFromNode(content, peers, node, directory, failedNodes)) {
                        return true;
                    }
                }
                waits |= state == ContentState.CONTENT_STATE_FETCHING
                        || (state == ContentState.CONTENT_STATE_NEEDED && node < peers.getOwnIndex());
                mismatchedNode = state == ContentState.CONTENT_STATE_MISMATCHED ? node : mismatchedNode;
            }
            if (mismatchedNode >= 0 && !waits) {
                throw new IOException("the source sent machine %d content with another SHA-256 digest than %s"
                        .formatted(mismatchedNode, content.getId()));
            }
            synchronized (this) {
                quietCount = contestedIds.remove(content.getId()) || waits ? 0 : quietCount + 1;
                if (quietCount == QUIET_ROUND_COUNT || nodes.isEmpty()) {
                    setState(content.getId(), ContentState.CONTENT_STATE_FETCHING);
                    return false;
                }
            }
        }
    }

    private boolean pullFromNode(Content content, SitePeers peers, int node, Path directory, Set<Integer> failedNodes)
            throws InterruptedException {
        try {
            content.visitBlobs(blobs, sha256 -> {
                if (!blobs.hasBlob(sha256)) {
                    transfers.pullBlob(peers, node, sha256, directory.resolve(sha256));
                }
            });
            return true;
        } catch (BlobTransfers.BusyException _) {
            return false;
        } catch (IOException e) {
            LOG.warn("cannot copy {} from node {}: {}", content.getId(), node, e.getMessage());
            failedNodes.add(node);
            return false;
        }
    }

    private synchronized ContentState answerRound(String id, boolean fromLowerNode) {
        ContentState state = statesById.getOrDefault(id, ContentState.CONTENT_STATE_ABSENT);
        if (fromLowerNode && state == ContentState.CONTENT_STATE_NEEDED) {
            contestedIds.add(id);
        }
        return state;
    }
}
