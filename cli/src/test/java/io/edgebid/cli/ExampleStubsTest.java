package io.edgebid.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.api.CertificateIdentity;
import io.edgebid.api.Revocations;
import io.edgebid.core.model.NodeId;
import io.edgebid.node.tls.CertificateAuthority;
import io.edgebid.testing.Prerequisites;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs examples_test.py, with the certificates that it needs. */
class ExampleStubsTest {
    private final CertificateAuthority authority = CertificateAuthority.generate();

    @TempDir
    Path directory;

    @Test
    void examplesPassAgainstStubs() throws Exception {
        Prerequisites.requireProgram("python3");
        Revocations revocations = new Revocations(
                Map.of(Revocations.formatSitePattern("a"), 1, new CertificateIdentity("a", 1).formatUri(), 2));
        Files.writeString(
                directory.resolve("authority.pem"),
                revocations.formatLines() + authority.getCredential().certificate());
        writeCredential("valid", new NodeId("a", 0), 1);
        writeCredential("rotated", new NodeId("a", 0), 0);
        writeCredential("removed", new NodeId("a", 1), 1);
        writeCredential("foreign", new NodeId("b", 0), 1);
        Path examples = Path.of("../examples").toAbsolutePath();
        Path script = Path.of("src/test/resources/examples/examples_test.py").toAbsolutePath();
        ProcessBuilder builder = new ProcessBuilder("python3", "-B", script.toString());
        builder.environment().put("EXAMPLES", examples.toString());
        builder.environment().put("PYTHONPATH", examples.resolve("common").toString());

        Process process =
                builder.directory(directory.toFile()).redirectErrorStream(true).start();

        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
    }

    private void writeCredential(String name, NodeId node, int generation) throws IOException {
        authority
                .issueCertificate(node, "127.0.0.1", generation)
                .writeFiles(directory.resolve(name + ".pem"), directory.resolve(name + ".key"));
    }
}
