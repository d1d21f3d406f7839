package io.edgebid.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Directory;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Site;
import io.edgebid.core.negotiation.NegotiationPolicy;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.Frame;
import io.edgebid.core.proto.LeaderNotice;
import io.edgebid.lab.disk.MemoryDisk;
import io.edgebid.node.executor.SimulatedExecutor;
import io.edgebid.node.platform.ManualEventLoop;
import io.edgebid.node.platform.Network;
import io.edgebid.node.platform.NodeObserver;
import io.edgebid.node.platform.Platform;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class NodeTest {
    @Test
    void exceptionWhileHandlingARequestIsFatal() {
        RuntimeException defect = new IllegalStateException("injected");
        Network network = new Network() {
            @Override
            public void send(NodeId destination, Frame frame) {
                if (frame.hasRequest()) {
                    throw defect;
                }
            }

            @Override
            public void keepConnected(Collection<NodeId> nodes) {}
        };
        List<Throwable> fatalErrors = new ArrayList<>();
        List<ClientReply> replies = new ArrayList<>();
        Site site = new Site("harbor", "", 100, List.of(new Machine(0, 1, 1), new Machine(1, 1, 1)));
        Node node = new Node(
                new NodeSettings(new NodeId("harbor", 0), new Directory(List.of(site)), NegotiationPolicy.DEFAULT),
                new Platform(
                        new ManualEventLoop(), network, new MemoryDisk(), new SplittableRandom(1), fatalErrors::add),
                null,
                new SimulatedExecutor(new ManualEventLoop()),
                new NodeObserver() {});
        Frame notice = Frame.newBuilder()
                .setLeaderNotice(LeaderNotice.newBuilder().setTerm(1))
                .build();
        node.receive(new NodeId("harbor", 1), notice, 0);

        node.handleRequest(ClientRequest.newBuilder().setGetTaskId("camera").build(), replies::add);

        assertThat(fatalErrors).containsExactly(defect);
        assertThat(replies).isEmpty();
    }
}
