package io.edgebid.cli;

import io.edgebid.api.json.JsonFiles;
import io.edgebid.core.model.Directory;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Site;
import io.edgebid.node.config.DirectoryFile;
import io.edgebid.node.config.NodeConfig;
import io.edgebid.node.config.ProcessExecutorConfig;
import io.edgebid.node.config.TokenFile;
import io.edgebid.node.tls.CertificateAuthority;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The files of a node that is the only one of its city. */
final class SingleNodeFiles {
    private static final CertificateAuthority AUTHORITY = CertificateAuthority.generate();
    static final String TOKEN = "token-that-must-not-be-logged";

    private SingleNodeFiles() {}

    /** Writes {@code node.json} and what it names, and returns the API's address. An {@code apiPort} of 0 means any free one. */
    static String writeFiles(Path files, String site, int apiPort, @Nullable ProcessExecutorConfig executor)
            throws IOException {
        NodeId id = new NodeId(site, 0);
        Files.writeString(files.resolve("ca.pem"), AUTHORITY.getCredential().certificate());
        AUTHORITY.issueCertificate(id, "127.0.0.1", 0).writeFiles(files.resolve("node.pem"), files.resolve("node.key"));
        TokenFile.ofOperator(TOKEN).write(files.resolve("token"));

        try (ServerSocket peerListener = openListener();
                ServerSocket apiListener = openListener()) {
            Directory city = new Directory(List.of(new Site(site, "", 100, List.of(new Machine(0, 8, 1024)))));
            JsonFiles.write(
                    files.resolve("directory.json"),
                    DirectoryFile.of(city, Map.of(id, "127.0.0.1:" + peerListener.getLocalPort())));
            String apiAddress = "127.0.0.1:" + (apiPort == 0 ? apiListener.getLocalPort() : apiPort);
            NodeConfig.Tls tls = new NodeConfig.Tls("ca.pem", "node.pem", "node.key");
            JsonFiles.write(
                    files.resolve("node.json"),
                    new NodeConfig(
                            1,
                            site,
                            0,
                            "../data",
                            null,
                            "directory.json",
                            "token",
                            tls,
                            null,
                            apiAddress,
                            "../record",
                            null,
                            null,
                            null,
                            executor));
            return apiAddress;
        }
    }

    static ServerSocket openListener() throws IOException {
        return new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    }
}
