package io.edgebid.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.testing.Prerequisites;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** The promise check blames the node for any work of this task after its SIGTERM. */
@EnabledOnOs(OS.LINUX)
@Timeout(60)
class PromiseCheckTaskTest {
    /** The child waits for input inside the C library's fork, as if it had not been scheduled yet. */
    private static final String SCRIPT = """
            import ctypes, sys
            sys.path.insert(0, '../tools/promise-check')
            import task
            library = ctypes.CDLL(None)
            library.__register_atfork(None, None, library.getchar, None)
            print('started', flush=True)
            task.run_task({'origin': 'a', 'task': 't', 'parameters': sys.argv[1] + ' fork', 'checkpoint': '', 'slots': []})
            """;

    @Test
    void forkedChildHandlesASigtermThatPrecedesItsFirstStep() throws Exception {
        Prerequisites.requireProgram("python3");
        try (ServerSocket consumer = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
            consumer.setSoTimeout(30_000);
            Process parent =
                    new ProcessBuilder("python3", "-B", "-c", SCRIPT, String.valueOf(consumer.getLocalPort())).start();
            try {
                // A launcher of python3 may have other children before this.
                assertThat(parent.inputReader().readLine()).isEqualTo("started");
                while (parent.children().findAny().isEmpty()) {
                    Thread.sleep(10);
                }

                parent.children().forEach(ProcessHandle::destroy);
                parent.getOutputStream().close();

                try (Socket connection = consumer.accept()) {
                    String reports = new String(connection.getInputStream().readNBytes(1000), UTF_8);
                    assertThat(reports.lines())
                            .as("the assignment, and no work")
                            .hasSize(1);
                }
            } finally {
                parent.children().forEach(ProcessHandle::destroyForcibly);
                parent.destroyForcibly();
            }
        }
    }
}
