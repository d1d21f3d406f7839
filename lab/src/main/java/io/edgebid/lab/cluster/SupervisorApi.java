package io.edgebid.lab.cluster;

import io.edgebid.core.model.NodeId;
import io.edgebid.lab.replay.ReplayTarget.ProcessFault;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.NetUtil;
import java.net.URI;
import java.util.Comparator;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;

/**
 * What a {@link HostSupervisor} and the load driver agree on. Every request is a POST with the city's token, and uses TLS if
 * the nodes' API does. A failure has its message as the body.
 */
final class SupervisorApi {
    /** Takes {@link Nodes}. */
    static final String SAVE_DISKS_PATH = "/v1/saved-disks";
    /** Takes a {@link Fault}. */
    static final String PROCESS_FAULT_PATH = "/v1/process-faults";
    /** Takes the whole set of link faults. */
    static final String LINK_FAULTS_PATH = "/v1/link-faults";
    /** Kills the nodes, and then fails if one had exited by itself. */
    static final String STOP_PATH = "/v1/stop";
    /** Answers with a ZIP archive of the record directory and the nodes' logs. The supervisor then exits. */
    static final String RECORD_PATH = "/v1/record";

    record Nodes(List<NodeId> nodes) {}

    record Fault(ProcessFault fault, List<NodeId> nodes) {}

    private SupervisorApi() {}

    /** The supervisor's port follows those of its nodes. */
    static URI getUrl(List<ClusterManifest.Node> hostNodes) {
        URI last = hostNodes.stream()
                .map(ClusterManifest.Node::apiUrl)
                .max(Comparator.comparingInt(URI::getPort))
                .orElseThrow();
        return URI.create(last.getScheme() + "://" + NetUtil.toSocketAddressString(last.getHost(), last.getPort() + 1));
    }

    /** Netty reads PEM files, which the JDK does not. */
    static SSLContext createSslContext(SslContextBuilder builder) throws SSLException {
        return ((JdkSslContext) builder.sslProvider(SslProvider.JDK).build()).context();
    }
}
